# Timing the other interfaces against 0.1.0

Three nodes and 64 shards on tmpfs, on a 32-core machine with a load average of 35 to 80. Each cell lists the median of
each run in ms, and the versions alternated. Differences under a factor of 2 are within the noise.

| Command or request | ccec84b | Now |
|---|---|---|
| `transfer` | 49, 20, 44, 19 | 39, 29, 16, 49 |
| `balance` | 33, 17, 44, 15 | 30, 28, 19, 25 |
| `account create`, one | 56, 22, 29, 14 | 27, 21, 21, 18 |
| `account create`, 1,000,000 | 2,906, 1,693, 1,946, 1,578 | 2,573, 1,658, 2,532, 1,511 |
| `payroll run`, 10 rows | 48, 38, 73, 31 | **259, 160, 176, 138** |
| `payroll run`, 1,000,000 rows | 3,778, 3,298, 3,497, 2,658 | 5,349, 3,096, 4,521, 3,545 |
| The same file again | 3,511, 4,358, 3,304, 2,489 | 1,723, 2,083, 3,056, 1,785 |
| `statement`, 100 lines | 30, 25, 17, 16 | 21, 27, 54, 15 |
| `statement --csv`, 2,000,000 lines | 2,706, 2,464, 3,003, 2,463 | 2,403, 2,314, 2,786, 1,796 |
| HTTP, 16,384 events | 19, 16, 25, 20 | 22, 16, 22, 12 |
| HTTP, `statement.csv` of 2,000,000 lines | 1,731, 1,545, 2,426, 1,498 | 2,055, 1,586, 2,114, 1,527 |

The Rust client's `time_calls` example, one run each. The load average rose from 45 to 81 for the old version's, so the
ratios overstate the gain.

| Call | ccec84b | Now |
|---|---|---|
| One transfer | 6.6 | 3.4 |
| 1,000,000 transfers in one call | 1,200 | 317 |
| 1,000,000 calls of one transfer | 18,000 | 9,000 |
| Read 1,000,000 accounts | 295 | 169 |
| Create 1,000,000 accounts | 2,400 | 784 |

The Python client was not timed, only the HTTP routes under it.

## The small payroll

It is the one clear regression. Its guards against paying twice make about a dozen round trips in sequence.

**Wrong guess:** that the binary search of the payer's statement was most of it. The search now reads 16 positions per
step, and two guards run side by side, which is the fourth run above. Run at the same time on three clusters, the command
took 155 ms before, 141 ms after, and 84 ms in 0.1.0. The change stayed, since on a shard of a billion events it makes 8
steps instead of 30. A trace puts the longest remaining gap where the thread pool for hashing rows starts, though tracing
inflates that.

## Rejected

Fetching a statement's next page while the CLI writes the current one. The request's timeout would run while a pager
blocks the output.
