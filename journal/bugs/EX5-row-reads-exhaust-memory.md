# EX5: reads of 256 payroll rows exhausted a node

- **Found by:** a model.
- **Showed as:** After one plain transfer with a version 8 id, 32 concurrent reads of a draft's rows grew a node by 8,781 MiB.
- **Cause:** Each read searched a million later ids, 524,288 at a time, and was admitted by its `limit`. The recount of a cancelled payroll did so for each page, and went on after its client had left.
- **Fix:** The search keeps 65,536 ids in flight, and is charged before it starts. A token computes in one job at a time, and a read or a recount ends with its request. The node now grows by 550 MiB. See [the memory of payroll jobs](../payroll-jobs.md).
- **Cost:** A read of rows asks the shard once more. It still makes a million lookups for such a payer, since a lost batch of 0.3.0 can have any number of ids per row.
- **Test:** `a_search_for_later_ids_is_charged_before_it_starts`, `a_read_ends_with_its_request_and_a_commit_does_not` and `a_job_that_computes_delays_only_the_jobs_of_its_token`.
