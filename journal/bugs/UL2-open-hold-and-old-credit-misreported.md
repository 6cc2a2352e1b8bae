# The search showed an open hold as "No outcome", and an old credit as cancelled

- **Found by:** a model tester of the clients, in Chromium on real nodes.
- **Showed as:** The dashboard and `bursa trace` said of an open hold that an attempt may be in progress, and the command advised a cancel, which voids it.
  After a refused cancel that named the payee, a paid transfer with over 20,000 later lines was shown only as "Rejected: cancelled".
- **Cause:** Both read only the trace, which an open hold does not have. The search fell back to the payee's own rejection as if that were the transfer.
- **Fix:** Without a trace, both read the hold. The account view shows the held amount. A cancelled id is shown "As payer", beside how far the credits were searched.
- **Options:** A trace stage for holds would change the documented 404 and exit code 4, on which programs may rely. Searching the whole statement is unbounded.
- **Risk:** Reads only. A system account has no holds and must not fail the new read, which both tests check.
- **Cost:** One more read for an id without a trace.
- **Tests:** `the_trace_command_names_an_open_hold_and_advises_no_cancel`, `test_open_hold_is_shown_until_its_capture`, `test_cancel_by_the_payee_does_not_stand_for_a_credit_beyond_the_searched_lines`.
