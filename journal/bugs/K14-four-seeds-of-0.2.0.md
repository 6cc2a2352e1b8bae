# K14: four seeds failed in 0.2.0

**Found by** the simulator, in 4 of 62,000 fresh seeds at `af38788`. They take other courses on later code, so each was traced at that commit.
None of the causes remains.

| Seed | Report | At fault | Cause | Removed by |
|---|---|---|---|---|
| 700015534 | No replica of shard 0 is left | Simulator | The shard had moved to three other nodes since the image, and the seed copied the old files onto exactly those | The seed skips a restore that leaves a shard with no state, which only a backup covers |
| 48044556383 | No replica of shard 1 is left | Simulator | The same, for the only replica of a shard that had just been recovered | The same |
| 700037732 | Two shards stay in `Copying` | Product | A third shard was rolled back to before its recovery. A follower of it answered every search with the leader of the lost epoch, whose term outranked the true one. So the shard never heard from the other two. | A node answers with the leader that its replica follows ([rare seeds](../rare-seeds.md#a-leader-hint-that-outlives-its-history-product-two-seeds)) |
| 700043201 | A shard stays degraded | Product | All old nodes went back to a map from before a node was added, and shard 0 ran on from disk images. They had no address for the new node, and it sent its map only in answer to them. | A node sends its map to an older peer that is silent ([N44](N44-first-node-never-rejoins.md)) |

**Evidence.** The first two were read from their traces. For 700037732, the later fix was ported to `af38788` and enabled only after the shards
were stuck, and the seed then passed. For 700043201, a script leaves a shard degraded at `af38788`, and gives the seed's report on current code without `send_map_if_silent`.

**A wrong guess.** 96 scripted rollbacks to before a recovery passed on current code, which seemed to settle 700037732. Their 48 counterparts passed at `af38788` too, so they showed nothing.

**Tests.** `a_new_replica_does_not_pass_on_a_leader_hint_from_before_a_rollback` and
`a_node_that_was_added_after_the_images_gives_its_map_to_the_rolled_back_nodes`, in the simulator's `rewinds.rs`.
