# When the client leaves a leader

## Problem

A paused or cut-off leader sends nothing, and neither does a healthy one whose credits wait behind a
congested destination. The client must leave the first within about a second, and must not resend to
the second, since resends add load exactly when there is too much.

## Options

The first two were rejected by argument and not built.

| Option | Assessment |
|---|---|
| A timeout per attempt | Any value is too long for a pause or too short for congestion |
| A ping per connection | An overloaded node fails it, and then all its requests are resent at once. Passing it says nothing about leadership. |
| **Move only when another node answers as leader** | Chosen. One search per shard probes with an empty read while the requests wait. A slow leader costs one probe per 250 ms. |

## Measurements

On a fully busy 32-core machine. With 3 nodes, 64 shards and one closed-loop caller per shard, the
longest call, election included, in three runs each:

| Fault | Longest call |
|---|---|
| `SIGKILL` | 40, 42, 169 ms |
| `SIGSTOP` | 1,031, 945, 958 ms |

In virtual time against a mock, 1,000 open requests and a 100 ms election cost 1,000 resends and fewer
than 50 probes.

The client alone, on one thread, against a loopback server that answers at once:

| Load | Transfers/s | Client CPU per transfer |
|---|---|---|
| 6 nodes, batches of 1,000 | 6.1 to 9.9 million | 0.09 to 0.11 µs |
| 6 nodes, single transfers, 2,048 callers | 70,000 to 145,000 | 7 to 13 µs |
| 1,000 nodes, 1,024 shards, batches of 30 | 0.7 to 1.0 million | 1.0 to 1.2 µs |

The profile of single calls is flat, spread over allocation, channels and first touches of each
call's state. Against 3 real nodes, one client made 65,000 to 96,000 single calls/s with no thread
saturated. Merging concurrent calls into one request was not built: at 150,000 calls/s over 6 gateways
and 64 shards, a gateway sees one call per shard every 2.6 ms, so merging would have to add delay.

## Bugs

- **One lost probe could stall a search for good.** A search kept one probe outstanding per node, with no
  timeout, and lived as long as requests kept arriving. It was found through a flaw in the mock, which
  dropped a request and then answered later ones on the same connection. TCP cannot do that, and the
  mock was corrected, but a node that loses a request can. Probes now time out after 3 s.

## The HTTP clients

Python lost 10 s on a node that was cut off, since that node retries for so long, and 12 s on a paused one. Python and TypeScript now follow the rule above with
`/readyz`. Once a request has been open for 0.5 s, beyond any `wait_ms`, the client ranks its node as silent, unready or ready, and moves only to a node of a higher rank. So a shard that is down
everywhere, or a slow one, causes no resend.

That needs a second request while the first is open, which blocking I/O cannot do. There was also to be an asynchronous client, without a second copy of the rules.

| Option | Assessment |
|---|---|
| Generate the blocking client from the asynchronous one | Two copies in the tree, and the probe and the batching need threads in one of them |
| Generators that yield requests | One copy, but every method needs two typed wrappers |
| Run each whole call on a background event loop | It would consume the caller's iterables there, and a database cursor belongs to its thread |
| **Run the coroutine on the caller's thread, and only its I/O on a background loop** | Chosen. A call is one coroutine and one line |

Single transfers are merged. A fixed number of open requests would let one dead shard block every call, and a fixed delay slows a lone caller. So a batch waits 2 ms per open request:
a latency of 10 s gives 100 open requests. A refused batch is halved until the refusal is one call's own.

One process, 10,000 single transfers/s for 10 s against three nodes with TLS, three runs each, at a load average of 54 on 32 cores (`python/benchmark_singles.py`, `typescript/scripts/benchmark.ts`):

| Client | p50, ms | p99, ms | CPU per transfer |
|---|---|---|---|
| Python | 33, 43, 41 | 176, 134, 189 | 64 to 71 µs |
| TypeScript | 25, 30, 25 | 48, 65, 48 | 37 to 39 µs |

Merging had a cost that these runs did not show: a node answers a batch as a whole, so one transfer of a stopped shard held its batch for 10 s.

| Option | Assessment |
|---|---|
| A request per shard | 64 requests per batch undo the merging, and `wait=credited` also depends on the payee's shard |
| Resend the rows of a slow batch in halves | It adds load when a node is slow, and turns `retry_later` into `unknown` |
| Answer early with `unknown` for the rest | The same resends |
| **The node streams the results that it has** | Chosen. Only after 250 ms and a first result, so a fast batch costs the same and a refusal keeps its status. An older node ignores the header |

Merged requests also left the limit of 100 open requests, which the resends for a stopped shard would fill. With 1,000 calls/s for 20 s, a tenth of them for a stopped shard, in one run
each at a load average of 200, the other calls took:

| Node | Python p50, p99 | TypeScript p50, p99 |
|---|---|---|
| Answers a batch as a whole | 10.1 s, 10.2 s | 10.1 s, 10.2 s |
| Streams | 0.35 s, 0.53 s | 0.34 s, 0.51 s |

A refused batch was halved only on its first attempt. After a lost response, one bad row made every call of the batch `unknown`. The halves now keep each row's history.

A Python transfer through a paused node took 1.3 s in each of four tries.

