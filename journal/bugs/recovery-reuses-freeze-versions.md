# A recovery reused freeze versions

- **Found by:** a model tester of the core.
- **Showed as:** an unfreeze with version 1 waited in a paused node. `recover-shard` returned the account to version 0, and the operator repeated the lost freeze. The node
  resumed, its unfreeze got 200, and the account paid.
- **Cause:** the version was a count in the state that a recovery rewinds.
- **Options:**
  - A base from `recovery_count` repeats when one backup is restored twice.
  - A stored base changes the snapshot format.
  - Raising each stored version in `FinishCopying` takes an entry per account, and replicas would differ by whether they replay that step or load an older build's snapshot.
- **Fix:** a version is the count plus the account id that the latest recovery skipped to. Account ids had the same problem, so every recovery and restore already
  skips to an id that no lost history has used: 1,024 per millisecond of its clock, or a random distance if that clock is wrong. The account table stores it as the end of its last gap.
  Ids from the clock are below 2^50, so versions stay exact as JSON numbers. Close requests use the same version.
- **Cost:** no stored or transmitted layout changes. Versions on a recovered shard have 14 or 15 digits. A version that was read before a recovery gets 409 after it, even if nothing was lost.
- **Limit:** a rollback that nobody notices is no recovery, and reuses versions as it reuses account ids.
- **Test:** `a_recovery_reuses_no_freeze_version` in the ledger's tests. After each recovery the simulator requires that no superseded request has a current version.
