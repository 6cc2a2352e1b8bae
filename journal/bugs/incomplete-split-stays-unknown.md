# An incomplete split stays `unknown` if a missing leg's payee is closed or lost (open)

- **Found by:** a model tester of the core.
- **Showed as:** a recovery kept a split's remote leg and lost its local one, whose payee was then closed. Every resend and cancel gave `unknown` on a healthy cluster. The payer kept the missing leg's money.
- **Cause:** `Decisions::reject` turns every rejection of a partly paid split into `unknown`, also for the permanent reasons `account_closed` and `unknown_account`.
- **Options:** each final result states that all legs are paid, or none. Neither is true, and neither can be made true.

  | Option | Why not |
  |---|---|
  | `rejected` or `cancelled` | The client pays again under a new id, so the restored legs are paid twice. |
  | `credited` without the leg | It confirms a payment that the ledger does not have. |
  | Pay the closed account, and sweep it again | It breaks a closure that was confirmed after the recovery. A lost account cannot be paid at all. |
  | Reverse the paid legs, then reject | It revokes confirmed credits, which the payees may have spent. |
  | A new final status for a partial payment | It would be true, but changes the protocol and every client. A client that takes an unfamiliar status for a failure pays twice. |
- **Attempt:** The resend paid the missing leg to the closed account. It was `credited`, and the shard swept the money on within 5 blocks. But until then the account read
  `closed` with a balance of 10, which breaks the promise of a closure. The ledger does not know the lost leg, so the payer could also name any closed account. It was undone.
- **Fix:** None for the unchanged resend. `unknown` is the only existing result that is not false. The trace is `incomplete` and lists the paid legs, so the payer can stop resending.
  A resend under the same id that names another payee for each such leg pays only the missing legs, and makes the split `credited`. The original legs are then an `id_conflict`.
- **Test:** `known_issue_an_incomplete_split_stays_unknown_if_the_payee_of_a_lost_leg_is_closed` in the ledger's tests. It also requires that the resend moves no money.
  `a_resend_with_another_payee_for_the_lost_leg_completes_a_split` covers the way out.
