# N13. A clock that was ahead hid later backups

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `restore` took the older backup, and printed tomorrow as its time.
- **Cause:** The id and the time came from the command's clock alone.
- **Fix:** `restore` already refused a newest backup with fewer events than another, but still printed the wrong time, from which an operator would resend nothing. The time is now at most that of the shards' last entry. The refusal covers wrong clocks on both sides.
- **Cost:** If every leader's clock is behind, a backup looks older than it is.
- **Test:** `restore_does_not_choose_a_later_backup_with_less_history`, `a_clock_that_is_ahead_of_the_shards_orders_no_backup`.
