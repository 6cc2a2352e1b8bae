# UL3: `resend` paid a retried row again to the payee's former account

**Found by** a model tester of the clients.

**Symptom.** A recovery kept a payee's account without its external id. The application created that id again, and a rerun paid the new account. `resend`
then paid the row's second id to the former one.

**Cause.** `resend` looked only for payroll debits to the listed account.

**Fix.** An account that has no external id, and is not an initial one, has lost it. `resend` withholds a row to that account or to its replacement, if the payer has
paid the other or the list does. `--accounts` names the replacement. Without an entry there, any later account of the same shard counts as one.

**Options.** Renumbering the former account would make the transfers that the recovery has restored conflict. Relying on `--accounts` alone would pay twice without it.
The recovery report lists only the accounts of the latest recovery.

**Risks.** The fix only withholds more. The likeliest harm is that an unrelated new payee stops a row, which is tested with `--accounts`.

**Follow-up.** Two accounts that had lost one external id in two recoveries each got the row. From their shard's second rewind on, accounts without an external id are
related, unless `--accounts` lists them all. Relating them after the first would withhold the rows of any two new payees, which a test guards against. The rule relies on
the shard's list of rewinds, which a [restore of an abandoned history](resend-pays-a-row-after-an-old-rewind.md) can shorten.

**Cost.** `resend` reads the accounts of the payer's payroll payees on the shards of its lost rows. `resend_transfers` takes the former external ids.

**Test.** `resend_withholds_a_row_that_a_rerun_has_paid_to_the_payees_new_account`, `resend_pays_the_former_account_of_a_payee_once`,
`resend_withholds_the_rows_of_two_accounts_that_have_lost_one_external_id` and `resend_pays_two_accounts_that_have_lost_their_external_ids_in_one_recovery` in `crates/cli/tests/lost_transfers/mod.rs`.
