# A recovered clone stopped or rewound the live cluster

Found by a model tester of node faults, on real nodes.

**Symptom.** A copy of one node ran `recover-shard` in an isolated drill. Five seconds on the live network then left every shard without a leader. In
its original's position, it rewound the cluster, which became `healthy` without a confirmed payment.

**Cause.** Any message of a later recovery epoch took a replica out of consensus, and any map with a higher version replaced the current one.

**Fix.** A real recovery takes its replica out of the old epoch, keeps that replica's id, and draws the epoch from its clock. Replicas now tell each other
when each voter followed a leader, by that voter's own clock. If a voter of the later epoch followed the old one both before and after that epoch's time, it was
copied. A working replica then refuses the epoch and tells every node. The clone's replicas are retained and rebuilt, and shard 0 commits its map again above
the clone's version. Without that proof, [a later commit stops the shard](K5-recoveries-ordered-by-clock.md).

| Option | Verdict |
|---|---|
| A working majority ignores later epochs | Two histories serve for good after a real recovery |
| It always refuses them | Two old nodes that are started together would rewind weeks of the recovered shard |
| It refuses if it has worked since before the recovery | The same, if they were only cut off. It also compares two machines' clocks. |
| It stops on every later epoch | Any clone could stop the cluster |
| It moves to a still higher epoch by itself | Two majorities would rewind each other in turn |

**Cost.** About 60 bytes per replica, peer and tick.

**The first sweep** failed 5 of 4,000 seeds, all on the new fault. In one, the period of a voter whose clock was behind was evicted before those of replaced voters,
which is fixed. In four, the clone's clock was outside 2025 to 2059, so its epoch was random. That is not fixed: the random runs now skip such a node, and
`known_issue_a_clone_whose_clock_is_years_off_is_taken_for_a_real_recovery` shows it.

**What remains.** The periods are in memory, and the proof needs the clone's clock. If the original was down during the drill, all replicas have restarted at once since, or that clock
gave a time at which the original did not run, the clone equals a real recovery. A node whose clock is set back across a restart, and which is then recovered beside a running majority, can be taken for a clone. Its history is retained.

**Tests.** `a_recovered_clone_is_rebuilt_and_changes_neither_the_ledger_nor_the_map` in the simulator, whose random runs also draw a recovered clone. Expected to fail:
`known_issue_a_clone_whose_original_was_down_is_taken_for_a_real_recovery`, `known_issue_a_clone_is_taken_for_a_real_recovery_after_all_replicas_have_restarted` and
`known_issue_a_recovery_is_taken_for_a_clone_if_its_clock_was_set_back_across_a_restart`.
