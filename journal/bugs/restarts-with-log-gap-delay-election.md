# Repeated restarts of a replica with a log gap delay the election

Found by the simulator, as seed 9839326 at `d314955`.

**Symptom.** P4 failed: a debit was not credited 11.1 s after the last fault. Bit flips had restarted node 1 about 20 times in 10 s, each time
with the same gap in its log of shard 1. The other two replicas were intact and connected, but had no leader for 20 s.
Nothing is lost. Their vote was in flight when the check timed out, and the seed passes with a timeout that is 5 s longer.

**Cause.** Three mechanisms combine:

1. Each start with a gap enters a new term (`restore_promise`), to cut off a leader that counts on the lost entries. That deposes the leader.
2. The replica rejects a pre-vote with its higher term. That ends the campaign, although the other intact replica grants its vote.
3. `observe_election` counts every new term as a failed election, and doubles the backoff up to 6 s, even if nobody campaigned in that term.

After the last start, the intact replicas waited for the rest of one backoff, learned of term 21 from a rejected pre-vote, and waited for another.

**Fix.** The replica answers the first leader, or the first pre-candidate that it would vote for, with Raft's `TimeoutNow` instead of a rejection.
That peer campaigns at once, without a pre-vote and past the other follower's lease, so no term passes without an election. The rule that a
start with a gap enters a new term is unchanged, and so is the wire format. A sole voter ignores the request while it leads or has unsynced entries,
since it would win within the step, and the library asserts that a new leader's log is durable.

| Option, not built | Why not |
|---|---|
| Start no backoff for a term that is learned from a rejected pre-vote | That term may have a real election, on slow disks, and the next pre-vote would be rejected again |
| Enter a new term only at the first start with a given gap | The replica must know that it has acknowledged nothing since, which it does not store |
| Enter it only when a leader makes contact | Entries adopted from peers need a durable new term too |
| Lower the maximum backoff | Elections on slow disks need it |

**Cost.** Each start with a gap still costs one election. If the request is lost, the shard waits for one election timeout, as before.

**Test.** `repeated_restarts_of_a_replica_with_a_log_gap_delay_no_election` restarts the node every 250 ms for 10 s. The shard had no leader for 15 s,
and now for at most 100 ms at a time, or 2 s if its leader was killed too. Two unit tests of `RaftGroup` cover the request and the sole voter.
