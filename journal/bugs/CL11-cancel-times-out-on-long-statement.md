# CL11: a payer with a long statement could not cancel (partly open)

**Found by** a model tester of the clients, on real nodes.

**Showed as.** A payer with 1.1 million statement lines since an unsent id got a 503 for every cancel, if 200 ran at once or syncs took 150 ms. Version 0.2.0, which
searches nothing, succeeded.

**Cause.** Since [CL6](CL6-cancel-search.md), all lines since the id had to be read within the call's deadline. That took about 19 serial reads, and a retry started again.

**Options.** A longer deadline brings CL6 back. With no required read, a slow shard would count as "no such payment", as in CL7. The newest page alone misses an older credit of a busy account.

**Fix.** For a version 7 id, two concurrent pages are required: 8,192 lines from the id's time on, and the newest 1,024. The backward search is optional, and ends after half
of the timeout. A required read that fails is reported after the other reads, which may still find the payment.

**Cost.** Two more concurrent reads for each cancel of an unused id. A long statement delays a cancel by up to 5 s.

**Replaced.** A credit outside both pages was missed, so [every line since the id is required again](cancel-skips-statement-lines.md). A retry now continues the search, and `as_payer` skips it.

**Test.** In `crates/client/tests/slow_shards.rs`: `cancel_succeeds_on_a_retry_for_a_payer_whose_statement_outlasts_the_timeout` and
`known_issue_cancel_needs_a_retry_if_the_lines_since_its_id_outlast_the_timeout`.
