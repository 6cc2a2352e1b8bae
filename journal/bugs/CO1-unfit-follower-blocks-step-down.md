# CO1. A follower that missed another shard's appends kept a stalled leader from stepping down

- **Found by:** a model tester of the core. It is a regression from the fix of [REC3](REC3-leader-cannot-receive-large-packets.md), and reopened N36.
- **Showed as:** One of five nodes lost its packets above 1,400 bytes to two peers. A shard that it led saved nothing for as long as the fault lasted.
- **Cause:** The node also led a shard that committed with a third peer. That shard's other follower missed its appends, so its whole node reported itself unfit. The stalled leader steps down only if both followers are fit. REC3's exception for a leader that commits nothing is per shard, but the flag is per node.
- **Fix:** `Health` carries missing appends apart from `is_locally_fit`. A handover needs both. The step-down ignores the first, and so has the condition that it had before REC3.
- **Options:** Leaving the flag out of `Health` would hand leaderships back to REC3's node. Ignoring it only if the stalled node is the sender needs a list of senders, and gains nothing: a node that cannot receive appends can still send them, so it is a better leader than a stalled one.
- **Cost:** One more field in `Health`, within the unreleased peer protocol 3.
- **Test:** `a_stalled_leader_steps_down_although_a_follower_misses_the_appends_of_another_shard`.
