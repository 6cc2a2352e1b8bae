# Two recoveries in one epoch both kept serving

Found by a model that traced [simulator seed 9725847](../rare-seeds.md#a-tie-and-a-late-witness), in whose trace a shard had two leaders for 2 s.

**Symptom.** Two `recover-shard` commands within 32 ms chose different replicas. One was on a node that the map no longer named for that shard,
and had the longer log. Both led on an intact network, although a tie must stop the shard. In a scripted run, that did not end.

**Cause.** The leader with all placed nodes queries nobody. The other one queried it, but ignored each reply whose applied index was below its own
commit index, as that of a deposed leader. Both indexes advance once per block.

**Fix.** A sole voter outside the placement accepts such a reply at any index, since no other replica can lead its history. It then compares its last
events with that leader's, as any replaced replica does, and stops the shard as `diverged` if they are missing.

| Option | Verdict |
|---|---|
| Every replica ignores the index | A deposed leader's reply would take a new voter out of consensus |
| A leader queries each non-member that queries it | Adds messages to every move of a replica |
| Compare the terms too | Either side's term can be the higher one |

**Cost.** None in ordinary operation. A shard with one replica would need a recovery if a reply from before that replica's admission arrived only after
it had become the sole voter and the map had moved it again.

**Test.** `two_recoveries_that_share_an_epoch_stop_the_shard_although_one_is_outside_the_placement`, in the simulator. It was not run on real processes.