Bursts of reads were the worst case. Each client opened a connection per read, and the pool of httpx compares every request with every connection. Both clients then
got 100 open requests per node (now [divided by shard](client-failover-behind-a-balancer.md#slots)), besides long polls and probes. A probe that times out no longer counts if the node has answered meanwhile, since a busy client times out too.

| Concurrent reads over TLS | Python before | Python | TypeScript before | TypeScript |
|---|---|---|---|---|
| 1,000 | 6 to 11 s | 1.2 s | 3.1 to 3.4 s | 0.2 to 0.3 s |
| 5,000 | 4,663 failed | 7.6 s | 3,968 failed | 1.0 s |

`JSON.parse` rounds the ids of system accounts, and an exact parser is slower. TypeScript uses the exact one only for a text with 16 digits in a row, and then converts the fields
that a table from the OpenAPI document names.

## Details as of `6731f75a`

### Rust client: resends

- A transfer with an unknown outcome is resent under its id until the timeout, and is then `Unknown`.
  After a resend, `replayed` can be true although you sent the transfer once.
- `Unknown` with `Overloaded` means that every attempt of this call was shed, so the call
  has saved nothing and never will. After any other attempt the reason is `Timeout` or `NoLeader`.
- Other calls then fail with `ClientError::Timeout`. If the shard was refusing them, as one that a recovery has closed does, its
  `refusal` and its message have the shard's explanation.
- `RetryLater` is never resent for you, since waiting or raising `max_fee` is your decision.
- If a resend gets `RetryLater` while an earlier attempt of the same call went unanswered, the result
  is `Unknown`, because that attempt could still land. Apply the same rule across your own calls, or
  settle the id with `cancel`, which takes the payer.
- For the last 65,536 transfers and holds that a call with a list has returned as `Unknown` or `RetryLater`, `cancel` takes one commit, as `cancel_as_payer` always does.
  For any other id it searches every shard and the whole statement, and fails with `NotPayer` for the payee. A `mint` token gets `IssuerIsPayee`
  for a burn. After `PayeeCheckIncomplete`, a retry continues that search.
- `Saved` never goes back to `Unknown`. With `Wait::Credited`, it is the result if the credit outlasts
  the timeout.
- `ClientError::Request` (a refused token, say) means that the call has changed nothing and never will. If the refusal follows an
  attempt that may have taken effect, on any shard, transfers keep their known results and the others are `Unknown`. Other writes
  then fail with `ClientError::OutcomeUnknown`. A `WriteLog`, passed to `with_write_log`, applies that rule across calls.
- Every write has an id or a precondition. `update_map` names the map's version, and advances it even if
  nothing else changes. It commits its change at most once, and fails with `OutcomeUnknown` if a later update may have undone it.
  `set_frozen` and the calls that close an account first read its `freeze_version`; their `_at_version`
  forms take it from you. A recovery names the end of the replica's log, and backups and retained histories have ids.

### Failover

| Event | What the client does |
|---|---|
| `NotLeader` with a hint | Resends to that node at once |
| A connection closes | Its requests wait while one search per shard probes the replicas with an empty read, every 5 ms at first. Each is resent once, to the node that answers as leader. |
| A request is open for 250 ms | Probes the leader, and 150 ms later the other replicas. The request moves only if another node answers as leader, so a slow credit causes no resend. |
| No replica leads for 500 ms | Fetches the cluster map from a random node, in case the shard has moved |
| A node refuses a read as overloaded | Backs off with jitter, from 4 to 250 ms |
| A connection owes a response for 10 s, or is idle for 60 s | Closes it |

Nodes are reached at the addresses in the cluster map. If `endpoints` has one URL per node, a URL that
differs from the map takes precedence, which suits port forwarding. `Client::with_connector` accepts any
other transport.

### Python client: resends

A `Transfer` gets its id when it is constructed, so sending the same object again never pays twice. To be safe across a
crash of your own process, store the id before you send, and pass it back as `Transfer(..., id=stored_id)`.

The client uses one node until a request fails or a result is `unknown`, and then the next. It resends after a connection error, a 5xx or an
`unknown` result, until `timeout` seconds have passed. If a result has `retry_after_ms`, it waits at least that long.
Once a request has been open for 0.5 s, the client also checks `/readyz`, and leaves a silent or unready node for a better one.

An attempt ends after 12 s without a response. A feed page of slow shards can take up to 30 s, so a feed request's last attempt, and any that starts after 24 s,
gets `timeout` seconds, at most 32. It may overrun the request's `timeout` by up to `wait_seconds`, which is infinite in `follow_feed`. With the default `timeout`,
`follow_feed` therefore raises after 54 s if every node is silent. On slow shards, a request without a wait, such as the first with `cursor="latest"`, needs `timeout=60`.
`run_audit` first checks that the node responds, and then waits for the rest of `timeout`, at most 62 s.

| `result.status` | Meaning | What to do |
|---|---|---|
| `saved`, `credited` | Paid exactly once; `result.is_paid` is true | Nothing |
| `rejected` | Never paid under this id; see `result.reason` | Fix the cause and use a new id |
| `retry_later` | No attempt of this call saved anything | Send the same id after `retry_after_ms`, with a `max_fee` of at least `current_fee` |
| `unknown` with the reason `overloaded` | Every attempt of this call was shed, and saved nothing | Send the same id after `retry_after_ms` |
| Any other `unknown` | The timeout passed, and the transfer may still land | Send it again, or call `cancel_transfer` |

Once an attempt's response is lost, a later `retry_later` does not prove that nothing will be saved. The client then keeps
resending, and reports `unknown` if it gets no final outcome.

| Exception | Meaning |
|---|---|
| `ApiError` | A node refused the request. It has `status`, `detail` and `field`. The call has changed nothing. |
| `UnavailableError` | No answer within `timeout`, or a refusal after an attempt or a batch that may have taken effect. Methods that move money return `unknown` instead, except `cancel_transfer`. |

Both derive from `BursaError`. `create_token` and `revoke_token` are not resent once they may have reached a node.
They, `freeze_account`, `unfreeze_account` and `close_account` first read a version, so that a delayed copy changes nothing.
