# The simulator, and the bugs that it found

The replica, ledger and storage code first ran together in the simulator. Seed numbers below are
those of the day: any change to the code or to the drawn faults changes what a seed does.

## Design

**Problem.** The rules for lost, old and damaged disks matter only when several rare events
coincide. Real processes produce a few faults per minute, and cannot replay one.

**Which checker.** Workload mode uses the benchmark's checker, which runs once, after the load.
Seed mode could have used it too, but it cannot tell when an event was committed, so it cannot
check linearizability, and it misses a state that was wrong only until the next crash. Seed mode
therefore has a second checker that looks at every replica after every poll. With that view,
linearizability needs no search: a response must match one version between two known ones.

**Cost.** About 0.03 s of CPU per seed, for about 14 simulated seconds and 26 faults. The profile
is flat apart from copying (15%) and allocation (8%), so it was not tuned.

## Bugs in the product

| | Bug | How it was found | Fix |
|---|---|---|---|
| 1 | **A committed transfer could be lost.** A checkpoint copies unapplied entries to the end of the WAL and records the new position in the snapshot. After a crash between the snapshot and that append, the next start released the only copy. | 2 of 12,000 seeds: after many quick restarts, an intact replica found a gap in its log, and its shard was stuck. Reading the code showed that without a gap the loss is silent, and a script then lost a committed transfer. | Loading lowers the snapshot's WAL position to that of its entries. Test: `repeated_crashes_without_a_majority_keep_an_unapplied_entry`. |
| 2 | **Two leaders for good.** After `recover-shard`, a node that was presumed lost returned and formed a majority with another old replica. | 1 of 8,000 disaster seeds. | A leader hint of a newer generation makes a replica distrust itself. |
| 3 | Recovering shard 0 could commit a second cluster map under a version that an unreachable node held. | 3 of 1,500 disaster seeds saw two maps of one version. | The version jumps at a recovery. |
| 4 | A campaign right after a snapshot install panicked in the Raft library, whose applied index was still below the compacted log. | 21 of the first 3,000 seeds. | The install sets the applied index. |
| 5 | A node that shared no shard, even indirectly, with those of shard 0 never got a new cluster map. | Seeds with 6 or 7 nodes and few shards did not converge. | Each node gossips with a random neighbor once a second. |
| 6 | When the placement named no live member of a shard, neither clients nor joining replicas found its leader. | Seeds with several quick moves. | The leader sends its hint to the placed nodes. |
| 7 | A shard with one replica could never move. | 9 of 5,000 seeds, all starting from one node. | The only voter promotes a second one and hands over. |
| 8 | A replica that was removed while away, and then placed again, waited to be told so; the leader waited for it to ask. | 3 of 30,000 seeds. | A replica without a leader always asks to join. |
| 9 | The fix of 8 let a voter's request outlive its replacement, so the dead id was admitted again as a learner. | Seen in the trace of another failure. | The leader ignores the requests of voters. |
| 10 | A relay that was heard from but absent from the local map was chosen, and everything sent through it was dropped. | 1 of 8,000 disaster seeds, after the map that added it was lost. | Only members relay. |
| 11 | `resume-pair` reported success, and the pair halted at its next transfer. It had probed one direction, and the recovered shard had lost credits from an idle peer. | 1 of 8,000 disaster seeds. | The command asks both ends. |
| 12 | Two voters that the placement no longer named had equal election timeouts, and split the vote in every term. | 1 of 40,000 seeds. | Rank is among the voters, with ties broken by id. |
| 13 | A leader reported three caught-up voters before its followers knew that the joint configuration had ended. Losing its disk then left the shard without a majority. | 1 of 40,000 seeds. | A member is caught up only once it knows the membership. |
| 14 | That knowledge was volatile, and a power loss of all nodes undid it. | 1 of 25,000 seeds, after the fix of 13. | A follower reports a commit only once its membership is durable. |
| 15 | A change for slow disks delayed the handover from a stalled leader to 3.1 s. | The scripted stall test. | A shorter wait when the leader must leave. |
| 16 | An id that was admitted a second time was promoted on a delayed response from its first membership, after it had given up its state, and it replaced a live voter. | 1 of 60,000 seeds. | A learner is promoted only once it has applied its admission. |
| 17 | Ranks still tied when two voters differed on whether the third was down. The fix of 12 had treated one cause of a tie, not ties. | 1 of 40,000 seeds. | Random jitter after a failed election. |
| 18 | A refactoring of the apply loop stopped adopting the map in a loaded snapshot. After a crash before the map's cache was written, a node went back to an older map and committed a second one under the same version. | 100,000 seeds had just passed. The next 100,000, on that change, failed at seed 135,872. | A replica adopts its snapshot's map when it is created. Test: `a_map_that_only_the_snapshot_holds_survives_a_restart`. |
| 19 | **One broken link blocked a pair's receipts** for as long as it lasted, if it led from a relay to the destination. Only a probe took the bypass, its answer sent the receipts back to the relay, and any delivery in the other direction counted as an answer. | No seed: they require progress only after the network has healed. Found by reading the router, and then scripted. | A path stays until it times out, and replies return on it (transport.md). Tests: `simulator/routing.rs`. |
| 20 | **A second, partial restore was trusted,** since it held valid appends at the positions that the WAL had used again after the first. | 1 of 30,000 seeds, once they restored any subset of files. | The markers hold a fingerprint of the WAL (restores.md). |
| 21 | A receipt was never credited while one link stayed broken, also among three nodes. | 5 of 1,000 seeds, once they demanded progress before the link healed. | In the router (transport.md). |
| 22 | **A transfer that had moved money could be rejected as `id_conflict`.** A shard that did not know of its rewind paid the id of a lost debit to another payee, and recovery restored that debit. Lookups returned one record per id: the first, or the second while the first was archived. A resend of the other one was a conflict. | Seed 40,010. It failed on a right answer, since the checker too knew one payment per id and demanded the conflict, against Finality and Idempotence. Making the first payment always win would have passed that checker, and kept the wrong answer. | Lookups return every payment, and a resend gets the one with its fields. On a shard that has recovered, any other answer needs every candidate segment. The checker requires the same. Tests: `each_payment_of_an_id_that_was_reused_across_a_rewind_is_replayed`, `a_restored_debit_does_not_answer_for_an_unreadable_payment_of_its_id`. |
| 22 | **A second blocked path was never left.** While a pair uses another path than its default, it probes the corners every 0.8 s. Those probes shared a timer with the rounds that follow a timeout, and so suppressed them. | 1 of 12,000 seeds. Wrong guesses: that the leaderless replica behind the broken link hid the timeout, and that a probe redirected the replies. A log of every routed message showed timeouts without detours. | Two timers. Test: `a_second_blocked_link_is_avoided_while_another_path_is_in_use`. |
| 23 | A resend of 7,000 to 9,000 transfers outlasted each call. A lookup job took as many ids as a block has events, which is 16 with the seeds' short segments. The default layout has 256, and was not affected. | 2 of about 30,000 seeds, after several recoveries. | A job takes at least 256 ids. Test: `a_resend_of_8000_transfers_is_answered_in_one_call_despite_short_segments`. |
| 24 | **A move could still delete the last copy of a page,** if the replaced replica was away until the new one had stopped asking for it. It deleted its files as soon as it returned. | No seed, since their faults are too short. Found by reading the fix of seed 16615 (page-repair.md), and then scripted. | A replica verifies its own file when a peer asks for a copy, and a former member keeps its files until the leader has merged its copies. Test: `a_replica_that_was_moved_while_down_supplies_the_last_copy_of_a_page`. |
| 25 | **A partial restore onto a wiped node was trusted,** and its replica won an election without a commit. The old WAL started beyond the new markers, which passed for a release that had followed them. | 1 of 100,000 seeds; the shard stopped as diverged. | A release first replaces both markers and syncs the directory, so an earlier start is evidence. A log identity was rejected: it misses the abandoned future of the same log. Test: `the_files_of_a_longer_log_are_a_restore_although_they_start_after_the_markers`. |

