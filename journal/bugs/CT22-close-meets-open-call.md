# CT22. `close()` made open calls raise

- **Found by:** a model.
- **Showed as:** Python raised httpx's `RuntimeError` for a transfer that may have been paid. TypeScript reported the later batches of a list as `refused`. A cancelled TLS handshake left its socket open.
- **Cause:** A close only shut the HTTP client, and the next resend met it.
- **Fix:** A close ends every attempt and every backoff, so open calls end as at their timeout. A later call raises `UnavailableError`, which in Python is still a `RuntimeError`. The clients close the sockets that httpcore and undici leave behind.
- **Cost:** None.
- **Test:** `test_a_close_ends_open_calls_as_their_timeout_would` and `test_faults_and_a_close_give_true_results_and_leak_no_descriptor` in the clients' shared suite.
