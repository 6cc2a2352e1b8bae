# CT7. A TypeScript long poll ended after a failover

- **Found by:** a model.
- **Showed as:** `followStatement` threw `UnavailableError` although a healthy node had the resend.
- **Cause:** Each resend asked for the whole `wait_ms` again, but the call had time for only one wait.
- **Fix:** As in Python, a wait is divided into polls of at most 5 s and a quarter of the timeout.
- **Cost:** A long wait takes several requests.
- **Test:** `test_a_long_poll_that_fails_at_its_end_is_resent` in the clients' shared suite.
