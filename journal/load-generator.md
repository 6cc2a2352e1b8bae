# Keeping the load generator out of the measurement

## Problem

At 4.5 million/s from three machines of 8 cores, its two threads were 75 to 83% busy, and each hot shard was one task
behind one mutex. The check took 70 s for 180 million transfers. `cpu_seconds` left out nodes that were too busy to answer.

## Changes

| Change | Why | Effect by itself |
|---|---|---|
| All cores with `--config` | A quarter is right only beside local nodes | Not measured on separate machines |
| A lane per 500,000 transfers/s of a shard | Lane `k` of `n` sends every `n`th index, so lanes share nothing, and their logs merge without a copy | Not measured apart |
| Retries in one queue per delay | Under overload, popping the heap was 46% of the generator's samples | Not measured apart |
| Events as columns (wire-columns.md), and latencies tallied beside the replay | Decoding varints, and a second pass in sequence | Check of 25 million: 9.6 and 11.2 s before, 7.1 and 7.6 s after |
| Outcomes loaded ahead of an update, inlined answers, batches sized in advance, one division less in the schedule | `record_answer` and `get_scheduled_us` led the profile | Only together, below |
| Nodes sampled every second, and asked again for up to 30 s at both ends | A restarted process's earlier CPU time was lost too | `unmeasured_nodes` reports what is still missing |

All together, in alternating runs of 12 s at 2.1 million/s on a 32-core machine with a load average of 60 to 70:

| | Before | After |
|---|---|---|
| Generator µs per transfer | 0.51, 0.77 | 0.48, 0.57 |
| Check, seconds | 7.9, 6.2 | 4.0, 5.2 |

**Wrong guess:** that columns would cut the generator's CPU visibly. They save about 50 ns of 550, which is within the
noise. The rest is spread thin: wake-ups of threads take a fifth, drawing a transfer a quarter, and recording answers a
sixth. What removes the limit is the cores, not the cost.

Not built: replaying one shard's history on several threads. The busiest shard still bounds the check.

# Judging an overload

The generator resent every `unknown` after 20 ms, ignored `retry_after_ms`, and at its limit of open transfers fell behind without saying so.
At 24 bytes each, a minute at 50 million/s would have taken 72 GB.

| Change | Why | Effect |
|---|---|---|
| A slot of 4 bytes per transfer, and 24 more once it is settled | Most transfers of an overload are shed or refused | 4 bytes against 28; a run without overload takes a sixth more |
| Only the payer is drawn before the client admits it | The rest of a shed transfer is never needed | About 66 ns per shed transfer against 230 per sent one, from the CPU time of one run at 3 and one at 15 million/s |
| Overdue transfers are logged as `unsent` | A backlog in the generator looks like a slow cluster | |
| Counts by second and by route, not fractions | They add up over any window and over parts. A shard is hot if a stream names it, so no flag is needed | |
| `hdrhistogram` holds the buckets | The same precision. Only the sparse encoding and the exact maximum remain ours | |

**Wrong guess:** that skipping overdue new transfers bounds the backlog. With shedding in the client off, resends of shed transfers queued behind
new ones without limit: latency reached 18 s, and 1.5 million ended `unknown`. Dropping overdue resends of refused transfers made that 5 s and none.

**Wrong guess:** that the HTTP pool, sized for the average rate, could offer a surge. It left 5.9 of 7 million unsent, and the surge looked harmless.
Clients with a timeout now open up to 4,096 connections, which found the collapse in client-overload.md.

Not built: compacting settled outcomes, or checking during the run. The highest rate tried was 15 million/s on five shared cores, which took 18.6 CPU-seconds
in 15 s and 6.9 GB, nearly all of it touched in advance.
