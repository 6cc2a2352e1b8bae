# An early timeout skipped the check of a payroll's payees (FX3)

- **Found by:** a model tester of 0.5.0, on real nodes. No release had it.
- **Showed as:** A payee's shard paused for 1.5 s. Over half of 20 concurrent commits with a nonexistent payee paid their other rows instead of getting 409.
- **Cause:** A gateway now gives a stalled shard up early once that shard has its share of the memory. The check took that timeout for 4 s of silence.
- **Fix:** It asks again until the 4 s have passed.
- **Cost:** Such a commit keeps its memory for up to 4 s beyond the shard's share.
- **Test:** `a_shard_that_the_gateway_gives_up_early_does_not_count_as_down_sooner`.
