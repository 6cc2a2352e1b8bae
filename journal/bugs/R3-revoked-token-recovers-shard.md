# R3. A revoked token erased commits and revived itself

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** After `recover-shard` on a stale node, a payment was gone and the token minted.
- **Cause:** A token authorized the recovery, and maps forgot revoked tokens.
- **Fix:** A recovery needs a key. Each node carries its revocations into every map that it adopts. See [operator-recovery.md](../operator-recovery.md).
- **Cost:** The command must reach the peer ports.
- **Test:** `a_recovery_needs_a_key_and_rewinds_no_revocation_and_deletes_no_commit`.
