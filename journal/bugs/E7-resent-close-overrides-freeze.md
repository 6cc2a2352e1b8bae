# E7. A resent close request overrode a later freeze

Found by a model tester of the clients.

**Symptom.** The Python client resent one `close_account` call after a timeout, and the account, frozen meanwhile, was swept.

**Cause.** An admin's repetition of the request was the way to override such a freeze, and a resend looks the same.

**Fix.** A request for the current target only returns the closure. So a resend with a `transfer` token no longer gets 403 either.

**Options.** An explicit flag would keep the override, but adds a field to four interfaces, and a resend with the flag would still override a later freeze. A version precondition does not help a client that reads the version again after a conflict.

**Cost.** To sweep an account that was frozen after its closure began, an admin unfreezes it. It still cannot pay, but its open holds can be captured.

**Test.** `a_freeze_stops_the_sweep_whoever_resends_the_request` in the ledger's tests. It replaces the test of the override.
