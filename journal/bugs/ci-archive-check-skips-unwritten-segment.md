# A move or check of the archive skipped a segment that the follower had yet to write

- **Found by:** CI, as an intermittent failure of `no_command_exits_with_0_while_the_archive_lacks_an_object`. Ten parallel loops of it failed in 5 of 153 runs.
- **Showed as:** `set-archive` exited with 0 and copied nothing, although the store lacked a segment. After a move, the operator would then delete the old store, and only the lagging followers' logs would hold the segment.
- **Cause:** A follower does the copy, and it walked the segments that it had written. The log can show a segment as archived before that. If a manifest node covered such segments, a restore without an archive also counted them twice, once as files and once in memory.
- **Wrong guess:** That only the test was at fault. It had a race too: `local_bytes` is 0 both before a segment is written and between its release and the deletion of its file, and in both states a node uploads a missing object again.
- **Fix:** The copy encodes such a segment from memory, and a restore leaves it there. Failing the attempt instead would make moves under load fail at random. `archived_segment_count` now counts only written segments, and the tests wait until the files are gone. Three backup tests that assumed written segments wait for them.
- **Cost:** One more encoding of a segment, during a copy by a replica that lags.
- **Tests:** `a_move_copies_an_archived_segment_that_the_followers_have_yet_to_write`, `a_copy_has_every_archived_segment_however_far_the_writes_lag`.
