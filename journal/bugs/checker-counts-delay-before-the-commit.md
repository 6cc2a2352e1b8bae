# The benchmark's checker counted a receipt's delay from before its commit

- **Found by:** CI, at a load average of about 350, in `demo_settles_payday_outside_the_checkout`.
- **Showed as:** `bursa demo` exited with 1, and reported 25 violations of P4. The listed receipts all came from one shard, and were 12 or 13 blocks late against a bound of 11.
  With 14 to 18 busy loops on each of its cores, the old check failed 2 of 7 further runs, and none of 2 with 10 loops.
- **Cause:** P4 counts from the save. The checker counted from the debit's stamp plus 2 s, but the stamp is the time of the proposal. In the run that was instrumented, the sampled sources took 11 to 18 s
  to seal their next block. The logs of the run in CI were not kept, so its cause is inferred.
- **Fix:** A leader builds no entry until its last seal is committed, so the next block bounds the commit. If that block is more than an interval late, the receipt is allowed as much longer.
  With it, none of that run's 506 findings remained.
- **Options:** A larger fixed allowance would weaken the check on every machine, and still depend on speed. The time of the client's answer is no bound for transfers that wait for their credit.
- **Cost:** On real nodes, the benchmark no longer reports a late receipt whose source sealed as late, even if the debit was committed at once. That includes a failed delivery by the followers of a source
  that stays leaderless for over 10 s after a fault. The simulator's check and the destinations' own are unchanged. A machine that starves only
  a link or a destination for over 7 s can still fail the benchmark's check.
- **Test:** `a_delay_passes_only_as_far_as_its_source_has_stalled`, whose last case is the former check.

## The allowance was too wide

It had no cap and needed no fault, so a product that stalled excused itself. It now applies only to a debit that is stamped during an injected fault or the 10 s after it, and adds at most 5 s.
`excused_receipts` counts the receipts that met the bound only through a fault's allowance. The test is `a_stalled_source_excuses_a_delay_only_during_a_fault_and_up_to_5_s`.
The price is the original symptom: a machine that stalls a source for over 2 s plus the bound, outside a fault, fails the check again.
