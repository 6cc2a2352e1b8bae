# How Rust code dials

## Problem

Six places opened connections: peer links, gateways, the client, the operator's key, the archive and the relay. All but the peer links had the name lookup inside a timeout of
at most 5 s, or of the operator's choice, and each attempt started another lookup. glibc waits 5 s for a silent first nameserver, so [no attempt could succeed](bugs/HL11-silent-nameserver-stops-forwarding.md).

## Options

Only the last was built. The others were rejected by argument.

| Option | Assessment |
|---|---|
| Start each timeout after the lookup | Every new connection still takes 5 s, so a failover does too |
| A DNS library that asks all nameservers at once | It would bypass `nsswitch.conf`, and differ from the machine's other programs |
| **Keep each host's addresses for the process, and refresh them beside the dial** | Chosen, as in the [HTTP clients](bugs/HL13-silent-nameserver-stops-http-clients.md) |

A dial waits 100 ms for the refresh. An outage of the nameservers keeps the addresses, and a deleted name drops them; `std` does not tell these apart, hence `dns-lookup`.
The check of a peer's process always waits for a lookup, since an old address may be that of the machine which the process replaces.

A client looks up all members in advance, 32 at a time. A node does not: that would be a million lookups at the start of 1,000 nodes, and it has dialed the peers of its shards anyway.
The addresses of a host are tried in the system's order, 250 ms apart. They are not shuffled, since that order selects a machine's preferred network.

## The first connection

Only the first connection of the Rust client passes a load balancer. It was tried once per endpoint, so one silent or unready node failed a command. While an attempt is silent,
another now starts every 100 ms, up to twelve or the number of endpoints. Failed rounds repeat until the timeout, unless the token, the CA or the protocol is wrong.

## Measurements

The longest call right after the fault, in one run at a load average of 130 to 180 on 32 cores, with a build at opt-level 1. The failed nodes led shards, so the election is included.
HAProxy had its default checks. "Before" is a release build, at a load average of 230 to 250.

| Fault | Open client | New client | `bursa balance` | `bursa balance` before |
|---|---|---|---|---|
| A paused node behind HAProxy | 0.30 s | 0.62 s | 0.47 s | Some failed after 5 s |
| A cut-off node behind HAProxy | 0.29 s | 0.44 s | 0.51 s | Some failed after 5 s, once the node was unready |
| 8 of 24 nodes paused | 0.35 s | 0.62 s | 0.46 s | 0.46 s |
| A paused node, and the first nameserver falls silent | 0.42 s | | 5.08 s | Failed |
| The same, silent from the start, after a first call of 5.1 s | 0.42 s | | 5.08 s | |

Through proxies that dropped, reset, corrupted or stalled 4% of the TLS chunks, 150 of 150 calls were credited once, and the descriptors returned to their count. The slowest took 7.1 s,
probably since a handshake that stalls is replaced only after 5 s, if its node still leads.
