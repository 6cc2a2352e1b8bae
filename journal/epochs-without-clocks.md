# Recovery epochs without clocks

## Problem

Up to 0.3.0 a recovery's epoch was its node's wall clock, and the higher epoch replaced the lower by itself. Nine known ways to lose
confirmed transfers followed from that or from its patches: a returning replica compared its last event with the recovery's time, voters
recorded when they had followed a leader in order to recognize a clone, and a pending recovery listened for a leader and reverted its own
snapshot. Each patch had a case in which a clock, a restart or a pause made the wrong history win without stopping the shard.

## Design

- An epoch is the highest surveyed term's or fence's, plus a random step of up to 2^20. Two commands that know nothing of each other collide
  once in a million, and the commit probe then stops the shard. Epochs from clocks are below 2^35, which leaves room for 32,768 steps.
- The command fences every replica that it reached, and sends the plan only after all have synced that. A fence is a validity in the
  state record, so it costs no file. It keeps the log's former condition: otherwise an interrupted `resume-shard` would have made its own
  copies look incomplete, and could be finished only by accepting data loss.
- A replica that meets a higher epoch stops durably, and asks its voters with a new nonce. If no majority can hold its epoch, it gives that up.
  If a majority does, it stops the higher epoch too.
- The leader logs a retention before the node writes it. The set is in the state machine and not in the ledger, so that a backup does not carry it
  into a cluster with other nodes. Nodes repeat their retentions each second, which covers those of 0.3.0 and entries that a later recovery lost.

## Where the planned rules were changed

| Planned | Built | Why |
|---|---|---|
| The rule for giving up is symmetric | Only the lower epoch gives up, and it stops on hearing of any higher one | Restore two of three nodes to images from before a recovery. They are a majority of the old epoch, and the one current replica sees its own voters gone. A symmetric rule rebuilds it from the images. Now the shard stops. The number never lets a history win: it picks the side that asks. |
| Both stop only if both have a majority | A single lower replica stops at once, and for good | Otherwise it elects a leader with the second returning node, and serves before their check ends, or after the recovered node is lost. |
| A majority must report | The voters that may still hold the epoch must be no majority | With two voters, one report suffices. In a membership change every set in the log counts, since a replica cannot tell which was committed. |
| The leader logs a retention before admitting the replica | Before the retention is written | The learner's messages are what start the comparison. Logging before the first file also closes the window in which the node's status lacked it. |

## Options that were not taken

- **The fence as a Raft term.** It needs no new record, but a verification enters the highest term among its replies, and would have spread it.
- **Logging retentions in the cluster map.** `remove-node` would read them atomically, but no shard could rebuild such a replica while shard 0 is down.
- **Retrying a failed recovery write for ever.** It could complete hours later and stop a shard whose nodes had returned. After 3 s of failures the
  request ends, and the replica stays fenced. A hung write cannot be ended, so it can still stop the shard; it no longer rewinds it.

## What went wrong

The simulator's report checker took the order of epochs for the order in time. With random epochs it skipped a later recovery that had drawn a lower
one, which only the checker's own test showed. It now numbers epochs as they take effect.

A shard whose two rebooted voters wait for a dead third counted as stopped, so `recover-shard --all` rewound it along with a shard that had lost its majority,
and `resume-shard --all` refused both. The rebooted leader no longer knew its commit index, so the recovery omitted a confirmed transfer. Both commands now
resume such a shard, and naming it to `recover-shard` is refused.

## Removed

The clone detector and its node glue (404 lines), the accepted losses and the write decision (103), and 219 of the 491 lines of `executor/recovery.rs`.
Outside tests and the simulator, the three commits deleted 1,588 lines and added 1,179, of which 276 are the retention log.

Timing constants: the 32 ms epoch step, the plan's validity of 1 s, the 2 s wait for a leader after a write, the 10 s after which a leaderless replica
spoke for no majority, and the 3 s and 10 s waits for the refusal of a map.

## Cost

- One lost node that returns with its disk is not rebuilt until the other is empty or removed, or it is started with `--recover`. The shard has one replica meanwhile.
- Two that return with their disks stop the shard, even if they have confirmed nothing since. So does a recovered clone at a live address, which used to be refused in most cases.
- An interrupted command can leave too few unfenced voters for an election, and must then be repeated.
- A recovery takes one more round trip and one more WAL sync, and a retention one commit. Transfers take no further step.

A majority that the command did not reach still serves until contact. It sees only one dead voter, so no rule can stop it earlier.
