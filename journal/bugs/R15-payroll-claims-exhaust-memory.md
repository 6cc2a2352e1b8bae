# R15. A token for an empty account exhausted every replica's memory

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** Claims for random payees took a node from 42 MiB to 1.1 GiB in 14 s.
- **Cause:** A batch's claims had no limit.
- **Fix:** Each payer has a limit that grows with its money. Four funded accounts could still fill their shard's 1 GiB; since 0.4.0 each takes at most half of what the others leave. See [payroll-repeats.md](../payroll-repeats.md).
- **Cost:** A payer must be funded before a run of over a million rows.
- **Test:** `a_token_for_an_empty_account_takes_little_memory_and_stops_no_other_payer`.
  Also `four_funded_payers_leave_room_for_a_fifth`.
