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
