# Scaling out to 1,000 machines

## Problem

The goals were 1,500,000 transfers/s of payday on 64 one-core machines, and `scale.toml` on 1,000 at
30,000,000/s and at least 70% of the 64-machine rate per machine. past-measurements.md has the results.
The first round passed the absolute rate (43,500,000/s), but missed payday on 64 machines and did not
demonstrate the 70%. The second, at the end of this file, passed both on up to 256 machines.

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

## Second round: the payroll leader was not core-bound

"One hot shard is one core" above was a wrong guess, made from averages. A whole-machine profile of both
payroll leaders, cut into 2 s slices, showed them 25-45% idle for most of a failing run. They fell behind
only in the first seconds, when about 40% of the core went to first-touch page faults, and one needed
14 s to catch up. The prefault (page-faults.md) was sized per replica: 93 MB with three replicas, while a
hot leader grows to 570 MB. It now adds up to 512 MiB per node.

Payday at 1,500,000/s, on 62 nodes and 2 generator machines:

| Build | Worst stream on time | Payroll leaders' CPU | Their core thread |
|---|---|---|---|
| `79428b2` | 95.6%, 93.4% | 65-79% | 21-30% |
| With the prefault (and transport.md's changes), same machines | 98.9% | 61%, 76% | 19%, 25% |
| With the cheaper leader too (`e3e78b5`), other machines | 100% | 59%, 56% | 15% |
| `b0faeb1`, other machines again | 100%, 99.99%, 100% | 48-67% | 12-16% |

The prefault alone removed the stall at the start, but one leader's machine was then saturated from 38
to 48 s at an unchanged load, probably by a neighbor on its host. So both changes were needed. The
cheaper leader was not run without the prefault, and the builds were not alternated, to save machine time.

The prefault has a price. Resident memory on payday rose from 23 to 45 GB over 62 nodes, and the killed
node's restart from 1.3-1.8 s to 2.7 s. Its gain in transfers per CPU-second, from 186,000 to 207,000,
is work that moved to before the measurement, not work saved.

Relieving the hot leader of relay duty or of its follower replicas was not tried: a machine that only
does those is a third busy, and half of that is the tunnels. The generators were 20% busy.

## Second round: every other run

| Machines | Build | Run | Result |
|---|---|---|---|
| 64 | With the prefault | `scale.toml`, 6,000,000/s | 100% on time, 48% median CPU |
| 64 | `e3e78b5` | 10,500,000/s; 13,500,000/s | 99.95%; 98.4% |
| 64 | `b0faeb1` | 12,000,000/s three times; 13,500,000/s | 99.48-99.99%; 98.4% |
| 64 | `b0faeb1` | Payday, 2,100,000/s three times | 99.98% or more |
| 256 | `e3e78b5` | 33,600,000/s twice | 99.24%, 99.47%, with 14 and 20 new terms |
| 64 | Before the prefault | A majority lost at 3,000,000/s | transport.md |
| 256 | `e3e78b5` | A majority lost, 1,024 shards, 5,100,000/s | 99.89%, with 116 new terms |
| 38 | `e4c6a3a` | Membership changes | Everything credited |

The first round's "highest rate" of 4,800,000/s came from a failed 12 s run at 5,400,000/s, which
probably measured the same page faults.

Three 256-machine runs sent no load: distributing the files took up to a minute longer than on 64
machines, and the start time had passed. They cost a fifth of the machine time, which is why that size
has two runs, on an earlier commit. The idle figures for `status` and the audit come from one of them.

## What limits it now

- **The slowest machines.** When the median machine is 70% busy, a few are saturated. Placement looks
  at records per second, not at a node's spare CPU, so it does not relieve them.
- **Pairs, not transfers.** On 256 machines, 1,024 shards at 20,000/s per machine took as much CPU as
  256 shards at 131,000/s. Idle, they took 36% against 24-26%.

Nothing of the second round ran on 1,000 machines.
