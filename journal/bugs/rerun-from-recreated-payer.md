# Open: a payroll rerun from a recreated payer pays again

- **Found by** a model tester, as a lead from reading.
- **Showed as** a second payment of each restored row. A recovery had restored the payer without its external id, and the operator created and funded that id again before the rerun.
- **Cause.** Row ids and batches are scoped to the payer, and nothing relates the two accounts.
- **Fix.** None. A rerun cannot search the accounts without an external id: its token may not read them, and two employers can pay one payee under the same batch name and reference. The restored account would have to get its external id back, which is a new operation.
- **Cost.** The manual says to keep using the id of such an account.
- **Test.** `known_issue_a_rerun_pays_again_from_a_new_account_with_the_payers_lost_external_id`.
