# The promises of 0.4.0

Model-written. A model that wrote none of Bursa before this check read the code behind the [guarantees](../docs/guarantees.md), recorded what clients sent to real nodes under faults, and
checked each record. It wrote the fix below, and the [additions to the check](promise-check.md#assets-payroll-over-http-five-replicas-and-upgrades).

**At `7adcc3c4`, 21 runs with 264 faults and 6,969,687 events had no violation.** Two promises were broken before `7b686163`. "Held" means that these runs found no violation, and does
not cover the [documented limits](../docs/guarantees.md#limits) or the [known issues](../docs/known-issues.md).

## The final runs

The nodes ran a release build on one machine of 32 cores, which other work kept at a load average near 100. So the runs check correctness, and measure no speed.

| Run | Nodes, replicas | Faults | Operations | Events |
|---|---|--:|--:|--:|
| `nodes` | 4, 3 | 26 | 278,176 | 232,789 |
| `pipeline` | 4, 3 | 15 | 99,241 | 84,343 |
| `bursts` | 4, 3 | 7 | 821,004 | 1,050,551 |
| `history` | 4, 3 | 5 | 534,813 | 896,922 |
| `five-replicas` | 6, 5 | 8 | 156,909 | 116,907 |
| `upgrade`, from `719dbce4` | 4, 3 | 39 | 290,434 | 224,083 |
| `rewinds` | 4, 3 | 5 | 181,115 | 115,773 |
| `wallet-rewinds` | 4, 3 | 4 | 179,089 | 123,284 |
| `archived-rewinds` | 4, 3 | 4 | 1,664,650 | 1,691,205 |
| `resend` | 4, 3 | 1 | 54,098 | 17,809 |
| `archived-resend` | 4, 3 | 1 | 1,155,025 | 726,594 |
| Random faults | 4, 3 | 29 | 305,626 | 238,132 |
| Random faults across the end of a month, with clocks up to 2 s apart | 5, 5 | 32 | 349,530 | 271,499 |
| Random faults, with 64 shards, blocks of 500 ms and a quota of 64 | 4, 3 | 34 | 270,239 | 145,718 |
| Second checker: random faults, membership changes and a wrong clock | 5, 3 | 32 | not counted | 576,764 |
| Second checker: recoveries and restores | 4, 3 | 9 | not counted | 278,609 |
| Second checker: wallet operations | 3, 3 | 13 | 151,085 | 178,705 |
| `bursa resend` of random wallet operations, after two recoveries and two restores | 5, 3 | not counted | 2,782 debits | not counted |

The named scenarios are those of `bursa-promise-check local --seed 50 --scenarios NAME`. In `upgrade`, each step of the upgrade counts as a fault. The three runs with random faults used
`bursa-promise-check --partitions`, while a script killed, paused, rebooted, wiped and rolled back nodes, blocked and slowed links, slowed CPUs and syncs, and filled disks. That script,
the second checker and the resend test are in Python, and are not in the repository. The resend test requires the balances from before the loss.

The same 21 runs passed with other seeds on a development build of `bc3d09e5`. All 115 reproductions of earlier bugs, also kept outside the repository, pass at `7adcc3c4`. They were run
separately from this check, and three of them were adapted first.

## Verdicts

The counts come from the 14 runs of `bursa-promise-check`. They count answers, so a resent request counts again.

| Promise | Verdict | Evidence |
|---|---|---|
| P1, exactly once | Held | 445,077 cross-shard sends were accepted, and every debit has one equal credit |
| P2, order | Held | Every pair's sequences, in the complete logs |
| P3, conservation | Held | Every balance at every event, and 1,988 audits with money in flight |
| P4, bounded delay | Held, with exclusions | 3,509 reads of a backlog above the quota. With partitions, the check counts from a receipt's arrival. The known issues list cases that exceed the bound. |
| P5, backpressure | Held | 23,843 sends paid a fee, and 94,746 were refused |
| Idempotence | Held | 265,698 replays, 18,800 conflicts and 229,105 unknown outcomes |
| Finality | Held | 709 cancels won and 4,689 lost |
| Refusal | Held | 86,931 ids were shed on every attempt, and none has an event |
| Reads | Held | 180,570 balances, 103,135 lookups and 1,286 statements |
| Feed | Held | 57,636 reads with events, and 12 refused cursors |
| Holds | **Broken before `7b686163`**, held since | 10,094 creations, and 6,424 captures, of which 1,902 had legs |
| Transactions | Held | 13,272 paid, 5,435 rejected and 925 unknown, and 10,988 paid splits |
| Refunds | Held | 14,957 paid, and 14,956 rejected as above the original |
| Spending limits | **Broken before `7b686163`**, held since | 4,978 rejections by daily and monthly limits, and 11,010 seizures |
| Payroll | Held | 1,034 completed and 559 killed commands. Over HTTP, 439 uploads and 94 cancels during payment. |
| References | Held | 49,942 payments |
| Past times | Held | 4,964 balances and 2,303 periods |
| Audits and exports | Held | Every audit, and 246 exports |
| Closure | Held | 2,294 completed with a sweep, and 11,083 rejected payments |
| Isolation | Held for transfers, **unchecked** for resources | No transfer within a shard paid a fee or was refused for congestion. Memory, descriptors and lockouts were not measured. |
| Revocation | Held | 589 revocations, and 41,125 denied requests within the token's scope |
| Configuration | **Unchecked** | No run compares the nodes' maps, or revokes a token before a recovery. Scripted tests do. |
| Retention | Held | 3 listings of lost transfers, and 4 refused recoveries of an intact shard |
| A source's failover neither duplicates nor skips a receipt | Held | P1 and P2, through every killed, paused and wiped leader |
| A flood from 64 sources stays bounded and fair, and stale prices do not make throughput oscillate | Held in the simulator, **unchecked** on real nodes | The 21 tests of `backpressure` pass |
| 64 shards of three replicas, with blocks of 500 ms | Held | One run above. It checks the promises in that configuration, and does not measure the interval. |

| Fault | Verdict |
|---|---|
| A node dies, pauses, is cut off or is slow | Held. The times to resume are unchecked. |
| A node reboots, or its files are restored, rolled back, lost or damaged | Held. A reboot is an emptied runtime directory, and an image is emulated with files. |
| A disk fills up, the archive is down, or a clock is wrong | Held |
| Two of five replicas are lost or rolled back | Held |
| A rolling upgrade, its rollback and its finalization | Held with three replicas. The base binary has no other count. |
| A recovery or a restore, and the resend after it | Held. Closures, exports and tokens are unchecked through these, and limits count only the debits that survive. |
| A power loss that drops unsynced writes | **Unchecked** here. [Separate machines](cluster-0.4.0.md#a-zone-outage-and-a-power-loss) had one. |

The runs use neither S3 nor HTTP/2, and only the `bursa` commands in them use the binary protocol. Reads come from leaders, so a follower is checked only once it leads.

## What was broken

**A resent capture could pay more than its hold.** Reading the code found this, and no run did. If a recovery had lost one leg of a capture, a resend with a larger amount for that leg
was paid. It exceeded the hold and bypassed the spending limit. Since `7b686163`, which has the regression test, the answer is `hold_captured`. If the hold's creation was lost as well,
the shard does not know the held amount, and still cannot check it.

**The documented order of rejection reasons was wrong.** `b60903d2` gives the order that the nodes use.

In one earlier run with skewed clocks, `bursa export --from` exited with 2, because the time was in a lagging shard's future. That is a refusal and not a wrong answer. The other alarms
were [bugs of the check](promise-check.md#assets-payroll-over-http-five-replicas-and-upgrades).

## Can the checks fail?

Tests inject a half-applied transaction into the simulator (`a_half_applied_transaction`) and into a record (`detects_a_half_applied_transaction`), and both are detected. These bugs were
also built into a binary once:

| Injected bug | Result |
|---|---|
| A transaction or a split is half applied | The run on real nodes fails, but only because a resend stays `unknown` for 120 s. It names no promise. |
| A seizure counts toward a limit | 58 violations on real nodes, and 5 of 300 simulator seeds fail |
| A monthly limit resets daily | 1 of 300 seeds fails, so a short run of the simulator can miss this |
