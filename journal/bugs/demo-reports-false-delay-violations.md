# The demo reported violations of P4 on a starved machine

- **Found by:** CI, in `demo_settles_payday_outside_the_checkout`, at a load average of about 300.
- **Showed as:** 16 violations of the delay bound, in a run with 80 elections and almost no credit for 23 s. The ten that were printed had two sources and six destinations.
- **Cause:** P4 counts from the save, and the checker from the debit's stamp, which precedes its commit. It allowed for a late commit only during an injected fault, and up to 5 s. A leader that loses its majority by starvation commits its last entry much later.
- **Reproduction:** Too little CPU time alone did not repeat it: two runs, on 2 cores and on 4 beside 80 busy loops, had no unplanned election. Pausing nodes for 25 s without telling the benchmark did. The reported receipt was sent at 1.6 s, and was answered as both saved and credited at 27.4 s. The original run left no history, so its cause is inferred from this one.
- **Fix:** The checker allows for any stall that the source's own seals prove, and reports the receipt as excused. Three such runs then had no violation, and one of them 3 excused receipts.
- **Cost:** See [the changed checks](../changed-checks.md).
- **Test:** `a_stalled_source_excuses_a_delay_only_for_the_length_of_its_stall`.
