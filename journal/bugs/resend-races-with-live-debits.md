# A concurrent debit gets a resent transfer rejected

**Found by** a model tester of the clients, by reading the code. Fixed later, as [KA23](LS4-resend-gets-confirmed-id-rejected.md).

**Symptom.** Another client spent the payer's funds after `resend` had read its balance. The lost transfer was rejected with `insufficient_funds`, which settles its id.
`resend` lists it and exits with 1.

**Cause.** The read and the transfer are two requests. The runbook of a restore keeps clients out, but that of a recovery did not say so.

**Options.** No existing request closes the gap. A freeze also rejects the resent transfer. A hold under the transfer's id is rejected in the same way, and one under another
id must be voided before the transfer. Reading the balance again only narrows the gap. A fix needs a transfer whose rejection the shard does not record, and so a new
version of the wire protocol. That was not built.

**Remedy.** Stop the payers' other clients during `resend`. Pay a rejected transfer under a new id; the old one can never pay.

**Test.** `known_issue_a_concurrent_debit_gets_a_resent_transfer_rejected` in `crates/cli/tests/resend.rs`.
