# OP4: a second `resend` gave a renumbered account a third id

- **Found by** a model tester.
- **Showed as** a top-up that was paid to a third account, while the second kept the debt of what it had spent.
- **Cause.** The second id was found only by a restored payment that the list had under the first, and `accounts.csv` could not have both.
- **Fix.** An unlisted account that may be that id stops the command, and the column `former_account` relates the two. See [the design](../resend-identities.md).
- **Cost.** After a second recovery, `accounts.csv` must list the newer accounts that have lost their external ids and have payments.
- **Test.** `an_account_that_may_be_an_earlier_new_id_stops_the_resend_until_it_is_listed`.
