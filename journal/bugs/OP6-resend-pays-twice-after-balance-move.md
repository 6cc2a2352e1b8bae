# OP6: a repeated `resend` paid twice after a balance was moved

- **Found by** a model tester.
- **Showed as** a second payment of each row of a restored account, once the list had a transfer from it to the new owner of its external id.
- **Cause.** That owner was taken for a renumbering if it was any party of a paid row.
- **Fix.** It must have the listed id's side of the row. If the listed id has paid rows too, nothing is sent. See [the design](../resend-identities.md).
- **Cost.** The statements of both accounts are read, instead of a lookup for each row.
- **Test.** `a_payment_to_the_new_owner_of_an_external_id_renumbers_no_account`.