Most showed as a shard that made no progress, so the liveness phase found more than the safety
checks did, and it led to the one loss of data. No seed found a bug in the ledger's rules or in
the storage formats, but the seeds missed one, which the next section describes.

## Mistakes in the simulator

- **A check that could not fail.** The first check of P4 read each receipt's arrival from a
  replica's backlog, which is always zero there, since only the leader knows it. The check now has
  three parts: the receipts in flight toward a shard fit its window budget, a block with a backlog
  uses its whole quota, and the reported delay is within the bound.
- **A missing check.** A code review found that a resume could skip receipts that were saved after
  `recover-shard` (journal/receipt-protocol.md). The disaster seeds had passed, because the audit's
  adjustment absorbs such a loss. They now require a credit for every later debit, and with that
  fix reverted, 1 of 2,000 fails.
- **A rollback outside the fault model** showed as diverged replicas in 1 of 20,000 seeds. A delayed
  append had kept the node's mark at the position of the image, which is the rollback that the
  promises call undetectable. The fault now waits for two appends.
- **Three infeasible configurations** failed the liveness check: one credit per entry against a
  quota of 1,000; 3,500 final resends against an intake of 64 per block; and 8-event segments at
  55 ms per fetch, which is 145 events/s against a load of 300. The configurations changed, and the
  timeouts and checks did not.
