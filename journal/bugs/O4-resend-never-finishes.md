# O4. `resend` never finished after a partly restored split

Found by a model tester of the operator's tools.

**Symptom.** Every run exited with 4 and paid nothing.

**Cause.** The split was sent first and without a check of funds. Its outcome was `unknown`, which postponed the transfers that would have funded it.

**Fix.** As for O2. The split needs the sum of its missing legs.

**Cost.** None.

**Test.** `resend_completes_a_restored_split_after_its_funds_and_before_its_refund` in `cli/tests/rewinds.rs`.
