# Overload in the client

## Problem

A 5 s surge left payroll late for the remaining 40 s. The Rust client was one of the causes. It copied each batch before it had
a window, queued batches for up to 5 s, and then sent them with no deadline. Its window was 524,288 transfers whatever the shard's
speed, and one shard's requests filled the connection of all. With one shard offered 3 million/s, which serves about 1.2 million/s,
0.4 to 6% of that shard's transfers were on time, light payers included, and 6 to 33 million of 45 ended `unknown`.

All runs on real nodes below are from one 32-core machine with a load average of 80 to 250. The nodes were pinned to three cores and
the generator to four, but other work used those cores too, so the nodes got from under one core to two. They show behavior, not capacity.

## Design

`bursa-client-core` has no I/O, so the simulator runs it too.

| Part | Rule | Why |
|---|---|---|
| Admission | A payer may hold twice the free room | Max-min fair with no rate estimate and no queue per payer. A caller can test a payer before it creates the transfer |
| Window | By Little's law, what is answered within 400 ms of queueing | A node cannot see the network's queue |
| Limit | 1.5 million; 3 windows once the window is full; 1.75 under a lasting overload | A long queue absorbs a stall, and otherwise only adds latency |
| Resends | One per ten new transfers while room is short | New work goes first |
| Connection | Shards take turns; a request's timeout is computed when it is written | A hot shard must not delay the others |
| `Call` | One stage per transfer over all attempts | `overloaded` is reported only if every attempt was shed. `NotLeader` does not count as shed, since the attempt may be in the log |

A queue per payer with deficit round robin was rejected without building. It would mix calls in one request, which needs a task per
shard and cannot mix tokens, and a shed transfer would have to be created and queued first.

## Options, measured

In the simulator, a shard serves 45,000/s, gets 30,000/s, and for 4 s gets 150,000/s (`tests/simulator/overload.rs`). These figures are from
before the last change below. Goodput is the worst half second from 1 s into the surge.

| Limit | Shedding | After the surge, on time | Light payers on time | Surge p50, p99 ms | Goodput |
|---|---|---|---|---|---|
| CPU | None | 0% | 24% | 1,761, 3,473 | 46,000/s, then 0 to the end |
| CPU | Node | 100% | 100% | 655, 1,204 | 24,000/s |
| CPU | Both, oldest first (chosen) | 100% | 100% | 424, 1,040 | 44,600/s |
| CPU | Both, newest first | 100% | 99.1% | 387, 1,286 | 44,500/s |
| Links | None, or node | 0% | 23% | 1,819, 3,473 | 42,000/s, then 0 to the end |
| Links | Both, oldest first | 100% | 100% | 700, 983 | 39,000/s |
| Links | Both, newest first | 100% | 100% | 713, 1,262 | 40,000/s |

Shedding only at the node halves goodput there, since decoding what is shed takes the CPU. It does nothing when the link is the limit.

On real nodes, with the 3 million/s above, in alternating runs of 15 s. Goodput counts what was credited up to 10 s after the load, which
favors af38788: it works off its backlog then.

| Build | Goodput, million/s | Light payers on time | Their p99, s | `unknown`, million |
|---|---|---|---|---|
| af38788 | 1.62, 2.62, 0.80 | 6%, 4%, 0.4% | 19, 16, 22 | 21, 6, 33 |
| Node only | 1.25, 1.14, 0.82 | 74%, 67%, 17% | 2.9, 3.5, 3.9 | 0, and 14 unsent in the last |
| Payer factor 8, oldest first | 1.30, 1.03, 0.55 | 95%, 94%, 72% | 1.6, 1.5, 1.5 | 0 |
| Payer factor 8, newest first | 1.18, 1.23, 0.94 | 99.5%, 96%, 92% | 1.3, 1.2, 1.9 | 0 |
| Payer factor 2, oldest first (chosen) | 1.35, 0.50, 0.35 | 100%, 94%, 66% | 1.2, 2.1, 3.2 | 0 |
| Payer factor 2, newest first | 1.11, 0.80, 0.73 | 100%, 86%, 86% | 1.4, 3.0, 2.9 | 0 |

The last two runs of the last two rows had a load average of 160 to 250, and the nodes got less than one core. The real runs do not
separate the two orders: the result follows the CPU that the nodes got. The queue is under half a window long, so its order matters little.
Oldest first has the lower p99 in the simulator, and `--newest-first` keeps the other.

## Wrong guesses

- **A window that starts at its maximum and shrinks by a quarter.** With all 64 shards short of CPU, the client held 11 million transfers,
  and the window needed more round trips of 5 s than the run had. It now starts at 65,536, and one answer corrects it. The peak fell to
  6 million, most of it saved and waiting for credits. That run was still far from on time: three nodes on two shared cores had 28 elections.
- **A limit of one million until the queue expires.** Expiry drops whole batches, so 6% of light payers were lost at the start of a surge.
  Limiting the queue as soon as the window is full made that 0.
- **A ninth of the room is enough for light payers.** It was in the simulator, whose entries are 10 ms apart. A saturated shard frees room
  every 200 to 400 ms, the heavy payer takes its share at once, and the others ran out before the next entry. The gain of a third is within
  the noise above; a unit test shows the room.
