# The text of `retained show` lacked details

Found by a model tester, by reading the code.

**Symptom.** The table had no reference, `refund_of` or leg, so a resend that was written from it would be another transfer.

**Cause.** Only the JSON had them.

**Fix.** The table has the columns that `resend` reads.

**Cost.** None.

**Test.** The test of retained histories in `cli/tests/operator_commands`.
