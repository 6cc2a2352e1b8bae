# A restarted replica listed more than 64 damaged objects

- **Found by:** CI, on a loaded machine.
- **Showed as:** `a_repair_checks_every_object_if_a_replica_cannot_list_all_damage` waited in vain for a list of exactly 64. The node had logged a missing object 19 ms after its start, which a full list would have refused.
- **Cause:** The saved list loads in a background job, and was added to the names found before then without regard to the maximum. Each restart could add more.
- **Fix:** The load keeps the maximum, and prefers the saved names. A full list makes `repair-archive` check every object, so it misses no dropped name.
- **Cost:** None.
- **Test:** `a_load_keeps_earlier_names_only_up_to_the_maximum`.
