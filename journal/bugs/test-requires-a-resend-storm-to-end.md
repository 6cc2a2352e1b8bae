# A test required an overload by HTTP resends to end on any machine

- **Found by:** CI, at a load average of 270.
- **Showed as:** In `an_overload_is_shed_and_checked_with_each_kind_of_client`, 206,659 of 250,000 transfers ended `unknown`.
- **Cause:** The third kind of client abandons a request after 1 s and resends it at once, on a new TLS connection. After the pause, that is up to 275 batches per second. A node that cannot answer within that second stays overloaded, which is the open part of [K2](K2-overload-outlasts-surge.md). So the test passed only on a machine that is fast enough.
- **Fix:** Of the test only; K2 stays open. The run that requires every answer has a timeout of 10 s and a pause of 14 s, so its batches are still abandoned and resent at once. A hang fails after 120 s instead of 20 s. The run with 1 s is now `http_clients_that_resend_every_second_cause_no_violation`, with every assertion but that the overload ends.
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

Not tried for K2: `BatchGate` forgets a token's limit with its last open batch, which happens when all of them time out together, and its minimum of 16 batches may be too many for a slow node.
