# With a dead shard, payroll paid people twice

- **Found by:** a model tester of payroll, on real nodes. It is a regression of `ae058e2`, and was in no release.
- **Showed as:** 8 rows repeated an earlier batch of 10. A run during the outage and its repetition each matched 4, below the threshold of half, and paid them again.
- **Cause:** A run [went on](dead-payee-shard-stops-payroll.md) with external ids that it could not resolve, so its digest and its guards saw only a part of the file.
- **Fix:** That mechanism is removed. Any failed lookup of an external id stops the run with exit code 4, before it pays anyone.
- **Options:** Counting postponed rows as possible matches would repair this guard. Every other guard would need the same care, as [TP1](TP1-dead-shard-hides-ambiguous-id.md) shows.
- **Cost:** A dead shard again delays the whole file if it holds one of its external ids.
- **Test:** `a_dead_shard_does_not_split_the_rows_that_repeat_another_batch`.
