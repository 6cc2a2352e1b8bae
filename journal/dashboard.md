# What the dashboard measures

## Problem

The page was green or wrong in the situations that it exists for. Each fault came from showing a value that was at hand
in place of the one that the reader assumes.

| Shown | Observed | Cause | Now |
|---|---|---|---|
| Congested if the base fee is above 0 | "ok" with 83% refused | The base fee stays 0 when nobody bids | The sources report which destinations they treat as congested |
| The base fee | 0.19 while senders paid 8.98 | Winners pay the highest losing bid of their source | The highest such price over the sources |
| The backlog at the poll | 0 in five readings | It drains just after a seal, and a poll every 1,000 ms meets a 500 ms block at one phase | The peak over the sealed blocks of the last 5 s |
| The count of the most advanced replica | 630,870 transfers/s without load | A restarted replica replays its log | Only the counts of leaders that serve |
| Credit latency | 5 ms against a save p99 of 940 ms | With `wait=saved` it covers only local transfers | The slower of the two stages |
| One state per shard | "degraded" hid "congested" | The first match won | Every condition that holds |

## Options not taken

- **A quote per shard.** A quote is a linearizable read from one source, and each source has its own price: 4,032 reads
  per poll at 64 shards. The leaders' status already reaches the poll, and lists only congested destinations.
- **The peak since the last poll, exactly.** The node would need state per poller, or the request a height per shard. A
  fixed window that is longer than the poll interval needs neither, and shows a peak for at most 5 s too long.
- **Not refreshing selected text.** It would leave an old value on a live page. The page patches its nodes and restores
  the selection instead.
- **Passing the token in the links to other nodes.** Behind a tunnel, another program may own such an address.

## The fee at the poll was a wrong guess

The first version reported each source's price at the moment of the poll, on the assumption that congestion is steady
during a flood. The test's flood comes from senders that wait for their replies, and in its second run a poll found the
shard not congested. The probable cause is a gap between two waves, since congestion ends one block after demand stops.
Sources now keep the prices of the last 5 s, like the backlog.

## Found in the screenshots

With the peak backlog at 1,367, "In flight" still read 316, while the load generator counted 3,600 to 4,400: it has the
same fixed phase. The poll interval is now random from 800 to 1,300 ms. At 320 px the page passed the test of its own
width while a figure overflowed its panel, so the test now checks each panel too.

## Search during an outage, and hidden tabs

A number may be an id or an external id, on two different shards. The search waited for both, so one dead shard failed
12 of 18 searches for accounts on live ones, after 10 s. Each reading now renders by itself. A new search aborts the last one's
requests, because a browser has six connections per host and the status poll needs one.

No index leads from a payee to a transfer, so the page searches the payee's newest 20,000 lines, and says how far it looked.

A hidden tab stopped polling, and its title then reported the stale data as an alarm. Freezing the title would hide real alarms,
so it polls every 10 s instead. Staleness is now the age of an unanswered poll, which no throttled timer can inflate.

At 390 px the statement scrolled sideways, and `1,000.00` read `1,00`. The earlier test checked that the page did not overflow,
which a scrolling table satisfies. The new one checks every cell against its panel, and also found the shard table's fee at 320 px.

## Who causes the load

The shard table ranked by credits, so the payroll shards were not even in it, and nothing named an account. Admission's count-min sketch knows no ids, and only queued payers.

| Option | Assessment |
|---|---|
| A heavy-hitter sketch in the apply loop, reported in the status | Costs every transfer on every replica, and shows account ids to `metrics` tokens. Not built |
| Read a shard's newest 4,096 events | At a million per second that is 4 ms of traffic, often one client's batch. Not built |
| **Read up to 32 random windows of 128 events from the last 3 s, while someone asks** | Chosen. No change to the hot path or to a format |

With `payday.toml` on a million accounts, three nodes in the dev profile and a load average of 55, Chromium showed the four hot accounts 1.5 s after it opened the page, at 53 to 56% of their shards.
`top` at four samples per second added -0.07, 0.06, 0.14, 0.07, 0.15 and 0.32 cores to the nodes' 1.3, status polls included. That is about 28 ms per sample, so the first interval of 2 s
cost 1%, and the present one of 4 s is estimated at 0.5%.

The "-0" in the tiles was Rust's `sum` of no floats.

## Details as of `6731f75a`

### Dashboard

![The dashboard under payday load](../docs/images/dashboard.png)

Payday, with the receipt quota lowered to 14,000, so that the two merchant shards are congested.

Open any node's URL and enter a token. With TLS, the browser must trust the cluster's CA. The page is embedded in the
binary and loads nothing from other hosts.

