# KA15. A source charged the base fee of a seal that was not committed

- **Found by:** simulator seed 72073130. A model tester found the cause by reading.
- **Showed as:** A fee of 2 that no committed base fee and no bid explained.
- **Cause:** Building a seal changes the leader's base fee at once. The feedback of an earlier entry read that field when the entry completed, while the seal was in flight and could be lost.
- **Fix:** A reply keeps the base fee from when its entry was built, which is committed when the reply leaves.
- **Cost:** A source may hear of a new base fee one commit later.
- **Test:** `the_base_fee_of_a_seal_that_never_commits_is_neither_charged_nor_quoted` in the ledger's `fees.rs`, which stops the destination's leader at each tick of six blocks.
  It replaces the seed's expected failure, since the fix changes that seed's run.
