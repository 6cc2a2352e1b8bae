# E2. A frozen account was swept to a target that no admin had named

Found by a model tester of the clients.

**Symptom.** An admin closed a frozen account and unfroze it. A later freeze did not stop the sweep, even after the owner had changed the target.

**Cause.** `may_sweep_frozen` was only ever set.

**Fix.** Each freeze or unfreeze clears it, and a change of target replaces it. A close request also sees a freeze that precedes it in the same entry: before, a `transfer` token could start the closure of an account whose freeze was answered with the status `open`.

**Cost.** None.

**Test.** `the_permission_to_sweep_a_frozen_account_covers_no_later_freeze` and `a_freeze_refuses_a_later_close_request_of_the_same_entry` in the ledger's tests.
