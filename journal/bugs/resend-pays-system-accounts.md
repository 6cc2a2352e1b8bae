# `resend` used up the ids of rows that pay a system account

- **Found by:** a model tester of the clients, as a lead.
- **Showed as:** `resend` accepted a split with a leg to the issuer or a fee account, which the other interfaces refuse. It sent a row to the recovery account, whose id the ledger then rejected for good.
- **Cause:** The file reader did not check the payees of legs. The client derives the recovery account from an audit, so `resend` took it for an account that can be paid.
- **Fix:** A leg to the issuer or a fee account is bad input, and a transfer or a leg to the recovery account is withheld as `unknown_account`.
- **Cost:** None.
- **Test:** `a_system_account_that_cannot_be_paid_leaves_the_id_unused`.
