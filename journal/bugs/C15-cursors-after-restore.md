# C15. Statement cursors did not survive a restore

- **Found by:** a model that listed the documents' promises, as a contradiction between two pages.
- **Showed as:** One page refused a cursor of another cluster, and the other kept earlier cursors valid in a restored one. The code refused oldest-first statement cursors and accepted the others.
- **Cause:** The anchor of those cursors covered the cluster id, which a restore changes.
- **Fix:** Only the anchor of an empty history covers it. A cursor belongs to a history, and both pages now say so.
- **Cost:** A statement cursor of an unrelated cluster passes if the event before it has the same index, height and millisecond.
- **Test:** `only_the_cursors_past_the_cut_are_refused_after_a_restore`.
  Expected to fail: `known_issue_a_cursor_of_another_cluster_passes_if_its_event_has_the_same_stamp`, against two mock clusters.
