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

## Details as of `6731f75a`

### Seeds

A seed draws 1 to 5 shards on 1 to 10 nodes, with limits so small that snapshots, segments, WAL
reuse, auctions and overload all occur within seconds. Clients send valid and invalid transfers,
resends, conflicting ids and cancels; they mint, burn, collect fees, create and freeze accounts,
audit, and read balances, events and statements, also of past times and sometimes from a stale leader. Batches of reads go to any replica, often just after the transfer that they name.
A second copy of 2% of the requests, and of 60% of the freezes, unfreezes and closes, arrives up to 8 s late.

| Phase | What happens | What must hold at its end |
|---|---|---|
| Faults | 3 to 15 s of load and overlapping faults | |
| Majority | Faults end, and every replica must be verified within 10 s plus the delay bound. Then in half the runs one node stays down, and in some others one link stays broken, one way or both | Within 10 s plus the delay bound, every saved receipt is credited. Within as long again, every pair carries a new transfer. |
| Convergence | Every node returns | Every settled transfer is recognized when resent, and every request ends. Within 60 s, all replicas are in place with equal histories, and the audit balances. |
| Data loss, in up to a quarter of the runs | First, with no loss allowed, former members may be restored from before every shard moved, `recover-shard` may run beside a working majority, or a node may be replaced by its recovered clone, which must stop its shards. Then up to three times, while customers are created: two nodes are lost, or return with their disks, sometimes followed by the recovered history and a restart of every node, old files are copied onto a majority or onto all nodes, the first state is deployed again, a shard is rolled back, or `recover-shard` reaches any subset of the nodes during other faults. An operator runs `recover-shard` where needed, sometimes with a wrong clock or after an interrupted command. | Each replica's history obeys the rules by itself. Nothing is reported that no replica applied, no account id is reissued, and a shard opens only with its half of what the intact shards hold. The cursor and the time of a recovery's report precede every event that any open replica had and that it lost, except after a rollback, or if no disk knows of a missed recovery. In the end every debit has one credit, and all promises are checked again. |

Faults that destroy state stay within the limits of the promises: they hit
one node at a time, until it is rebuilt. Every fifth seed has five replicas or changes the replica count, and then hits two nodes. A rollback may go back to any image, also while the only other holder of a commit is down, or in a power
loss during a replica's move. A duplicated node alternates with its paused original. A reboot or a power loss drops the runtime record, and a kill keeps it.

| Fault | What the seed draws |
|---|---|
| Old files copied into place | A copy from any earlier moment; all files or any subset; in place or not; with or without skipping unchanged files and deleting others |
| Erase as soon as healthy | For 4 s, some node is erased within 5 ms of each moment at which `bursa status` would say `healthy` |
| Slow node | For 1 to 8 s: 50 to 500 ms more for each append or on each link, 20% packet loss with retransmissions, or a tenth of the CPU |
| Slow history reads | Each read job of a node takes 20 ms to 3 s longer |
| Damage on all replicas | A bit in a different page, directory entry or header of one segment on each replica; sometimes one of them is then erased, or loses the file. It must be repaired by the end. |
| WAL damage on every node | All nodes stop, and up to four bits, bytes, blocks or files of each one's WAL and snapshots are damaged, cut off or removed, as long as every entry that may be committed keeps a copy. They restart, some repeatedly, and must heal within 60 s. |
| Live changes | One seed in four changes the quota and the fee ceiling between the faults. Each block is checked against its own |
| An upgrade | One seed in four starts at cluster version 7, with old and new binaries. Between the faults it replaces a binary either way, or asks for finalization. It finalizes before convergence |
| The archive | Half of the seeds start with one, in memory, and others set it later. It moves, goes down, fills up, loses replies, answers 0.2 or 4 s late, or loses or corrupts an object. |

### Checks

An independent model replays each event as soon as any replica applies it. Except while shards
may lose entries, all of this is checked after every step of every node and for every response:

