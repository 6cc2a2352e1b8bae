# N15. An archive move lost a manifest node

- **Found by:** a model tester of the operator's tools.
- **Showed as:** A node that was being uploaded to the old store was committed after the switch.
- **Cause:** A job kept the store that it had started with.
- **Fix:** Already in place: the result of a job on a former store is dropped, and the move ends with a copy at a cut that follows every node's switch. A lost node is now also rebuilt from its children.
- **Cost:** None.
- **Test:** `an_upload_to_a_former_archive_is_not_proposed`, `an_archive_that_moves_under_load_loses_no_segment`, `the_documented_move_keeps_the_history`.
