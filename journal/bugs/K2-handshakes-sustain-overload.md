# K2. TLS handshakes of HTTP resends kept a node overloaded (narrowed)

- **Found by:** benchmarks of 0.2.0, and [CI](test-requires-a-resend-storm-to-end.md). It is the HTTP part of [K2](K2-overload-outlasts-surge.md).
- **Showed as:** After a pause of 3 s, 275 clients that time out after 1 s and resend at once got almost no answer from a node that was short of CPU. Without TLS, the node recovered.
- **Cause:** Each resend opens a connection, and its handshake was wasteful in two ways.
  1. The node did the key exchange for clients that had closed their connections in the queue. One sample had 1,542 sockets in `CLOSE_WAIT`, and 318 established.
  2. The TLS library selects P-384 whatever order either side gives, so "X25519 first" had never taken effect. A client with an X25519 key share got a `HelloRetryRequest`.
     Its turn in the `HandshakeQueue` ends after 10 ms, so under load the key exchange, the expensive part, came later and was not limited.
- **Fix:** The node reads the `ClientHello`, and drops the connection if the client has closed it. It then uses X25519 or [P-256](VT1-nist-clients-sustain-overload.md) if the client supports either, and otherwise all groups as before. The peer port is unchanged.
- **Test:** Both are in `crates/cli/tests/handshakes.rs`, use a real node, and passed 10 of 10 runs on one core shared with 30 busy loops. Without the fix:
  - `a_node_does_no_key_exchange_for_clients_that_have_timed_out` fails with "the node sent a ServerHello on closed connections", 275 of 275.
  - `a_node_accepts_an_x25519_key_share_and_still_serves_clients_without_one` gets `(secp384r1, FullWithHelloRetryRequest)`.
- **Cost:** One system call per handshake. The key exchange has about 128 bits of security instead of 192, as the cipher and the certificates have. A client that supports either but sends only a P-384 key share
  needs one more round trip. Three nodes credited all of 200,000 transfers/s through HTTP for 10 s, in 11.0, 10.3 and 11.6 CPU-seconds with the two changes switched off, and 9.9, 9.8 and 14.5 with the fix. The load average was about 300, and the peak rate was not measured.

## Measured

`bursa bench --http --http-timeout-ms` sends 250,000 transfers in 2.5 s to one node, which is paused for 3 s. The node shares one core with busy loops, and the generator has other cores.
The machine's load average was 150 to 260, so only large steps mean anything. Each entry is one run, with the transfers credited by the given time.

| Build | 8 loops | 14 loops | 30 loops |
|---|---|---|---|
| Release build of `3248659` | 53,020 in 23 s | 9,891 and 22,947 in 43 s; all in 37 s | |
| A prototype with every change switched off | All in 22 s | 0 in 43 s | |
| Only X25519 | | 223,757 in 43 s | |
| Only the check for a close | | 206,516 in 43 s | |
| Both | All in 19 s | All in 24 s | 108,012 in 63 s |
| **Both, as committed** | | **All in 14, 25 and 8 s** | |
| Both, and `BatchGate` keeps the limit of a token with no open batch | All in 22 s | All in 29 s | |
| The same with a minimum of 8, 6 or 4 batches instead of 16 | 6: all in 21 s | 8: all in 26 s | 4: 62,169 in 63 s |
| The same with a minimum of 2 | 69,238 in 23 s | | |

## Wrong guesses

- **`BatchGate` forgets its limit, or its minimum is too high.** Neither change helped, and a minimum of 2 or 4 was worse: a starved node answers even a lone batch in 300 ms or more, so it needs several at once.
  A lower minimum would also let a few batches for a dead destination block their token's others.
- **Batches of closed connections are executed.** Of 160 batches whose connections were closed while the node was paused, none was. A batch that has reached its shard is finished, as it must be.
- **The runtime's readiness shows a close.** It assumes that a new socket is readable before it has polled it, and 66 of 275 closed connections still got a key exchange. The check now peeks at the socket.

## How the fix could do harm

It runs before any request is read, so it cannot lose data or pay twice. It could refuse a healthy client. A client that has closed its side cannot finish a handshake, so the check drops no other.
OpenSSL connected with TLS 1.2 and 1.3, with and without X25519, and with the P-384 certificates of 0.2.0. So did the CLI of `3248659`, and a client that sent its `ClientHello` after 1 s.

## Still open

A node that needs longer than the clients' timeout for 16 batches stays overloaded, or recovers slowly, as with 30 loops above. The minimum that suits a node that is short of CPU harms one that is short of concurrency, and the gate cannot tell them apart.
`known_issue_an_overload_by_resends_lasts_if_16_batches_exceed_the_timeout` shows it with the real `BatchGate`, a modelled CPU and simulated time. The surge on six machines was not repeated.
