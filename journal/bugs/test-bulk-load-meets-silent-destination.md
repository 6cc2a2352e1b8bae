# A test's bulk load was refused on a starved machine

- **Found by:** CI, at a load average near 200.
- **Showed as:** `a_lost_archive_is_refilled_if_any_replica_has_each_segment` failed in its setup. On starved cores, 11 of 22 runs got `retry_later` with `destination_unavailable`.
- **Cause:** It sends 1.28 million transfers at once, and required every first answer to be `credited`. A destination that is silent for 3 s is refused by design ([N56](N56-silent-destination-debits.md)).
- **Fix:** The tests' bulk loads resend that one result, as any client must, but only with evidence of the silence. Quotes probe each pair during the load, and a refusal fails the test unless the gap between two answers allows for 3 s, less three blocks. Every transfer must still be credited.
- **Cost:** The probes are further traffic, and a starved machine still excuses a spurious refusal. So the simulator runs the same load without probes, and permits none.
- **Test:** The same one. The repeated runs also found [a fault in the refill](refill-misses-local-segments.md).
  In the simulator: `a_bulk_load_on_a_healthy_cluster_meets_no_unavailable_destination` and `neither_a_busy_destination_nor_an_idle_one_is_unavailable`.
  With a leader that refused one transfer for no reason, the first of those failed, and so did the load of 1.28 million on real nodes. With one that ignored answers while more were due, the second failed.
