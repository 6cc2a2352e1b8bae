# VT2. A client with a P-256 key share needed a second `ClientHello`

- **Found by:** a model tester of the [fix of the handshakes](K2-handshakes-sustain-overload.md), on real nodes. No release had it.
- **Showed as:** A client that offered P-256 and X25519, with a key share for the first, needed one more round trip. Every client still connected.
- **Cause:** The node selected X25519 whenever the client supported it.
- **Fix:** That of [VT1](VT1-nist-clients-sustain-overload.md): the client's order decides between the two.
- **Cost:** Two costs of the fix of the handshakes stay. A client that sends only a P-384 key share, but supports another group, needs a second `ClientHello`. And since the `ClientHello` is read first, another first TLS message gets a close instead of an alert.
- **Test:** `a_node_accepts_an_x25519_key_share_and_still_serves_clients_without_one`, with the groups P-256 and X25519.
  If the node selects X25519 whenever the client supports it, the test fails with `offered [secp256r1, X25519]` and `(X25519, FullWithHelloRetryRequest)` instead of `(secp256r1, Full)`.
