# AN8. A refused write had taken effect

- **Found by:** a model tester of the wallet operations.
- **Showed as:** `PUT /limits` got 409, although its first attempt had been committed by the next leader and later replaced.
- **Cause:** A refusal after a dropped attempt counted as unknown only for three listed errors. The conflict of limits, that of a sweep target and payroll's refusals were not listed. A freeze in the same entry as its own resend also got a conflict.
- **Fix:** One exhaustive match classifies every error, so a new one cannot be forgotten. A payroll refusal after an attempt in doubt is an unknown outcome. The second copy of a freeze waits for the next entry, and then finds the requested state.
- **Cost:** A plain redirect looks like a dropped attempt, so such a refusal is a 503 if it is the first request after a change of leader.
- **Tests:** `a_refused_write_is_unknown_while_an_earlier_attempt_may_have_effect`, `a_refused_payroll_write_is_unknown_after_a_dropped_attempt` and `a_freeze_and_its_resend_in_one_entry_both_succeed`.
