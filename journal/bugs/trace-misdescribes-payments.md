# The dashboard and `bursa trace` described payments wrongly

- **Found by** model testers.
- **Cause.** Both knew only plain transfers and splits of one payer, and took a missing record under the named account for "no outcome".

| Symptom | Fix |
|---|---|
| "No outcome" for the paid posting of a later payer, and for a scheduled payroll row. An operator might pay either again | After a miss or a rejection, the trace asks `FindIdOwner`. That searches the id as deduplication does, and then the payer's unfinished runs |
| The first payer was given the whole amount | Each payer is shown with its own total, and each leg with its payer |
| A rejection looked like one payment of the total to the first payee | It says how many postings there were, and that the ledger keeps no more of them |
| Seizures and sweeps looked like payments, and a voided hold was "rejected" | Each is named |
| A shard's fee had no unit beside later assets, also in `status`, `top` and `queues` | It names the first asset |
| An idle account was the heaviest payee | A sample drops the events that are 3 s older than the shard's newest |
| Grouped accounts could not be found | The search takes a group's name and the command line's forms |
| A silent node left a revoked token's totals and hot accounts on the page | They expire with the search results |

- **Why not the lookup too.** It is documented to give 404 under a later payer, where a resend or a cancel then names the conflict. A second search would also double the cost of polling.
- **Limits.** A sweep's record has no mark. It is recognized by its id, which has its own entry's time and then 12 zero bits, and by its payer's closure. So a sweep that a recovery has restored, and a line of a statement, are not named. Rows of a draft that is not committed have no outcome, which is true.
- **Cost.** One new operation from cluster version 9; before that, the trace answers as it did. A trace of an unused id takes a second read, and for a payroll id a job over the payer's unpaid rows.
- **Test.** `python/tests/test_dashboard_traces.py`, in Chromium, and `a_sample_omits_the_events_before_a_pause`.
