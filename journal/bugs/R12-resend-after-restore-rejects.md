# R12. The documented resend after a restore rejected paid transfers

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** 48 of a chain of 49 were rejected for good.
- **Cause:** A batch does not wait for the credit that funds its next transfer.
- **Fix:** `bursa resend` sends only what the ledger would accept now. See [backup.md](../backup.md).
- **Cost:** Other clients must stay out meanwhile.
- **Test:** `the_runbook_ends_with_every_transfer_paid_once`, `resend_uses_no_id_that_the_ledger_would_reject`.
