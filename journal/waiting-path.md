# The cost of a transfer that waits

## Problem

A transfer that waited for window cost more than a fresh one. Each auction sorted the whole queue, on
the core thread, and put the losers back. With two merchant shards 20% over their quota, at 6 million
transfers/s on six 8-core machines, payroll to all other shards was 19% to 20% on time, and the nodes credited
299,000 transfers per CPU-second.

## Changes

| Change | Why |
|---|---|
| Attempts are bucketed by bid as they arrive | An auction takes whole buckets, and orders only the one that the window splits |
| Waiting transfers count toward the size of a step | A large auction runs as a job, so it delays no other shard |
| A request returns its memory per result and per credit | The few transfers of a payroll batch that went to a congested shard kept the memory of the whole batch |
| Admitted transfers have their own memory, 1/32 of the machine's | Waiting transfers still filled the fixed budget, and the node then shed batches to idle shards |

The first two, with the index of late ids and the client's window, took that case to 81% to 89% on time and 410,000
per CPU-second. They were not measured apart. docs/backpressure.md has the result of all four.

The last cause was hard to see. The client reported 92% of the refusals as its own, because each refusal by the node
shrinks its window. Refusals on shards with no queue gave it away. The first fix scaled the whole budget, which let stalled
uploads and unread pages take 1.5 GiB on a large machine.

## A second transfer expired in a queue that drained

Equal bids take turns by payer, so a payer's second transfer waits behind the first of every other payer, however much newer. With 8 blocks of feedback lag, a sudden burst below the
quota keeps a queue for about 3 s, which is also the timeout. 2 of 12 seeds of `under-quota.toml` refused a few such transfers; the test's own seed did so only once an unrelated change had moved its schedule.

| Option | Verdict |
|---|---|
| No timeout while the queue drains | Gives up the stated bound on the wait |
| Oldest first without congestion | A payroll's backlog would delay its shard's other payers after every election |
| **Oldest first only in the last quarter of the timeout** | Chosen. 24 of 24 seeds refuse none, and the longest latency falls from 3.5 to 3.9 s to under 3.2 s |
