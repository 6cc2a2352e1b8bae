# EX16: a dead payee shard delayed the other rows of a payroll

- **Found by:** a model.
- **Showed as:** With one payee on a shard without a majority, the other rows were paid only after 10 s, when most callers had stopped waiting for the commit.
- **Cause:** The check of the payees' statuses waited for the client's whole timeout before it skipped a shard.
- **Fix:** It skips a shard that is silent for 4 s, or for two fifths of a longer timeout. One that sheds requests gets the whole timeout. No guard depends on a status, and the ledger still rejects the row of a missing payee.
- **Cost:** An outage of 4 to 10 s now skips that check too.
- **Test:** `a_silent_shard_delays_the_check_of_payees_by_under_half_of_the_timeout`.

**Still open (KD13):** a payroll with an external id on the dead shard pays nobody. No new fix was built. These were weighed:

| Option | Why not |
|---|---|
| Pay the resolved rows first | [Tried and removed](dead-payee-shard-stops-payroll.md). The unresolved row may be the same person as a paid one, or complete half of another batch, and those guards promise that nobody is paid. |
| Ask a surviving replica, since an external id never changes its account | It cannot prove that an id has no account, which the look-alike guard needs. Nor can it know of a recovery that has given the id another account, or of a revocation. |
