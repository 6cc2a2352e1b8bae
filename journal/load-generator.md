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
