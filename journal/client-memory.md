# Client memory by token and by shard

**Problem.** A node charged memory to connections. So one token could hold a whole class ([EX10](bugs/EX10-one-token-holds-all-page-memory.md)), and so could the requests to
one dead shard ([EX14](bugs/EX14-dead-shard-holds-request-memory.md)). With 4 of 64 shards down, 48% of the transfers and 27% of the statements of the healthy shards succeeded.

**Decision.** `bursa-budget` has one rule for every class, protocol and route. No share is fixed, and a holder must leave more free the more it holds:

| Holder | Must leave free | Alone it gets, of 192 MiB |
|---|---|---|
| A connection | 64 times its bytes, up to an eighth of the class | What its token gets |
| A token | Half of its bytes | 112 MiB in large requests, 128 MiB in small ones |
| The requests that wait for a stalled shard | Their bytes, 64 times their bytes up to a quarter of the class, and 1.5 times their token's | 41 MiB |

The first two add up, because many clusters use one token for everything, and its light connections must still find room. HTTP and the binary protocol have one budget each, since an HTTP request waits for binary ones.

A shard is charged in one place, `Attempts::may_wait`, which every request of a gateway passes. A request is charged once it has waited 250 ms, and its shard has no leader or answers no probe. Transfers are also
charged after 2 s, which covers a congested or dead destination. Without room, the request ends as at its deadline: a read gets 503, and a row `unknown`. No answer's correctness depends on these times.

The queues follow the same order, first by token and then by connection: admission, the core's reads and writes, the history threads, and a gateway's queue for each shard.

**Options that were rejected.** Only the chosen design was built, so these figures are calculated.

| Option | Why not |
|---|---|
| Return the memory of a batch's settled rows | Each row keeps its id and result, about 48 bytes, for 10 s. That fails again at 250,000 transfers/s. |
| A fixed share per shard | With 64 shards it holds two or three default statement pages, too few for a hot merchant. |
| Charge every request to its shard at once | It adds work to every single transfer, and limits a busy healthy shard. |
| Charge any request after 2 s | A statement from a slow archive would fail instead of queueing. |
| Fail at once without a leader | A search for the leader runs only while a request waits, so none would be found during a shortage. |
| Keep a cancelled read charged at the gateway | It needs no new request, but the leader would still scan for nobody. |
| Let an HTTP/2 upload wait for memory | hyper cannot withhold one stream's window, and windows for 256 streams would take 32 MiB per connection. |

**Wrong guesses.** The flood test first passed on the old binary, because its unread connections were evicted as stalled. With readers that are just fast enough, its HTTP/1.1 part fails there, and the other two still pass. The leader's queues were not the only ones that
ignored tokens: a gateway's queue knew only payers, so a token with many payers took all of it.

**Cost.** One token's share of a class is 112 MiB instead of 144. Machines above 4.5 GiB give admitted transfers 1/24 of their memory instead of 1/32, which keeps that share. Open HTTP/2 streams are a new class.
During a failover under heavy load, the requests beyond the shard's share end after 250 ms, and their clients resend them.

The node's CPU time per request was the same within the noise. Two development builds ran side by side on a busy machine, nine times 60,000 requests on four HTTP/2 connections:

| µs per request: median (range) | Before | After |
|---|---|---|
| Balance read | 21.9 (18.6 to 22.8) | 20.6 (18.8 to 22.9) |
| Single transfer | 56.6 (50.0 to 63.2) | 56.4 (52.1 to 66.0) |

**Limits.** The budgets count live bytes, and the allocator keeps what each thread has freed. One flood of 48 full batches took a node with the default threads of 32 cores from 79 to about 800 MiB, before and after.
With the threads of one core, the floods of all routes in turn peaked at 1.3 GiB. Small reads of several tokens that share a batch count as the gateway's own at the replica. Three or four tokens that each fill their share
leave only room for small requests.
