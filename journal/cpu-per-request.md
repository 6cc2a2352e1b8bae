# CPU time per request

## Problem

CPU time limits the interactive payday on one machine to 90,000 transfers/s, against a target of 150,000. At full size and 500,000/s a machine needs 4.2 cores, and the worst
hosts grant 3 to 3.5. Both need about a quarter less. **That was missed:** the changes below that were timed save 0.4% of a client thread, which is within the noise of a run.

## Method

All local runs are on 12 cores of one shared 32-core machine, at a load average of 80 to 140. They use a copy of the workload at 30,000 transfers/s (72,000 requests/s), with 200,000 accounts,
3 million prefilled transfers and no kill, and a build with 16 codegen units. CPU time is from `schedstat`, for 8 s. No run had a violation. The machine has no hardware counters.

Consecutive runs of similar builds differ by 10%. So two builds run as different nodes of one cluster, through a wrapper as `--node-executable`. With six nodes, equal builds then differ by up to 5%, and a
node that was ejected by more. With three they differ by 1 to 2%, besides a bias of 4 to 5% against the middle node with HTTP/2, which a second run with the builds swapped removes.

## No regression since 0.4.0

Request digests, budgets per token and the charging of responses had never been timed on this load. In one run with three nodes of each:

| µs per request | Client threads | Core threads |
|---|---|---|
| `defd1aad`, with the release profile | 47.7, 48.8, 46.3 | 30.6, 31.5, 31.4 |
| `764e4b9e` | 47.0, 40.0, 48.0 | 31.3, 32.1, 31.5 |

## Where the time goes

| | Client | Generator | Core | WAL | Scans | Background |
|---|---|---|---|---|---|---|
| `764e4b9e`, six local nodes, µs per request | 48 | 34 | 33 | 6 | 4 | 2 |
| Of that, in the kernel | 9 | 11 | 6 | 4 | 1 | 1 |
| `8dbe3cc8`, full size at 500,000/s, cores of the median machine | 1.47 | 1.05 | 0.50 | 0.10 | 0.16 | 0.18 |

The core's cost is mostly per round, so its share falls with the rate. The parts of the local run, by call stack and with the kernel's time:

| Client threads | % | Generator | % |
|---|---|---|---|
| hyper, `h2`, TLS and the clients' sockets | 50 | `h2` | 39 |
| Requests to other nodes and to the core, both ends | 16 | Sockets | 30 |
| Transfers, with payroll's batches | 11 | JSON of responses | 11 |
| Statements | 7 | TLS | 5 |
| Routing, the token and shedding | 4 | The plan and the records | 5 |
| Balances and statuses, with their JSON | 4 | | |
| Charging a response | 1 | | |

Lookups of statuses take 7% of the core thread, and applying entries 8%. No function of Bursa's has 1.2% of a client thread. The top symbols are the first touches of memory: mimalloc's free list (7%), `memmove` (6%) and the slabs of `h2`.
So the cost is probably cache misses on state that waits for milliseconds, which counters could confirm.

## What each change gains

| Change | Measured on | Before | After |
|---|---|---|---|
| A response's charge travels in its body's type | % of client threads' samples in charging and in dropping the bytes, two runs | 2.2, 2.3 | 0.6, 0.7 |
| A short page is neither copied to shrink nor charged twice, and an empty filter compares nothing | % in the statement's handler, three runs | 6.7, 6.0, 5.9 | 5.8, 6.4, 5.3 |
| Accounts and statuses are encoded into a buffer that does not grow | Not by itself. Their encoding had 1.6% | | |
| A page is reserved without a task | Not timed | | |
| A merge copies the groups that get no new row | ns per event of `examples/statements 32 625000`, segment by segment, three pairs that each share a core | 738, 731, 730 | 713, 688, 678 |
| A batch keeps only the body of its request | Not timed by itself. The handler's future had 4,728 bytes, with six copies of the request | | |
| The generator scans its streams only after a deadline | Not timed. The scan had 1.3% of an overloaded generator | | |

The first three together saved **0.4%** of the client threads with HTTP/2, in a swapped pair of three-node runs. That is less than their samples predict: a miss that is removed in one function tends to appear in the
next. One run with HTTP/1.1 showed no difference. Indexing after a flood did not change, and two pairs of merges on separate cores disagreed (959 to 797 ns, and 749 to 849).

Batches did not gain. Side by side on three nodes, payday credited 88,700 and 98,400 per CPU-second before and 86,800 and 96,000 after with the binary protocol, and 67,700 and 71,300 against 67,400 and 69,600 with HTTP.
The later build also had three unrelated commits, and the cause of the 2% was not found.

## What failed or was left

| Idea | Result |
|---|---|
| jemalloc with huge pages, and mimalloc 2 | The guess was that the [earlier trial](connection-pacing.md) of jemalloc had lacked huge pages. Four nodes each took 51.6 and 51.8 µs, against 52.0 with mimalloc 3. jemalloc halves the allocator's samples, and its callers gain them |
| One input buffer for all HTTP/2 sessions of a generator thread, and vectors that do not grow | The generator took 0.584 and 0.581 times the client threads' time, against 0.580 and 0.578. Dropped |
| Profile-guided or link-time optimization | **Untried,** and the only lever that reaches the libraries. A profile is tied to one compiler, so it cannot be the default build |
| Statements on the core thread | Not built. At full size a scan thread waits 0.16 to 0.27 ms per wake-up, and a statement's p50 is at most 0.5 ms above a balance's. A page may read the disk, which the core must not wait for |
| A smaller `Response` (256 bytes), by boxing four variants | Not built. It changes the Rust client's types for an estimated 1% |
| Another JSON parser in the generator | Not tried. Statements are 9 to 12% of it |

## What stands in the way

The libraries and the kernel take half of a client thread for the clients' connections alone, and three quarters of the generator. Even handlers that cost nothing would save only about a quarter of a client thread.
What does move the cost is the number of requests per wake-up: at full size and 200,000/s, two client threads took 0.9 cores where six took 1.47.
