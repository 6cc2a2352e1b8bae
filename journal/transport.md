# Direct connections or a two-hop relay

## Problem

With uniform cross-shard traffic every leader has receipts for every other leader in every round.
Sent directly, that is a packet and a TLS connection per pair of nodes. On the one-core test
machines packets, not transfers, are the cost: at 9,400 transfers/s per machine, 16 machines were
89% busy, and the node process accounted for only 21 points of that. The rest was the network
tunnel, the disk and the hypervisor.

## Options

**Direct**: one hop, `nodes - 1` peers. **Relay**: nodes form a square grid, and a message goes along
a row and then a column, so a node has about `2 * sqrt(nodes)` peers. Both are built, and `routing`
selects one.

In the simulator, 1,000 nodes and 1,024 shards at 300,000 transfers/s:

| Routing | Packets per node and second | Cross-shard p50, p99 |
|---|---|---|
| Direct | 449, to 637 peers | 268, 328 ms |
| Relay | 634 | 289, 389 ms |

That made direct look better, which was misleading: at 100 receipts per node and second most pairs
are silent in a round. On 64 one-core machines, `scale.toml` at 1,950,000 transfers/s for 12 s, one
run each:

| Routing, round | Median machine CPU | TCP segments/s | Credited per node CPU-second | p50, p99 |
|---|---|---|---|---|
| Relay, 14 ms | 82% | 8,567 | 111,000 | 80, 733 ms |
| Relay, 100 ms | 40% | 4,073 | 168,000 | 118, 655 ms |
| Direct, 100 ms | 56% | 7,335 | 126,000 | 165, 1,991 ms |

The relay wins at 64 nodes already, so `automatic` relays above 32. The crossover between 16 and 64
was not measured, and direct was not run on more than 64 machines.

## The length of a round

The first rule was 1 ms per peer, lengthened when the core thread is busy. The core thread was never
busy: the cost of a packet or a sync is paid by other threads and the kernel. Going from 14 to 100 ms
halved the machine's load and did not raise p99. The rule is now 6 ms per peer, up to a fifth of a
block. Nodes with at most 8 peers are not affected. A 150 ms round was tried once, at a rate that
failed anyway.

## The handshake storm

The first run on 256 machines, at 10,950,000 transfers/s, stalled for about 16 s and then caught up.
Only 80% were on time, with 576 elections and a p99 of 16.8 s. No promise broke.

Each machine had about 480 more connections than before the load: two per node of the cluster. A
shard that had not answered for 900 ms was sent to directly, and its replicas were asked directly who
leads. A relayed round trip takes up to six rounds of 100 ms, so one slow second made every node dial
every other, and the handshakes kept all of them slow. A node that heard from neither relay also
went direct, and a starved node hears from nobody.

Now leader queries and their answers use the relays, the timeout is 1.5 s, a relay is suspected only
after two timeouts, and a node opens at most 5 new direct connections per second. A cap on their
number was rejected: when a third of the nodes are down, many pairs need a bypass for good. The same
run then had 99.99% on time, no election and a p99 of 860 ms. The four changes were measured only
together.

## The storm toward a shard without a majority

That limit is per sender. When a shard lost its majority, every node ended up dialing its last
leader, and on 1,000 machines the shard resumed about 20 s after its replicas restarted. In the
simulator, 116 new links opened within one second among 144 nodes.

| Option | Verdict |
|---|---|
| Never bypass a relay that is up | Two broken links would cut off a pair that could talk directly |
| Relays report whom they cannot hear | Misses a link that is broken in one direction, and needs a new message |
| A longer dial backoff | Also delays the Raft peers, which must connect first |
| **The other relay first, then the direct path in turns** | Chosen: about 8 nodes dial a silent node per timeout, at any size |

Only the last was built. Its price is that a pair whose two relays are both up but cut off from the
destination waits for its turn, which is up to 3 minutes at 1,000 nodes. Probed detours have since
removed that wait (arrival.md).

Measured with 196 node processes on 12 shared cores at 45,000 transfers/s, alternately. Two replicas
of a shard were frozen for 30 s, killed and restarted:

| | Sockets at the frozen leader | 2 s after it resumed | Restart to first answer |
|---|---|---|---|
| Before (`79428b2`) | 838, 862, 826 | 227, 200, 225 | 6.3, 4.0, 3.2 s |
| After (`e4c6a3a`) | 158, 161 | 72, 74 | 2.1, 3.6 s |

About 65 are normal. The third run of the new code needed over 60 s to become healthy, with
handshakes timing out, and hit its time limit before the restart. Another job started and ended on
that machine at the same times, which is the likely cause; the idle nodes alone fill most of 12 cores.

