# A rejected transaction showed other payers' amounts (EX22)

- **Found by:** a model, by reading the code.
- **Showed as:** A token for one account traced a rejected transaction, and got the total of all postings, with a house account's 987,654.
- **Cause:** A rejection is one record with that total, and names no other payer, so the check of the payers found nothing to refuse.
- **Fix:** A token that is limited to accounts gets the amount 0 for a rejection with several postings, over HTTP and the binary protocol. That also covers the records of 0.4.0.
- **Cost:** The record does not tell a split from a transaction, so the total of the token's own rejected split is hidden too.
- **Test:** `a_limited_token_does_not_get_the_total_of_a_rejected_transaction`.
