# Scaling out to 1,000 machines

## Problem

The goals were 1,500,000 transfers/s of payday on 64 one-core machines, and `scale.toml` on 1,000 at
30,000,000/s and at least 70% of the 64-machine rate per machine. docs/scaling.md has the results.
The absolute rate was passed (43,500,000/s). Payday on 64 machines was missed, and the 70% was not
demonstrated.

## What limited each size

| Size | First result | Cause | Change | After |
|---|---|---|---|---|
| 64, `scale.toml` | 82% CPU at 1,950,000/s | Rounds of 14 ms: packets and syncs | 6 ms per peer (transport.md) | 44-47% CPU at 4,800,000/s |
| 64, payday, 12 s | Payroll 34% on time at 1,500,000/s | Each payroll leader shared its core with a generator of 320,000/s | Those two generators moved to other machines; a newer build in the same step | 100% on time |
| 256 | 80% on time, 576 elections | Every node dialed every other | Rate-limited bypasses (transport.md) | 99.99%, no election |
| 1,000 | Worked at the first attempt | | | |

## Wrong guesses

- **A 12 s run predicts a 60 s run.** Payday passed the short run at 1,500,000/s and failed all three
  full ones, in the payroll streams only. The payroll leaders were at 61-72% CPU in the short run and
  72-97% in other full-length ones, so a slower machine or any pause is enough. The kill is not the
  obvious cause, since the merchant streams stayed above 99.4%. It was not profiled further. The full
  runs also shared their first seconds with a download of results from all machines. One hot shard is
  one core; passing needs a cheaper leader or a faster machine for it.
- **The 64-machine rate is 3,900,000/s.** That came from short runs, and the larger sizes were run at
  70% of it per machine. The full runs came last and sustained 4,800,000/s on other machines, when
  there was no time left to raise the larger sizes. Their median CPU was 50% and 64%.
- **The simulator shows which routing is cheaper.** At a load that it can run, it favors direct
  connections; real machines favor the relay.

## Runs that were lost

- Four 64-machine runs were started from the same `init` output as nodes that were still running.
  The peers had seen those disks further ahead, treated them as rolled back, and some shards never
  elected. That is the intended behavior; every run now gets a new `init`.
- Twelve more were lost because their results were deleted after an incomplete download. All twelve
  published 64-machine runs are the repeat, with none left out; its payday rates were 1,200,000/s and
  1,500,000/s instead of 1,500,000/s and 1,950,000/s.
- Three of the 1,000 machines disappeared within ten minutes, one of them during the 1,024-shard run.
  The ledger carried on, but a part that dies takes its outcomes with it, so that run has no complete
  verdict. Generators belong on machines that are not under test.
- The first flood on 1,000 machines reported a lost credit, which was a bug in the load generator
  (checker.md). The published flood is the rerun with that one-line fix.

## Not done

A hundred node processes on one machine, and membership changes on separate machines.
