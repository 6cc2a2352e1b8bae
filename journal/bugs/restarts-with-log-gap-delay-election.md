# Repeated restarts of a replica with a log gap delay the election (open)

Found by the simulator, as seed 9839326 at `d314955`.

**Symptom.** P4 failed: a debit was not credited 11.1 s after the last fault. Bit flips had restarted node 1 about 20 times in 10 s, each time
with the same gap in its log of shard 1. The other two replicas were intact and connected, but had no leader for 20 s.
Nothing is lost. Their vote was in flight when the check timed out, and the seed passes with a timeout that is 5 s longer.

**Cause.** Three mechanisms combine:

1. Each start with a gap enters a new term (`restore_promise`), to cut off a leader that counts on the lost entries. That deposes the leader.
2. The replica rejects a pre-vote with its higher term. That ends the campaign, although the other intact replica grants its vote.
3. `observe_election` counts every new term as a failed election, and doubles the backoff up to 6 s, even if nobody campaigned in that term.

After the last start, the intact replicas waited for the rest of one backoff, learned of term 21 from a rejected pre-vote, and waited for another.

**Options.** None was tried. Each changes every election or a safety rule, and so needs a new sweep of seeds.

| Option | Risk |
|---|---|
| Start no backoff for a term that is learned from a rejected pre-vote | That term may have a real election, on slow disks. Each aborted campaign would still double the backoff |
| Enter a new term only at the first start with a given gap | The replica must know that it has acknowledged nothing since, which it does not store |
| Lower the maximum backoff | Elections on slow disks need it |

**Workaround.** Stop the node until the shard has a leader. Then start it, and leave it running until it has caught up.

**Test.** Expected to fail, in the simulator: `known_issue_repeated_restarts_of_a_replica_with_a_log_gap_delay_the_election`.
It restarts the node every 250 ms for 10 s, and the shard has no leader for 15 s.
