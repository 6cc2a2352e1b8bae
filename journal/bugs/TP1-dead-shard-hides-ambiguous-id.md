# With a dead shard, payroll paid an ambiguous external id

- **Found by:** a model tester of payroll, on real nodes. It is a regression of `ae058e2`, and was in no release.
- **Showed as:** `"ann "` was paid with exit code 0, although `ann` existed on the dead shard. So was `'+ann` beside `+ann`. Without the outage, the run refuses both.
- **Cause:** A run [went on](dead-payee-shard-stops-payroll.md) with external ids that it could not resolve. The failed lookup of `ann` counted as no account, so the row took the padded reading, whose shard was up.
- **Fix:** That mechanism is removed, as for [TP3](TP3-dead-shard-splits-guards.md). Any failed lookup of an external id stops the run with exit code 4, before it pays anyone.
- **Options:** Skipping postponed rows in the check of padded ids would repair this guard. Every other guard would need the same care.
- **Cost:** A dead shard again delays the whole file if it holds one of its external ids.
- **Test:** `a_dead_shard_does_not_hide_an_ambiguous_padded_id`.
