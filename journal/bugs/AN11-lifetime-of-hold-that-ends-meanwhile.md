# A changed lifetime was replayed if the hold ended meanwhile

- **Found by:** the simulator's check of changed resends, at one of the fixed seeds, after a change of timing.
- **Showed as:** A hold was resent with a lifetime of 3,001 ms instead of 3,000, and got a replay instead of `id_conflict`.
- **Cause:** A request skipped the history of a hold that was open when it arrived. If the hold had ended by its decision, the lifetime was neither in memory nor in the records found.
- **Fix:** A creation always looks its id up.
- **Cost:** The resend of an old open hold may read the history.
- **Test:** `a_resent_creation_looks_up_the_lifetime_although_its_hold_is_still_open`.
