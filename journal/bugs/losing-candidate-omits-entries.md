# A recovery from a losing candidate omitted a confirmed transfer

Found by the simulator, on seed 1555, after a model had tightened its checks.

**Symptom.** A follower that had lost the last term's election acknowledged a transfer, which the leader confirmed. A recovery from that follower left it out.

**Cause.** Since [N6](N6-recovery-executes-cancelled-transfer.md), only a follower keeps the entries beyond its commit index. `is_log_on_majority` took a replica
that had voted for itself for the leader. A moved replica had the same fault, since it spent its vote by voting for itself (seed 8908151 at `5928d93`).

**Fix.** A candidate that follows the winner, and a moved replica that has not voted, store `SPENT_VOTE`, which names no replica. A leader keeps its own vote,
so its uncommitted entries are still left out.

| Option | Verdict |
|---|---|
| Store the leader as the vote | The first version. It missed a moved replica until it heard from the leader, and let a rolled-back leader win the same term with that vote. |
| A separate field for the leader | Changes the layout of the state record |

**Cost.** At most one more sync for a losing candidate. A vote that an earlier version stored changes only once the replica hears from a leader.

**Tests.** `a_recovery_from_a_follower_that_lost_the_election_keeps_its_last_entry` in the simulator, whose random runs check the same, and two in `raft_group/tests.rs`.
