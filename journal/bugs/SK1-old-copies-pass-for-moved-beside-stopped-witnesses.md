# Old copies passed for moved ones beside stopped witnesses

**Found by** the promise check, in one of three passes of `promises_hold_through_recoveries_and_restores`.

**How it showed.** Three of four nodes were restored from images of a crash. After `recover-shard`, shard 0's events had a rejection and a debit of the same id.

**Cause.** The image of the old leader ended in three entries that no follower had. A later leader replaced them, and paid an id that they had rejected. A recovery omits such entries,
unless it takes the copies for moved files, whose last entries may have been confirmed. Only a witness's height tells the two apart, and only leaders reported it. Here every
witness had lost its majority too. So the recovery kept the rejection, and then restored the debit from its destination. `resume-shard` would have called the same copies complete.

**Fix.** Every replica reports the heights that it has heard. The survey takes the most advanced replica of each witness, since a lagging one may hold a height from before an earlier recovery.

**Cost.** Three numbers per follower in a node's status. If the only reached replica of a witness is older than the shard's last recovery, `resume-shard` refuses current copies until a newer one answers.

**Remains.** If no reached witness has heard a later height, old copies still pass for moved ones. A lookup then answers with the debit, but the events have both.

**Test.** `witness_shards::a_witness_without_a_leader_exposes_old_copies`.
