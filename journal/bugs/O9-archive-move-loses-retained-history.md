# O9. An archive move lost a retained history

- **Found by:** a model tester of the operator's tools.
- **Showed as:** After the documented move, `retained show` failed with a missing object.
- **Cause:** The move copied only the shards' live histories, and a retained one links only its local segments.
- **Fix:** Each node also copies its retained histories, before the switch and after it. Refusing the move was rejected, since the operator would have to delete the evidence first. Backups and the scrubber still omit retained histories.
- **Cost:** A move reads a retained history's objects once more, and is refused while one is unreadable.
- **Test:** `a_move_keeps_the_archived_segments_of_a_retained_history`.
