# CT2. A corrupt TLS record raised `SSLError`

- **Found by:** a model.
- **Showed as:** One flipped bit made `send_transfer` raise `ssl.SSLError` for a paid transfer. A response with too few results raised `ValueError`, and a 3xx was an `ApiError`, which says that nothing changed. TypeScript had `TypeError` for `null`, and the same 3xx.
- **Cause:** The client caught only the errors that httpx maps, and trusted the shape of a decoded response.
- **Fix:** Every error of a connection ends its attempt and closes it. Results are checked against their rows, and only a 4xx is a refusal. Python checks the type of every row before it pays the first.
- **Cost:** A redirect is retried until the timeout.
- **Test:** `test_a_corrupt_tls_record_is_resent` and `test_a_replaced_response_is_resent` in the clients' shared suite.
