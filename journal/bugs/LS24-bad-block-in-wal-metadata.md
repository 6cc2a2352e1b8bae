# LS24. One bad block of `wal-bounds` or `node` on two nodes stopped every shard

Found by a model tester.

**Symptom.** After a power loss, a bad block in the older end slot of two of three nodes stopped every shard until `recover-shard`. A bad block in their `node`
files stopped the shards as "copied files". No entry was damaged.

**Cause.** Both copies of an end slot lay in one block. A start cannot know that a lost slot was the older one, so the WAL's end was unknown. The `node` file had one copy, and
its absence counts as evidence of a restore.

**Fix.** From fence 9, an end slot is two identical blocks (format 8). The `node` file holds itself twice, at any fence. No rule about when a replica may vote has changed.
See journal/bounds-copies.md.

**Cost.** The second write of an append has 8 KiB instead of 4 KiB, and so has the `node` file. Until the finalization, the end slots are as in 0.4.0.

**Tests.** `one_bad_block_on_two_nodes_needs_no_operator_after_a_reboot` in `simulator/tests/simulator/wal_metadata.rs`, `storage/tests/storage/wal_bounds.rs`, and
`a_bad_block_neither_fakes_nor_hides_a_copy` in `replica/src/node_file.rs`.
