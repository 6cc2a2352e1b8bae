# EX4: concurrent commits of one draft exhausted a node

- **Found by:** a model.
- **Showed as:** 32 copies of the commit of a draft of 57 MiB grew a node by 2,221 MiB.
- **Cause:** A commit was admitted by its row count. Its memory also followed the references, the payer's other recent batches, its unrecorded debits, the look-alikes of its external ids, and messages that quoted a whole reference once per row.
- **Fix:** A commit reserves its memory from its token's budget, and charges each page before it decodes it. Other batches and look-alikes are compared in parts, and only the first 100 problems keep a message. The node now grows by 398 MiB. See [the memory of payroll jobs](../payroll-jobs.md).
- **Cost:** A commit whose rows average over 64 bytes starts again with a larger reservation. A message quotes 60 characters of a reference, and at most 100 repeated batches are listed.
- **Test:** `long_references_are_charged_before_a_draft_is_checked` and `unrecorded_debits_are_charged_and_only_the_first_problems_are_described` in `crates/payroll/tests/mock_shard.rs`, and `a_draft_with_long_references_is_committed_and_read_in_a_larger_reservation`.