- **Too cautious a fault model.** At first a disk was destroyed only when all replicas were caught
  up, which is when it matters least. Now it is allowed whenever no other replica lacks its state,
  and one fault arranges a commit on two replicas first.
- **A definition of its own.** The seeds waited for a stricter `healthy` than the product reported,
  so they could not find that the product's came too early (health.md). With the old definition
  planted, seed 9 ended without a leader.
- **Only one kind of copy.** A restore gave every file a new identity, which `rsync` does not. With
  restores hidden from the node, the first lost commit came at seed 170, and only after the absent
  peer was kept down for a whole election. Before that, 200 seeds found none.
- **A planted bug that did no harm.** Recreating the state of a wiped node lost nothing in 600
  seeds, because the peers' marks exposed it as a rollback. Its test keeps the third replica from
  ever seeing the node.

## How sensitive the seeds are

Safety rules of the replica were switched off one at a time, for seeds 0 to 2,999:

| Rule switched off | Failing seeds |
|---|---|
| Messages wait for the WAL | 587 |
| A rollback that a peer reports is acted on | 226 |
| Reads wait for a commit | 74 |
| Copied files are suspect | 26 |
| The vote is persisted | 10 |
| A suspect replica votes only for logs at or above the best one | 7 |
| WAL damage makes a replica distrust itself | 0; a scripted test fails |
| The fix of bug 1 | 0; a scripted test fails |
| A suspect replica does not vote again in its current term | 0; a scripted test fails |
| A removed replica waits until every voter knows the membership | 0; two scripted tests fail |

The rollback row was 0 of about 700 seeds until the rollback was made to follow a commit on two
replicas. The races of the last two rows need a message that is delayed across a restore or a
membership change, so `replica/src/protocol_tests.rs` plays the peers of one node.

With source-based coverage, 4,000 seeds ran 96.5% of the lines of `replica`, `ledger` and
`storage`. The rest was mostly input validation and the alternative congestion policies, but also
the pacing under CPU load and on large clusters, for which a fault and a cluster size were added.

## Directed searches for planted bugs

A search for a planted bug stopped at its first detection, so nobody knew its rate. A rare one had 1,000 seeds, and failed after a change
elsewhere. Counting showed two causes. A new check had stopped recognizing a recovery that opens at once, which was that very bug. And some
searches were close to a coin flip: a reply before fsync was found by 5 of 200 seeds.

More seeds would cost CI time, and accepting more promises would weaken the tests. A run can instead be directed to one fault and one
shard count, and a data loss scenario then skips the earlier phases. All searches now have 200 seeds, and the rarest is found by 16.

Directing alone was often not enough, because another check fired first. With two shards, 98 of 100 forks by restored files showed as a
halted pair, and none as a lost commit; with one shard, 198 of 200 do. The late sync showed as a lost vote in 187 of 200 runs, until a map
update ended that check.
