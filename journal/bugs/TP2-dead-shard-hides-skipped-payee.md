# A dead shard or `--allow-partial` hid a skipped payee

- **Found by:** a model tester of payroll, on real nodes, in the fix of [TL4](TL4-payee-skipped-as-heading.md).
- **Showed as:** `EMP 002,Ann Kim,` with a forgotten amount was skipped while the shard of `Ann Kim` was down. The other rows were paid, and the run exited with 0. So it did with `--allow-partial` and no outage.
- **Cause:** The lookup of skipped rows dropped those of an unavailable shard, and its problems were among those that `--allow-partial` overrides.
- **Fix:** The lookup is a guard, which no flag overrides. If it fails, the run exits with 4 before it pays anyone.
- **Cost:** A dead shard delays the whole file if it would hold the external id of a heading or a total.
- **Test:** `a_dead_shard_does_not_hide_a_skipped_payee`.
