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

## What remains

The limit is per sender. When a shard loses its majority, every node ends up dialing its last
leader. On 1,000 machines that shard resumed about 20 s after its replicas restarted, and the
restarted leader's peers logged connection timeouts meanwhile. A thousand handshakes on one core are
the likely cause; it was not profiled. Trying the other relay before a bypass should remove them.
