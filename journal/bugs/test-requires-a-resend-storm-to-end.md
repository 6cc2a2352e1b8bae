# A test required an overload by HTTP resends to end on any machine

- **Found by:** CI, at a load average of 270.
- **Showed as:** In `an_overload_is_shed_and_checked_with_each_kind_of_client`, 206,659 of 250,000 transfers ended `unknown`.
- **Cause:** The third kind of client abandons a request after 1 s and resends it at once, on a new TLS connection. After the pause, that is up to 275 batches per second. A node that cannot answer within that second stays overloaded, which is the open part of [K2](K2-overload-outlasts-surge.md). So the test passed only on a machine that is fast enough.
- **Fix:** At first of the test only; the last section has the rest. The run that requires every answer has a timeout of 10 s and a pause of 14 s, so its batches are still abandoned and resent at once. A hang fails after 120 s instead of 20 s. The run with 1 s is now `http_clients_that_resend_every_second_cause_no_violation`, with every assertion but that the overload ends.
- **Test:** Each of the two passed 10 of 10 runs on one core shared with 8 busy loops.
- **Cost:** One more run, with a pause of 14 s. None requires that an overload by resends every second ends. A machine that cannot answer within 10 s would still fail.

One run each, on one core shared with 8 busy loops, at a load average of 120 to 270:

| Client | Starved | Credited of 250,000 |
|---|---|---|
| Binary, with shedding | Both | 65,322; the client shed the rest |
| Binary, without shedding | Both | All, in 8 s |
| HTTP, 1 s | Both | 0 in 33 s, at `ae1edab` and at `af9cd2a` |
| HTTP, 1 s | Only the node | 0 in 23 s |
| HTTP, 1 s | Only the generator | 0 in 23 s |
| HTTP, 10 s | Both | All, 23 s after the pause. With 16 busy loops, 29 s |

A longer drain would not help, since nothing progresses. A change to the node could not make the old test reliable either, since a starved generator alone has the same effect.

## The fix of the node, and the replacement

That change loosened the test and left the node as it was. The node's part was [its TLS handshakes](K2-handshakes-sustain-overload.md), which are now fixed. The original run, with node and generator on one core, at a load average of about 300:

| Starved | `3248659`, credited | With the fix |
|---|---|---|
| Both, by 2 busy loops | 176, 0 | All, twice |
| Both, by 8 | 0, 0 | 0, 0 |
| Only the generator, by 8 | Not run | 0, with the node mostly idle |

So the timeout of 1 s cannot be restored: the generator alone can fail it. These tests require what ends the overload, at any speed:

| Test | Requires | Without its mechanism |
|---|---|---|
| `a_node_does_no_key_exchange_for_clients_that_have_timed_out` | 275 abandoned connections get no key exchange, and an open one behind them is served | All 275 get one |
| `a_node_accepts_an_x25519_key_share_and_still_serves_clients_without_one` | The key exchange follows the first `ClientHello` | It follows a second |
| `an_overload_by_resends_ends_if_16_batches_fit_in_the_timeout` | 275 clients with a timeout of 1 s are all answered, within twice the CPU time of their batches. The gate is real, the CPU and the time are simulated | None is answered |

No test requires all of this together on real processes with a timeout of 1 s. The two runs with the binary client have their drain timeout of 20 s again, and the test passed 10 of 10 runs on one core shared with 8 busy loops.

## The run with 1 s requires credits again

It passed with nothing credited, so it could not show the overload that it was written for. As `an_overload_by_http_clients_that_resend_every_second_ends`, it requires a final answer for
every transfer that was sent, and credits for over half of the load, within a drain timeout of 120 s. A generator that cannot finish one request in 1 s for two minutes fails it, as in the table above.
