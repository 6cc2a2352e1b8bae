# A freeze was confirmed, but not applied, if an unfreeze shared its entry

**Found by** a model tester of the clients, in the fix of N17.

**How it showed.** A proxy delivered an unfreeze that had timed out just before a later freeze. The freeze got 200, and 11 of 40 accounts could pay.

**Cause.** The freeze lost its version to the unfreeze, and was compared with the state before the entry. So it passed for a request that changes nothing.

**Fix.** It is also compared with the state after the entry's updates, and is a conflict if they differ. The client then reads again, and freezes.

**Cost.** None was measured. Only a second request for one account in one entry scans the entry's updates.

**Test.** `a_freeze_that_follows_an_unfreeze_in_one_entry_is_a_conflict`.
