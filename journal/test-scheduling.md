# Scheduling the tests

## Problem

`.ci/run` took 795 s to reach the eleventh of 60 test binaries on 32 idle cores. `cargo test` runs binaries
in turn, although real-node tests mostly wait, and it stops at the first binary that fails.

## Options

| Option | Result |
|---|---|
| Merge the 27 real-node binaries into one | Not built. It saves link time, but libtest cannot give a heavy test more of the machine, and every edit would rebuild all of them. |
| cargo-nextest, with `threads-required` by kind of test | Chosen. 1,021 tests in 215 s, and every failure is reported. |
| Build everything, then test | 14 min 54 s. The release build alone took 448 s, mostly on a few cores, since it has one codegen unit. |
| Build the release and lint at `nice 19`, beside the tests | Chosen. 10 min 50 s. |

Both totals are single runs from an empty target directory, on 32 cores that other builds shared at a lower priority.

- The README's `cargo run` unified features over the workspace and its `cargo install` did not, so the release was built
  twice. With `-p bursa`, the README's demo and installation take 31 s together.
- Jobs used to start with `setsid`. Linux schedules sessions as groups, so `nice` did nothing across jobs.

## Flaky tests

| Symptom | Cause |
|---|---|
| A damaged snapshot was never counted as repaired (4 of 112 runs) | The test's 1 MiB WAL limit let a routine snapshot replace it before the scrub. The first guess, a scrub result that arrives after its repair, was a real race too, but not this one. |
| `Address already in use` after a restart | The promise check probed its ports and did not reserve them. The Python tests and MinIO had the same gap. |
| A ready node had not installed its snapshots | A product bug: within one term, the first heartbeat made a restarted follower ready. |
| Receipts were never credited by a lone survivor (11 of 52 runs under load) | The test killed the majority before the survivor had heard of the commit, which P4 excludes. |
| `cannot reach the cluster` right after a restart | `start_node` returned before the node listened. It now waits, for every test. |
| `add-node` without `--port` in two tests (read, not seen) | The default ports follow the reserved ones, so another test could hold them. |
| `catch_up_slows_to_its_floor...` measured 7.5 times the floor, not 8, after an unrelated change of the snapshot's size | It started its clock while delayed writes were still in flight, so the result depended on their phase. It now starts when a read has been answered; the limits are the same. |
| A credit had another sequence than its debit | The recovered log ended with an uncommitted debit. The manual allows other sequences after a recovery, and the check did not. |

At a load average of 150 on 32 cores, the promise check's flood can be too slow to congest its shard, which fails
its coverage, and the 1,024-shard dashboard test can time out. So the Python tests run after the Rust tests, while
the release build finishes.

## Two races in the setup of tests

Both causes are inferred from the code and the logs. Neither change touches an assertion, a timeout or a workload.

| Test | Cause | Failures before | After |
|---|---|---|---|
| A recovery needs a key | A node was killed once it had a new token in memory, before it had stored the map | 1 of 144 | 0 of 288 |
| A dead destination delays only its own rows | A leadership returned to a node that had started late, and left the waiting rows `unknown` | 1 of 72 | 0 of 144 |

My first guess for the second was the planner, which moved leaders of an idle cluster 3 s after a kill. That was stopped at the same time, so the
counts do not tell the two apart. At these rates they are weak evidence too.
