# A dead payee shard stopped a payroll run

**Found by.** A model that listed the documents' limits, as [L26](../limits-0.3.0.md).

**How it showed.** With one payee on a shard that had no majority, `payroll run` exited with 4 and paid no row, although a dead destination
should delay only its own rows.

**Cause.** The lookups of the payees' statuses and external ids failed as a whole if any shard did not answer.

**Fix.** Each shard is asked separately for the statuses. A run names one that does not answer, checks the other payees and the funds for all rows, and pays.
`check` still exits with 4.

**Cost.** The other rows wait for one `--timeout`. An unknown or closed payee on the dead shard no longer stops them; the ledger still rejects its row.

**Left open.** A failed lookup of an external id still stops the run. An attempt postponed only those rows, and was removed: the digest and the guards
then saw a part of the file, and [paid people twice](TP3-dead-shard-splits-guards.md), or [the wrong person](TP1-dead-shard-hides-ambiguous-id.md). Payees that are given by account alone need no lookup for any guard.

**Test.** In `crates/cli/tests/payroll.rs`: `a_run_checks_and_pays_the_rows_of_the_available_shards`, and
`known_issue_a_dead_shard_stops_a_run_with_external_ids` and `known_issue_a_dead_shard_stops_a_run_with_numeric_external_ids` for the rest.