| Promise | Check |
|---|---|
| P1 | An id settles once. Each credit matches its debit. Each result matches the history, and never regresses. |
| P2 | Each pair's debits and credits have consecutive sequences. |
| P3 | No payer is overdrawn or frozen. Every replica's balances equal the model's. Every audit balances. |
| P4 | The receipts in flight toward a shard fit its window budget. A block never exceeds its quota, uses all of it if there is a backlog, and reports no delay above the bound. On every replica, a waiting receipt leaves the backlog only by its credit, within the bound less one block, whoever leads. |
| P5 | Each debit comes from an attempt that was not refused, at no more than its `max_fee`. |
| Fees | All winners of an auction pay the same: a base fee that the destination has sealed, or at most the bid of an unanswered attempt whose id is not settled and whose payer can cover it. |
| Assets | Two in five of the seeds from 2,000 on have three assets, as do 240 of the tests. No payment mixes two, and each has its own balances, fees and audit. A payment never exceeds its daily limit, and is rejected only if it would. |
| Holds | One seed in four has them. A hold reserves only available funds and ends once, neither before nor long after its lifetime if it expires. A capture pays once, at most the held amount. |
| Closures | Two seeds in five have them. Only a sweep or a capture debits a closing account. A closed one is empty, has nothing in flight, and is never paid. Each closure that is not blocked completes. |
| Payroll | One seed in two has concurrent runs and resends of each batch, with retries, kills and late copies. No row is paid twice, and no payee twice in a batch without the override. A `complete` batch has paid its file. In two thirds of those the shard also reserves, schedules, pays and cancels runs: no reserved row is unfunded, and their counts are true. After a recovery, a pending row needs a release. A shard that has served from two histories is exempt. |
| Freezes | No freeze or unfreeze takes effect after a response has shown a later `freeze_version`. |
| Transactions | One seed in three has them, and holds with memos and captures with legs. The checker draws each posting from its sources by itself, and requires exactly those payments, or the rejection. |
| Refunds, splits | One seed in two has them, and references. A credit has its debit's details, refunds stay within their original, and the legs of a split are consecutive and share one result. |
| Rejections | The payer's state, or what the client sent, justifies the reason. |
| Reads | A response equals the model at some moment between the request and the response. |
| Replicas | Events, digests and summaries are equal at equal indexes. A term has one leader, and a version one verified cluster map, apart from permanent changes of another history. A running node never drops one. |
| Versions | A cluster version is committed only after every member's fence, and a shard activates it only after that, and on a binary that has it. In the end every replica is at the map's target |
| Last copy | Every second, each committed entry with events that some disk held a second ago is still in a log, a snapshot or a retained history, and every retained history has its segments or the archive does, unless a fault has changed a disk since. A state that its node had already released for deletion does not count as surviving that fault. |
| Health | No pair is halted. No replica stops, and no node panics, exits without cause or spins. While the map is unchanged, no crash costs an intact replica its vote. |

### Results

At `c5710b13`, the 100,000 seeds of `bursa simulate --seeds 5000000..5100000` inject 1,610,353 faults, and two fail. Both causes are
[fixed](rare-seeds.md). That commit precedes the wallet, payroll runs, five replicas and sparse pair state.

A change to the core's timing gives every seed another course, so replay a failure at its own commit.

### Tests

`cargo test -p bursa-simulator` runs these from `crates/simulator/tests/simulator/`:

| File | Covers |
|---|---|
| `seeds.rs` | Seeds 0 to 599, which must also reach every fault and every kind of result; exact replay |
| `recovery.rs` | Wiped, restored, rolled-back and damaged disks after a commit on two replicas; a crash at each write |
| `rewinds.rs` | Recoveries and restores of a majority: lost debits, credits and accounts, two recoveries, a lower term |
| `forks.rs` | Recovered clones, recoveries that miss a majority or tie, and the expected failures for the loss of two disks |
| `retention.rs` | Retained histories, through crashes, interrupted rebuilds and repeated events |
| `backup.rs` | Backups under load and faults, whose cuts must be consistent |
| `restores.rs` | Every copy mode and subset of files behind an absent peer; diverged shards; restored majorities |
| `verification.rs`, `duplicates.rs` | What serves and what waits after restarts, reboots and power losses, also at each step of a move; images; resumed originals |
| `witness_shards.rs`, `drills.rs` | A rollback of all of a shard's disks that only another shard can expose; a drill's disk on a node without replicas |
| `checker.rs` | Correct runs that the checker must accept: concurrent recoveries, lost archived objects, a deletion that races with a fault |
| `health.rs` | Erasing a node as soon as the cluster is healthy; readiness while another node fails |
| `failover.rs` | Leader kills between commit, reply and ack; isolated leaders; one-way partitions; a source without a majority; a dead destination; clock jumps |
| `reads.rs` | Reads on lagging, deposed and unverified replicas, and `credited` through two leader changes. Five injected bugs, two of stale reads and three of a regressed `credited`, run in these scripts |
| `disks.rs` | Full, stalled, slow and failing disks |
| `five_replicas.rs`, `regions.rs` | Two failed nodes or disks, and changes of the replica count; the leader zone and the time of a credit |
| `node_health.rs` | One slow node, all nodes slow, regions, and the time of a failover |
| `empty_replicas.rs` | Recoveries that meet a replica without a snapshot |
| `slow_links.rs` | Links that need over 5 s for one entry |
| `history.rs` | Page repair, the scrubber's rate, a page that is lost everywhere, and the archive's outages and deletions |
| `membership.rs` | Adding, draining and losing nodes; a rolling restart |
| `injected_bugs.rs` | Deliberate bugs, each of which the checker must report under the right promise |
| `workloads.rs` | Workload mode |
| `backpressure.rs` | The targets of backpressure |
| `overload.rs` | A surge beyond the CPU or the links ends, with shedding in the client, the node or both, and lasts with neither |
| `resends.rs` | A surge of clients that never give up, with and without a backoff |

