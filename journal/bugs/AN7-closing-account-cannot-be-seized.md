# AN7. A closure put money beyond a seizure and a limit

- **Found by:** a model tester of the wallet operations.
- **Showed as:** A holder started a closure beside an open hold. After a freeze and a void, the seizure got `account_closed`, and only the unfreeze moved the money, to the holder's target. A limit that was set meanwhile did not bind the sweep.
- **Cause:** A closing account could pay only captures. The limit was checked only when the closure began.
- **Fix:** A closing account can be seized. From cluster version 9, a limit blocks the sweep of a closure that no admin began, as a freeze does, and `blocked_by` is `account_limited`. A recovery does not count a restored seizure as swept.
- **Cost:** An admin must clear such a limit before the closure completes. The checkers now allow both.
- **Tests:** `the_money_of_a_closing_account_can_be_seized_until_it_is_swept` and `a_limit_that_is_set_during_a_closure_blocks_the_sweep_until_it_is_cleared`.
