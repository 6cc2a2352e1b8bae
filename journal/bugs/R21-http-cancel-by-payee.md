# R21. An HTTP cancel that named the payee answered `cancelled` (partly open)

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** The payment stayed paid.
- **Cause:** Only the command line looked for an incoming transfer.
- **Fix:** The client library does, so HTTP answers 409. [N74](N74-cancel-by-payee.md) has what remains. See [limited-tokens.md](../limited-tokens.md).
- **Test:** `cancel_that_names_the_payee_reports_the_payer`.
