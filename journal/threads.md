# Threads and connections

## Problem

The core is one sans-IO state machine. The server must keep it fed on a one-core machine, where a
packet costs up to 150 µs, and with 6 nodes on 32 cores. Client load must never delay a heartbeat or a
WAL completion, or overload turns into elections.

All figures here are from a 32-core machine that other builds and tests kept at a load average of 60
to 80. Trust the ratios only.

## Threads

| Thread | Does |
|---|---|
| core | Takes a batch of inputs, polls the node and hands the effects out. It makes no I/O call. |
| wal, background, read | Blocking disk jobs, one pool per class |
| peer | A tokio runtime for packets: TLS, encoding and decoding |
| client | A tokio runtime for HTTP, JSON and the binary protocol |

The core and peer threads have since become one (shard-threads.md). These choices were reasoned, not
compared by measurement:

- **Two runtimes, even on one core.** In one runtime a heartbeat waits its turn behind every busy
  client connection. With two, the kernel shares the core between peers and clients.
- **Three input queues under one lock, not a channel.** A batch takes all events, and a bounded
  amount of writes and of reads. Reads are paced only while writes arrive, so an export of an idle
  cluster runs at full speed.
- **A request does not wake the core** if its own deadline is within 1 ms.
- **Memory is reserved before a request runs**, from an estimate of its reply, and released when the
  reply is encoded. A limit on the count of requests would not do: a page of events is about 5,000
  times the size of a balance. This also bounds the reply queue, so the core never blocks on a client.

Where the CPU went in the first version, on `payday.toml` without its fault, summed over 6 nodes for
6 s:

| Thread | 150,000/s: % of a core (user + system) | Wake-ups/s | 1,500,000/s offered, not sustained: % | Wake-ups/s |
|---|---|---|---|---|
| core | 215 + 46 | 11,900 | 231 + 94 | 520 |
| peer | 90 + 123 | 12,200 | 50 + 58 | 620 |
| wal | 29 + 118 | 21,200 | 6 + 7 | 540 |
| client | 58 + 64 | 13,600 | 48 + 26 | 2,700 |
| background | 3 + 4 | 170 | 59 + 55 | 540 |

At the low rate, the threads around the core cost 1.8 times as much as the core, mostly in the
kernel. The rounds are short there, and each takes several wake-ups. At the high rate rounds are long
and wake-ups vanish, and 22% of all samples were the kernel zeroing fresh pages. TLS encryption was
about 1%.

An idle node used 2.3% of a core (6 nodes, 64 shards) and 2.9% (128 nodes, 128 shards; at most 4.6%).

## Detecting a dead process

A closed connection is weak evidence. Idle connections close, and so does one whose peer gave up on it
during a partition. So the sender dials again at once, and reports the peer as down only if that is
*refused*. It costs one round trip. A cross-shard transfer that was sent right after `kill -9` of its
source's leader was credited in 34 ms, against 6.5 ms without the kill (one run, idle cluster).

## Detecting a silent connection

After a partition heals, TCP waits for its next retransmission, and that interval doubles throughout
the outage. Pings would detect it, at the price of packets in the reverse direction of every
connection. `TCP_USER_TIMEOUT` does it for nothing: the kernel closes a connection whose data is
unacknowledged for 2 s, and the link dials until it succeeds. A connection *from* the peer ends the
backoff early.

Three nodes ran in network namespaces, and one was detached from the bridge. The table gives the time
from healing until its `/readyz` succeeded, one run each:

| Partition | Plain TCP | With `TCP_USER_TIMEOUT` |
|---|---|---|
| 3 s | 0.8 s | 0.9 s |
| 8 s | 5.2 s | 0.7 s |
| 15 s | 11.7 s | 1.1 s |
| 30 s | 24.9 s | 1.0 s |

The rest is the 1 s connect timeout and the backoff of up to 0.5 s.

## Start-up

Connections open on the first packet, and failed attempts back off with jitter. No limit on concurrent
dials proved necessary: 128 processes were all ready 4.9 s after the first was spawned, and none had
more than 298 descriptors open. `init` took 2.8 s for 1,000 nodes.

## Partitions without root

A proxy between local nodes would add a hop to every benchmark, and firewall rules need root. Instead a
supervised node takes `partition` and `heal` on its standard input, and its peer sockets then neither
read, write nor close. Holding closed sockets matters, since a FIN would tell the peers something that
a real partition hides. The kernel still acknowledges data, so this does not exercise
`TCP_USER_TIMEOUT`; only the namespace run above did. The same pipe ends the nodes when their
supervisor dies.

## Bug found: two local clusters took the same port

One of 21 concurrent runs of the cluster test binaries failed at start with "Address already in use".
The port search only checked that ports were free, and a node binds them some time later, or frees them
while it is down. The search now also binds the same port numbers for UDP and keeps those sockets. That
reserves them against every other search on the machine until the process exits.
