# VT1. Clients without X25519 still sustained the overload

- **Found by:** a model tester of the [fix of the handshakes](K2-handshakes-sustain-overload.md), on real nodes.
- **Showed as:** 275 Go clients that offered P-256, P-384 and P-521 got 12 and 31 answers in 40 s from a node that was short of CPU. With P-256 alone, all were answered.
- **Cause:** The configuration for clients without X25519 had P-384, which the library prefers. The key exchange then followed a second `ClientHello`, outside the queue and the check for a close.
- **Fix:** The preferred configuration has P-256 too. P-384 is left for clients that support neither.
- **Cost:** None measured.
- **What remains:** A client that sends only a P-384 key share, but supports another group, still needs a second `ClientHello`. Its key exchange is then the cheaper one.
- **Test:** `a_node_accepts_an_x25519_key_share_and_still_serves_clients_without_one`, with the groups P-256 and P-384.
  Without the fix, it fails with `offered [secp256r1, secp384r1]` and `(secp384r1, FullWithHelloRetryRequest)` instead of `(secp256r1, Full)`.