- **Resetting the base latency whenever the window is at its minimum.** One slow round trip passes through the minimum between two answers,
  and the queueing delay became the base. What counts is the window when the request was sent.

## HTTP clients that time out and resend at once

Three nodes on one core took 144,000/s, and 1.5 million/s for 5 s, from up to 4,096 connections with a timeout of 1 s. One run each.

| Gateway | Credited per second, from 7 s to 30 s |
|---|---|
| `ClientCore` behind the parser | 0 to 4,000 |
| With `BatchGate` | 94,000 to 289,000 |

Shedding after parsing was not enough: resends of 3 million/s took all the CPU, and every answer came too late. The gate limits a token's open
batches once it abandons some, and leaves the others unread, newest first. It does nothing while no client disconnects. A fixed or latency-based
limit was rejected, since batches that wait for a dead destination would hold it.

**This does not recover within 5 s.** A transfer that timed out is in doubt, so its client resends it until it is served, and 7 million of them
take longer than the run. Later transfers were 0% on time. With only 296 connections, the same surge was over after 3 s without the gate.

### On six machines

`surge.toml` at 2.1 million/s, one run each. The figures are the transfers from 5 s after the surge that were ever credited.

| Build | Credited | Cause of the limit |
|---|---|---|
| `BatchGate` | 0.03% | Both client threads did only TLS handshakes, each of which ended after its client had left |
| Four client threads | 7% | P-384 was about half of all samples |
| Two threads, and `HandshakeQueue` | 29% | The same |
| Also P-256 certificates | 76% | P-384 was still 18% of a node's samples, and a third of a generator's |
| Also X25519 first | 34%, with 3 cores of steal on one node | The generator's HTTP connections still used P-384. The node selected it whatever the client preferred, which is [fixed](bugs/K2-handshakes-sustain-overload.md) |

None recovers. The generators then send 90 to 200 MB/s each, mostly bodies that are abandoned.

## Costs elsewhere

At 450,000/s over 64 shards, which is about 14 transfers per call, the generator used 4.5, 6.0 and 5.7 CPU-seconds where af38788 used 3.8, 4.1
and 4.1. It was not profiled. In the first of these runs, the generator stalled for 0.5 s and about 3% of transfers were not credited, which af38788
would have credited late.

The client holds about 0.7 s of a saturated shard's work, which is several times what it holds below saturation.

`http_connector.rs` stays. Its HTTP part is 30 lines over `httparse`; the rest checks certificates and picks endpoints, which no library does.

### Why a refusal cannot end this surge

This is arithmetic, not a measurement. A transfer is about 130 bytes of JSON, and its result about 110, whether it is credited or shed. Replication adds 90. So where links
are the limit, refusing a transfer costs about three quarters of serving it. A 5 s surge to 2.6 times two thirds of the capacity leaves 3.7 s of work, and
the spare third takes 11 s to serve it. Refusing each transfer four times, as these clients ask for, would take longer still.

### A smaller window does not end the starvation on slow links

In `known_issue_a_lasting_overload_of_the_links_starves_a_payroll_shard`, a link carries 4,600 transfers/s, so the smallest window is 3.6 s of it and the first one 14 s.
Windows of a 64th of those sizes raised the share that is answered within 2 s from 50% to 97%. But all shards still stalled after about 6 s, and the payroll shard's mean
stayed at 504 transfers per block, against 146 before and 1,260 that the test expects. That stall was not explained, and the change was not kept.

## Details as of `6731f75a`

### Overload

When a shard gets more than it can take, transfers are shed, by the client or by the node. A call
resends them after `retry_after_ms` until its timeout, so a program that submits and waits only
becomes slower. A service with its own callers should pass the overload on instead:

```rust
let client = client.with_overload_timeout(Duration::ZERO);
let TransferOutcomes { results, retry_after_ms } = client.submit_transfers(transfers, Wait::Saved).await?;
```

Each shard has its own limits, which all clones of a client share:

| Limit | Rule |
|---|---|
| Window | The transfers that are sent and not yet in a log entry: what the shard answers within 400 ms of queueing, from 16,384 to 524,288. It starts at 65,536, and also shrinks when the node sheds |
| Queue | Batches wait for the window in order, for at most 1 s. A batch is copied only when it is sent |
| Transfers held | At most 1,572,864 in the window and the queue. This falls to 3 windows once the window is full, and to 1.75 under a lasting overload |
| Payers | A payer may hold twice the room that is free, so the heaviest are shed first and a light one gets through |
| Resends | While over half of the room is taken, one resend per 10 new transfers. A resend after a change of leader keeps its room |
| Calls that wait | While the open calls have over 2,097,152 transfers, a new call reports its shed transfers at once |

A batch of 1,024 transfers or more uses one of four further connections to the node, chosen by its shard.
Shards take turns on a connection, 32 KiB or one request at a time. Each request carries the time
that its call will still wait, and a node sheds it if it cannot answer by then.

A load generator can mark its own resends with `stream_submission`, and ask `copy_admission` which
payers would be shed before it creates their transfers.