The injected bugs are a re-emitted receipt, a skipped receipt, a counter that advances without its
credit, an accepted duplicate id, refunds above their original, a partial split, a half-applied transaction, a payroll payee that is paid twice, a payroll file that is wrongly complete, a payroll row without a release, an overdraft, a fee above the bid, a capture after expiry, a repeated capture, an ignored window, a reply
before fsync, a wiped voter, a losing history that is not retained or lacks its segments, an early report of health, a recovery without
reconciliation, a resume without a comparison, a reissued account id, and a report that ignores a missed recovery.

Further ones need directed seeds. The first five were counted at commit `f173de8`, and the others at `5928d93`:

| Injected bug | Fault that the seeds are directed to | Violation | Seeds of 200 |
|---|---|---|---|
| A stale majority needs no operator | Former members are restored | A lost commit | 199 |
| A rebooted disk is trusted | A rollback beside a stopped voter | A lost commit | 171 |
| A verification sets no floor | A rollback before a voter fails | A lost commit | 191 |
| An earlier incarnation is not fenced | A duplicated node | A lost commit | 88 |
| A verification spends no vote | The rollback of an election | Two leaders in a term | 42 |
| A follower hides its leader from `recover-shard` | Commands beside a working majority | A lost commit | 63 |
| A damaged WAL is deleted | WAL damage on every node | Last copy | 72 |
| The report includes uncommitted entries | Two nodes are lost | Recovery report | 28 |

Each search has 200 seeds, of which at least 15 must detect its bug, since any change of timing redraws them all. A `Focus` fixes the
kind of fault for a rarer bug. The reply before fsync misses that target: 6 seeds report a lost commit, and 181 another violation first.
This prints the counts:

```sh
BURSA_COUNT_DETECTIONS=1 cargo test -p bursa-simulator --test simulator -- --nocapture injected_bugs
```

### Workload files

With a file, the nodes use production limits, and a run holds at most 50 million transfers. Packets take 0.1 to 0.3 ms, and WAL appends 0.5 to
1.5 ms. The report adds the packets between nodes during the load. Transfers pass through the Rust
client's `ClientCore` and each node's `AdmissionController`.

| Option | Default | Effect |
|---|---|---|
| `--nodes N` | 6 | The number of nodes |
| `--scale X` | 1 | Multiplies every stream's rate |
| `--policy NAME` | `window-and-price` | The congestion policy |
| `--feedback-lag-blocks L` | 0 | Delays messages between shards by L/2 blocks each way. `round_trip_limit_blocks` rises to L unless the file sets it. |
| `--seal-only` | off | One log entry per block |
| `--routing NAME` | `automatic` | `direct` or `relay` forces that routing between shards |
| `--transfer-cpu-ns NS` | 0 | What a transfer costs its leader's one CPU. Decoding one adds 1/16 of that, also if it is then shed, and 256 bytes from a peer cost as much as a transfer. Only requests wait for the CPU |
| `--link-bytes-per-second B` | unlimited | The bandwidth of each connection to a node. A transfer in a request takes 24 bytes |
| `--no-client-shedding`, `--no-admission-control` | off | Turn off the client's or the nodes' protection against overload |
| `--seed N` | 0 | Draws the timing. The file's `seed` draws the load. |
| `--history FILE.csv` | | One row per unique transfer |

Five seconds of `scale.toml` at 600,000 transfers/s, with 1,024 shards on 256 nodes, take about
45 s of CPU and 7 GiB.
