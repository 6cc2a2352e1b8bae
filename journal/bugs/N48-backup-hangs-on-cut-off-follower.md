# N48. `backup create` waited forever for a cut-off follower

- **Found by:** a model tester of the operator's tools.
- **Showed as:** No exit within 70 s, while every shard had a majority.
- **Cause:** The follower never applied the cut, and each poll renewed the backup's deadline.
- **Fix:** Before the cut, a poll renews the deadline only if the replica has applied an entry since the last one. A fixed timeout would fail a follower that is only slow.
- **Cost:** The command takes 20 s to move to another node.
- **Test:** `a_backup_fails_if_its_replica_applies_nothing_before_the_cut`.
