# `resend` gave up on congested captures, and took a split for a capture

Found by a model tester, by reading the code.

**Symptom.** Under congestion one run paid 55 of 500 captures. A split whose id and first payee were a hold's was sent as that hold's capture.

**Cause.** Captures were sent once, for any conflict with the same payee.

**Fix.** They are repeated like transfers, and only a row without details can be one.

**Cost.** None.

**Test.** `resend_waits_out_congestion_for_captures_and_takes_no_split_for_one` in `cli/tests/backup`.
