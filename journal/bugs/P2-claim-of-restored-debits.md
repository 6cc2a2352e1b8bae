# P2, P7: claiming restored debits left rows unguarded

**Found by.** A model tester of payroll.

**How it showed.** After a recovery and a refused run, the corrected file paid the restored rows again under another name (P2). The
second file of a batch never claimed its payees, so new references paid them twice, or they stayed blocked for other batches (P7).

**Cause.** The claim released the restored debits but stored no rows. It was skipped unless one file had more paid rows than the whole batch.

**Fix.** The claim stores the paid rows as a file of the batch. It adds the payments to unclaimed payees to the record's count, for which
`FindClaims` can leave out restored debits.

**Options.** Storing the whole file would make the next run count as resumed, and skip the comparison.

**Cost.** While a payer has restored debits, a run looks up the claims of its paid rows, and may store those rows a second time.

**Left open.** If the claim of a second file is interrupted after its opening, the batch takes new rows only from a file that lists all
its paid ones. That only refuses. A payee that two files of one batch had paid stayed blocked for 7 days, which is [fixed](second-payment-of-a-batch-blocks-its-payee.md).

**Test.** `a_refused_run_leaves_its_restored_rows_guarded` and `each_file_of_a_batch_claims_its_restored_debits` in
`crates/cli/tests/payroll_batches.rs`.
The ledger's `known_issue_an_interrupted_claim_of_a_second_file_blocks_new_rows` sends the requests of that claim, and shows what is left open.
