# `resend` exited with 3 for ever for the capture of a frozen payer

**Found by** a model tester of the operator's tools.

**How it showed.** The runbook's loop never ended, although a transfer of that payer is withheld with exit code 1.

**Cause.** `send_captures` stopped retrying at `account_frozen`, but kept `retry_later` as the outcome.

**Fix.** The capture is withheld. It costs nothing.

**Test.** `resend_withholds_the_capture_of_a_frozen_payer`.
