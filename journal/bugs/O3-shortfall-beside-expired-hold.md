# O3. A recovery created money for a payer whose hold had expired

Found by a model tester of the operator's tools.

**Symptom.** The recovery account paid for a debit while a revived hold reserved its funds. The hold then expired, and the payer had the money twice.

**Cause.** Holds expired only once the shard was open.

**Fix.** Before the debits, the recovery expires those due holds of their payers that no peer has a capture of.

**Options.** A lost void leaves no trace, and cannot be told from a lost local credit. Voiding an undue hold on that guess would take a merchant's confirmed guarantee, so the recovery account still pays then, and the report lists it.

**Cost.** As for O5.

**Test.** `a_recovery_expires_a_due_hold_before_the_debit_that_it_funded` in the ledger's tests.
Expected to fail: `known_issue_the_recovery_account_replaces_funds_that_two_lost_disks_held`, which loses a transfer instead of a void.
