# EX15: uploads to a dead shard blocked all payrolls of a node

- **Found by:** a model.
- **Showed as:** Beside 123 uploads to a shard without a majority, a payroll of one row on a healthy shard was not committed after 55 s.
- **Cause:** The process had 32 permits, and an upload kept one while it waited 10 s for a leader.
- **Fix:** An upload needs no permit, and waits with only the memory of its encoded page. A commit or a read reserves memory only after the payer's shard has answered. See [the memory of payroll jobs](../payroll-jobs.md).
- **Cost:** None measured.
- **Test:** `uploads_that_wait_for_a_dead_shard_block_no_other_payroll`.
