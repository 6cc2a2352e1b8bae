# The audit failed after a recovery had lost a mint

Found by a model tester of the clients' records, on real nodes.

**Symptom.** A recovery lost a mint and replayed a burn. The audit reported a mismatch, and no later backup could be restored. Burning money
that the recovery account had created did the same.

**Cause.** The issuer held more than `SUPPLY_MAX`, and the audit saturated the negative supply to zero.

**Fix.** The supply is signed. The stored field keeps its layout and holds the two's complement, which is equal for every earlier value.
Letting the burn reduce `recovery_adjustment` would have disagreed with the export, which already reported a negative supply, and with the sum of the `shortfall` events.

**Cost.** `Audit::supply` of the Rust client is an `i128`.

**Test.** `the_audit_holds_when_the_replayed_burns_exceed_the_surviving_supply`, in the ledger.
