# A test's bulk load was refused on a starved machine

- **Found by:** CI, at a load average near 200.
- **Showed as:** `a_lost_archive_is_refilled_if_any_replica_has_each_segment` failed in its setup. On starved cores, 11 of 22 runs got `retry_later` with `destination_unavailable`.
- **Cause:** It sends 1.28 million transfers at once, and required every first answer to be `credited`. A destination that is silent for 3 s is refused by design ([N56](N56-silent-destination-debits.md)).
- **Fix:** The tests' bulk loads resend that one result, as any client must. Every transfer must still be credited, and any other result fails.
- **Test:** The same one. The repeated runs also found [a fault in the refill](refill-misses-local-segments.md).
