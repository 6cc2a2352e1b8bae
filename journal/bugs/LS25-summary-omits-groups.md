# LS25. Damage at the end of two WALs stopped the shards from about 276 on

Found by a model tester.

**Symptom.** With 384 shards, bad blocks in the last appends of two nodes stopped the higher shards until `recover-shard`, while the lower ones repaired themselves.

**Cause.** The summary, which is the second copy of each replica's term, vote and last entry, silently omitted the groups that did not fit into one block. So did the runtime record.

**Fix.** From fence 9, the summary continues in overflow pages of `wal-bounds`, which are allocated for every shard of the cluster. An append whose summary exceeds the runtime record
records its end first. See journal/bounds-copies.md.

**Cost.** Only on a node whose summary exceeds a block, from about 170 to 276 replicas: each append makes one more write, of 4 KiB per further page, and a leader sends its entries after its second
sync instead of its first. `wal-bounds` grows by 8 KiB per 44 shards. Until the finalization, the summary is as in 0.4.0.

**Test.** `the_summary_has_every_group_after_a_kill_or_a_power_loss` in `storage/tests/storage/wal_bounds.rs`.