So the storm is gone, but the gain in time is within the noise at this size, and **it is not proven
that the storm caused the 20 s**. A second cause showed on 64 machines with the fix in place: the
shard credited again after 2 to 4 s, but its node was ready only after 10 s, and the backlog took 18 s
to clear. The shard's load generator shared that core, with 1.4 million open transfers. It did so on
1,000 machines too. With the generators moved away, one of 1,024 shards on 256 machines answered 5.3 s
after the restart at 70% median CPU, and 1.9 s after it without load. The boot check and the dial
backoff were suspects, but are bounded by 2 s and 0.5 s.

## A bypass that never carried a receipt

Reading the router for the storm showed that the bypass did not work at all (simulator-bugs.md, 19).
It applied to the one message that noticed the timeout, which is a probe. Three changes were needed:

- The path to a node stays until it times out again. A direct one also expires after 2 minutes, or
  every overload would leave some pairs direct for good.
- Only feedback counts as an answer. Deliveries from the peer say nothing about the way to it.
- Replies return on the path of the request. They used the other relay, and their sender has no
  timeout, so no choice of the requester could avoid a broken link on the way back.

Two nodes in one row or column have only their own link, as on a small cluster.

## Status and audit through delegates

The caller opened a TLS connection to every node. On 1,000 machines `status` took 5 to 8 s, and the
audit exceeded its 10 s.

| Option | Verdict |
|---|---|
| Route the queries as peer messages | No new connection, but they would wait for rounds, and megabytes of captures would queue in front of receipts |
| Delegates that sum their row | The receipts in flight need the destination's `next_expected`, so it takes a second round, and the caller no longer sees the receipts |
| **Delegates that forward single queries** | Chosen: one request variant, and a silent node delays nothing else |

Only the last was built. What a delegate does not return is fetched directly. That starts after a
second without any response, not after a fixed time: a busy caller would otherwise dial everyone.

With 1,024 mock nodes the caller opens 32 connections. In the runs with 196 processes, `status` went
from 0.68-1.76 s to 0.83-0.96 s for the first call and 0.27-0.34 s once the delegates were connected,
and the audit from 1.07-1.75 s to 0.81-1.02 s. past-measurements.md has the figures for 256 machines.

## What remains

- Neither change ran on 1,000 machines, where the first packet to a new peer can take seconds.
- The audit still carries `next_expected` for every pair and every unacknowledged receipt to one
  caller. With 1,024 shards it took 0.6 s without load and up to 5.4 s on a loaded one-core machine.
- A row's delegate is always its first member. While that node is silent, each call takes a second
  longer and connects to the whole row.

## Details as of `6731f75a`

### Between shards

Pair messages go to the node that is believed to lead the destination. That is a hint, corrected by
announcements, by forwarding and by asking the shard's replicas when it stops answering. Above 32
nodes the messages take two hops over a grid, so a node has about `2 * sqrt(nodes)` connections.
Relays keep no state, because every value in the protocol is cumulative and is repeated until it is
acknowledged. After a timeout a sender probes both relays and a few detours over existing connections, and
takes the best path that answers; replies return on the path of the request.

A gateway that cannot connect to a leader within 1 s also tries a tunnel through two random members. A tunnel lasts up to 60 s. A
probe that has had only silence for 1 s is repeated on a new connection, which replaces the silent ones if it answers first. Any other silent
connection is replaced after 10 s. While no replica of a shard answers, a client also asks one other member for the leader every 0.5 s.

### Network

| Port | Default | Used by | Security |
|---|---|---|---|
| Client | 7400 | HTTP API, binary protocol, dashboard, metrics | TLS and a bearer token |
| Peer | 7401 | Other nodes | Mutual TLS |

Further nodes on the same host take the next pairs of ports. A cluster wholly on loopback listens on
loopback only, and serves clients without TLS unless `init` had `--tls`. Any other cluster listens on
all interfaces. Any node answers any HTTP request. The Rust client and the CLI connect to every node directly.

A node's certificate names its id. Keys are ECDSA P-256. Those of 0.2.0 and earlier are P-384, and keep working with slower handshakes. The client port exchanges keys with X25519 or P-256, or with P-384 if the client has neither. Certificates never expire, so a wrong clock cannot split the
cluster. To revoke one, remove the node. The CA can be replaced, also by your own. A restore creates a new one.

A node accepts a peer's process only after it has dialed that peer's host name and reached the same process. Each pair of nodes therefore needs connections in both
directions, and a replaced machine or a drill's copy is refused.

A firewall should let connections to a closed peer port be refused. A refusal starts elections at
once, while silence takes 0.25 s to detect.
