# A dead payee shard stopped a payroll run

**Found by.** A model that listed the documents' limits, as [L26](../limits-0.3.0.md).

**How it showed.** With one payee on a shard that had no majority, `payroll run` exited with 4 and paid no row, although a dead destination
should delay only its own rows.

**Cause.** The lookups of the payees' statuses and external ids failed as a whole if any shard did not answer.

**Fix.** Each shard is asked separately. A run names one that does not answer, checks the other payees and the funds for all rows, and pays.
A row whose external id is unresolved is not sent. `check` still exits with 4.

**Cost.** The other rows wait for one `--timeout`. An unknown or closed payee on the dead shard no longer stops them; the ledger still rejects its row.

**Left open.** The check for look-alike ids needs every shard for an id such as `123`, since any shard may hold `00123`. Skipping it could pay the wrong
person. Payees that are given by account, or by an id with an ASCII letter and no padding, need no such check.

**Test.** In `crates/cli/tests/payroll.rs`: `a_run_checks_and_pays_the_rows_of_the_available_shards`, `an_external_id_on_a_dead_shard_delays_only_its_own_row`,
and `known_issue_a_dead_shard_stops_a_run_with_numeric_external_ids` for the rest.
