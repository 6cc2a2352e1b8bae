# AN1: a split was answered `credited` and then read as `saved`

- **Found by** a model tester, in 1 of 800 splits with no fault.
- **Cause.** The response kept its own count of credited legs. It counted a leg when the entry with its acknowledgement was built, and an early credit of the last leg then sent the response before that entry was committed.
- **Fix.** `ResultReader::are_credited` is the one test for lookups, cancels, holds, payroll and this response. An early credit completes a transaction only if that function already calls credited whatever the entries in flight acknowledge. Otherwise the next entry reports it.
- **The same elsewhere.** Payroll's `is_credited` compared with the committed acknowledgement only, so a new leader said `false` of a run whose rows had been reported `credited`. A complete run's status now waits for an uncertain credit, as a lookup does.
- **Rejected.** An exact test for each transaction needs either its legs in memory or an empty response in each entry that acknowledges one of them.
- **Cost.** A transaction takes three commits, not two, while an entry in flight acknowledges receipts that were not reported early. Not timed. Plain transfers are unchanged. If the payer's leader changes and the destination goes down within one block of a payroll's last credit, requests for that payroll get 503 until the destination returns.
- **Test.** `a_split_never_reads_as_saved_after_its_response_said_credited` and `a_new_leader_does_not_deny_the_credit_of_a_complete_run`, in `crates/ledger/tests/ledger/`. The promise check looks up and traces a payment at once after `credited`.
