# Five replicas

## Problem

With three replicas, 69% of the pairs of 30 nodes stop a shard, and a reboot beside a dead node stops theirs. Raft needs no change for five voters. The
rules around it had only run with three, so each was read for that assumption.

## What assumed three

| Code | With five voters | Change |
|---|---|---|
| The verification's quorum | **Loses commits,** see below | Three complete answers, or all |
| A leader's last contact | One follower passed for a quorum, and delayed the delivery of receipts | The latest time with a quorum |
| A leader that waits for a slow link | One receiving follower excused it for a minute | The receiving and the current followers must be a quorum |
| The removal of a voter | Removing one of three live voters leaves two of four, in a joint membership that cannot end | Only if a live majority remains |
| An election's allowance for slow disks | It took the fastest other voter | The second fastest |
| Remembered incarnations of non-members | 4 | 8 |
| A drain | Refused with any replica down | Refused without a majority of the others |
| Health, backup attempts, the map's validation | A constant | The map's count. A placement's length may only move toward it |
| Recovery: a follower and its leader are a majority | Already limited to three voters | None. The survivors of five retain such entries, and pay them only on a resend |

The leader check, the order of the three syncs, read quorums, log repair, the epoch check and the survey already counted majorities of the actual voters.

## The verification

The rule was a majority of the voters without the replica itself, so three of the other four. That is safe for one faulty disk. Five replicas promise two:
A, B and X commit, X goes down, and A and B are rolled back. A asks B, Y and Z, finds no trace of the commit, and elects a leader with Y and Z.
An empty B does the same, since "no state" counted as an answer.

| Option | Verdict |
|---|---|
| Keep the rule, and promise two erased disks but one rolled-back disk | An image beside an erased disk would lose confirmed transfers |
| Always wait for all four | A reboot beside a dead node would stop the shard, as with three |
| **Three answers if each is from a complete log, and otherwise all four** | Built. It is Viewstamped Replication's rule that a recovering replica does not answer |

Complete means verified, at its floor, and without a gap. The original of a duplicated node believes that of itself, so its answer counts only if no other
answer knows a later incarnation of it. The report's format has no such field, so a complete replica uses another message. One with an old map sends the
former message, which errs toward waiting. The cost is that a power loss with one dead node still waits for an operator.

The model check finds a lost commit without either half of the rule, and none with it. With both originals still running beside their images, the search did not finish
in 10 minutes, so the scenarios stop one or both. Of 5,000 simulator seeds, 1,000 had five replicas or changed the count, with 801 double disk losses. None failed.

## Split votes

On a starved machine, shards resumed 1.1 to 1.7 s after a double kill. The simulator, with its usual fast disks, took 40 ms. With appends of 4 to 40 ms it
showed the second too, and also with three replicas: a campaign waits for the replica's append, which outlasts the stagger of 20 ms. Two pre-votes then cross, and both succeed.
Now the pre-candidate with the worse log or rank withdraws, and a replica that could grant a pre-vote postpones its own campaign.

| Runs in which some shard of 32 had no leader after 400 ms | Before | After |
|---|---|---|
| Three replicas, one kill | 11 of 20 | 0 of 30 |
| Five replicas, one kill | 7 of 20 | 2 of 30 |
| Five replicas, two kills | 19 of 20 | 2 of 30 |

In the rest, a lagging voter wins a pre-vote just as another becomes leader, deposes it, and loses. Two guesses were wrong. A retry period of five staggers
instead of three only slowed the retries. Campaigning at once on a pre-vote with a worse log caused new splits, even with fast disks.

## Real nodes

The overlays `double-kill.toml` and `double-wipe.toml` ran five times with dev builds, at load averages of 75 to 145 on 32 cores. No run had a violation or needed an operator.
Only the last, a wipe at 2,000 transfers/s, kept the limits. The others were starved, so the limits at a high rate are not shown. After the tie-break, a double kill's shards resumed in
0.2 to 0.9 s there, a single kill's in 1.4 s, and with three replicas in 0.4 to 1.3 s. The machine decided more than the replica count did.

## Cost

One run each of the interactive payday's mix at 3,000 transfers/s, with a dev build on six nodes at a load average of 75:

| Replicas | Nodes' CPU time | One node's core thread | Credit p50; p99 | Balance p50 |
|---|---|---|---|---|
| 3 | 80.4 s | 29% | 30; 110 ms | 8.5 ms |
| 5 | 85.2 s | 36% | 37; 245 ms | 8.4 ms |

A follower's read asks all four voters, where one of three asks only its leader. Asking two would save messages, and would make reads wait whenever one of them is slow.

## Found by a later review

| Fault | Cause | Change |
|---|---|---|
| At cluster version 7, a learner that rebooted waited for the dead voter that it replaced, so the rebuild never ended | No answer is complete before version 8, and a replica outside the voters then needed all three | The former majority rule, for fewer than five voters before version 8 |
| A recovery of shard 0 reverted the replica count, which removed two replicas of every shard | The settings were no permanent changes | Each setting keeps the map version of its change, and a merge takes the later one. A counter would let two lost changes outrank one made after the recovery |
| A learner installed a snapshot without one of its segments | A sole voter was rolled back, and sealed that segment again with other events. The download kept its list, since the recovery epoch was the same | An offer of another term lists the segments again, and keeps only the written ones that are listed unchanged |

In the last case no read was wrong: a page's checksum includes its segment's digest, so a file of another history counts as damaged, and is repaired.
