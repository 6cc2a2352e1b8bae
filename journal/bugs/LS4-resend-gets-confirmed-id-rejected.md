# LS4, LS5, KA23: `resend` got a confirmed id rejected for good

- **Found by** model testers.
- **Showed as** a stored `insufficient_funds`, for a transaction through a debtor (LS4) or beside a client that took the payer's funds for a moment (LS5, KA23).
- **Cause.** The command judged by its own model of balances, and then sent an ordinary transfer.
- **Fix.** The operation `Resend` records no failure. See [the design](../resend-order.md).
- **Cost.** `resend` needs an admin token and cluster version 9.
- **Test.** `a_concurrent_debit_leaves_the_id_of_a_resent_transfer_unused` and `resend::histories` in the command line's tests, and `a_failure_leaves_no_record` in the ledger's.
