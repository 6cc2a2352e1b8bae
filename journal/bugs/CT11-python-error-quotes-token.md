# CT11. An error quoted the token

- **Found by:** a model.
- **Showed as:** A token with a trailing newline was retried until the timeout, and then appeared in `UnavailableError`.
- **Cause:** The token was not checked, and the error quoted that of h11, which quotes the header.
- **Fix:** The constructor refuses such a token, and an invalid endpoint. Only errors of the network or of TLS are quoted, since a parser's can hold a secret.
- **Cost:** A protocol error gives only its type.
- **Test:** `test_an_invalid_token_is_refused_and_not_quoted` in the clients' shared suite.