The token, the searches and their results stay in the page's memory, and never reach the browser's history, cache or
storage. The page discards them when you sign out, reload or leave it, when the node refuses the token, and when another
cluster answers at its address. A silent node cannot report a revocation, so 10 s without an answer discard the searches and their results. It accepts no token in a link, because a browser records a link before the page runs.

### Conditions

The badge names every condition that holds, and the list below it names the nodes and shards. Green means healthy now.

| Badge | Meaning |
|---|---|
| All shards serving | None of the conditions below |
| Payments are stopped | All or the stated number of shards save no transfer: they have no leader, run on copied files, have diverged, are rewound or reconciling, their leader is stalled, or their leader or a majority lacks disk space |
| Audit mismatch | The money does not sum to the supply |
| Replica mismatch | A replica stopped or diverged |
| Pair halted | Two shards exchange no receipts until the rewound one has reconciled |
| Node K: down, not ready, disk full, disk stalled | The node's health |
| Damaged files | A shard has a history file or an archived object that is not repaired yet |
| Id index incomplete | A replica needs the archive or a repair to check random ids, and leads only if no other can |
| Receipts overdue | A shard's receipt is unacknowledged after twice the delay bound |
| Overloaded | A shard's leader answered transfers with `overloaded` within the last 5 s |
| Congested | More was sent to a shard than its quota within the last 5 s, whether or not senders bid a fee |
| Archive unavailable | A node cannot use the archive, and keeps its history on local disk |
| Refusing transfers | Attempts got `retry_later` since the last poll, and no shard is congested now |
| Leader starting | A new leader does not answer requests yet |
| Degraded | A shard may not survive the loss of another node, as in `bursa status` |
| Retained histories | A node keeps a history that lost to a recovery, until you delete it |
| No redundancy, No zone redundancy | The cluster has fewer than three nodes; the failure of the named zones would stop shards |
| Payments are stopped here | The node has reached no shard for 10 s, and so reports only to `metrics` and `admin` tokens |
| This node was removed | The node is no longer a member, and so knows nothing about the cluster |
| This node does not answer, No update from this node | A poll failed, or has had no answer for 3.7 s. The page turns grey, shows the age of its data and links to the other nodes that were up. |

### Panels

| Panel | Shows |
|---|---|
| Throughput | Transfers debited and credited, and attempts refused or shed, per second, for up to 3 minutes since the page opened. Only serving leaders count, so a replay after a restart does not. |
| Latency | From arrival at the source shard's leader to the reply that callers wait for: `saved` or `credited`, whichever has the higher p99 |
| In flight, Receipts in flight | Unacknowledged receipts in all, and by source (row) and destination (column) on a logarithmic scale. A bright column is a hot or dead destination. Above 64 shards, a cell sums several. |
| By shard | Debits and credits per second, and the peaks over the last 5 s of the queueing delay, of the backlog and of the fee that gets through: the highest of the sources' auction prices, which may be far above the base fee. Where shards share a bar, it shows the highest. |
| Shards | The six most urgent or busiest, or all. Each has the share of its receipt quota in use, and its heaviest payers and payees with their share of its debits or credits. An account with 5% of the cluster's transfers is highlighted. |
| Nodes | The nine most urgent, or all, with the share of their cores in use |
| Audit | The latest audit, repeated every 10 s while someone is watching. It is "Unknown" while a shard cannot take part, from a recovery until the next audit, or after 25 s. |

Each chart states its latest or highest value. Tab and the arrow keys show the others.

The heaviest accounts come from `GET /v1/hot-accounts`, which needs a `read` token. It samples up to 4,096 of the last 3 s of events in each of the 64 busiest shards,
so its shares are estimates, and shed or refused attempts do not count. `bursa top` takes the same sample.

### Search

| Enter | Shows |
|---|---|
| `41`, `alice`, `@alice`, `issuer`, `fees:3`, `recovery` | The balance, the open holds and, but for `recovery`, the statement, newest first. A number that is both an id and an external id shows both accounts. |
| Any of these and a transfer id | The trace of the transfer that the account paid, or received within its newest 20,000 lines, or the account's hold, with the captured and the released amount. A cancelled id is shown as the account's outcome as payer only. |

External ids match exactly, white space included, and one space separates the account from a transfer id. The balance
is that of the statement's newest line, or the account's own while the statement cannot be read.

Each match appears as soon as its own shard answers, so other shards may be down. The browser's Back returns to the previous result.

### Polling

The data is `GET /v1/status`. A node polls the cluster only on request and shares one poll among all
its viewers, for 0.75 s plus 3 ms per node. A hidden tab polls every 10 s, and shows problems in its title. A node that is silent for 2 s is shown as down. Above 32 nodes the poll
goes through delegates, and that takes 3 s.
