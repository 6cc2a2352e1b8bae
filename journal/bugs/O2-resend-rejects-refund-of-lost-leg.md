# O2. `resend` got a confirmed refund rejected for good

Found by a model tester of the operator's tools.

**Symptom.** A recovery restored one leg of a split. `resend` then sent the refund of another leg before that leg was paid.

**Cause.** A split with any restored leg counted as settled, and any paid leg counted as the refund's original.

**Fix.** A split that lacks legs stays in its payer's queue, so its refunds wait for it. An original that the files lack must have a paid leg to the refunder.

**Cost.** One more lookup per such split.

**Test.** `resend_completes_a_restored_split_after_its_funds_and_before_its_refund` in `cli/tests/rewinds.rs`.
