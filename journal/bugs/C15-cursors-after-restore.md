# C15. Statement cursors did not survive a restore

- **Found by:** a model that listed the documents' promises, as a contradiction between two pages.
- **Showed as:** One page refused a cursor of another cluster, and the other kept earlier cursors valid in a restored one. The code refused oldest-first statement cursors and accepted the others.
  After the first fix, a cursor of an unrelated cluster passed if the event before it had the same index, height and millisecond, and its balance was used.
- **Cause:** The anchor of those cursors covered the cluster id, which a restore changes. Without it, it covered only a stamp, since the event is [another account's](../limited-tokens.md).
- **Fix:** A cursor belongs to a history. It now also has checksums of its cluster's id and of the last line that its reader has seen. Under another cluster id, that line must be
  the last before its position. If the reader has seen none, there must be none, and the period must open with the cursor's balance.
- **Options:** A restored cluster does not store its former ids, and earlier restores could not supply them. Checking the line on every page would make a reader of a quiet account need the archive.
- **Cost:** A cursor has up to 18 more characters. The first page after a restore takes one more read, which may need the archive. Earlier cursors stay valid and are checked as before. If their page is empty, one more read looks up the line for the next cursor, and may fail.
- **Risks:** It only reads. It could refuse a valid cursor after a restore, which the first test covers.
- **Test:** `only_the_cursors_past_the_cut_are_refused_after_a_restore`, and `a_cursor_of_another_cluster_with_the_same_stamp_must_match_the_lines_and_balance` against mock clusters.
  With the cluster id in the anchor, both fail on a valid cursor, the second with `the cursor does not match the history of shard 0`, and without the comparison of lines the second fails with `cluster 1, cursor of cluster 0: Ok(...)`.
