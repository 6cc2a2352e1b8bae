# AN10: a trace said `credited`, and a later lookup `saved`

- **Found by** a model tester, with no fault.
- **Cause.** The trace took its stage from the destination's counter, which the source had not learned yet. A split's trace also took its result from an earlier read than its legs.
- **Fix.** Only the source's answer makes a stage `credited`. Until then the receipt stays `queued` with no receipts ahead, since a new stage would break programs that list the stages. A split's result is combined from its legs, by the ledger's own function.
- **Cost.** The stage follows the credit by one message, or for as long as the source cannot hear the destination.
- **Test.** `trace_is_not_credited_while_the_source_says_saved` in `crates/client/tests/slow_shards.rs`. The promise check traces saved transfers until they are credited, and then looks them up.
