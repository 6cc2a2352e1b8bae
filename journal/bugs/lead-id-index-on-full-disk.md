# The id index could not load on a full disk

- **Found by:** a model tester, by reading the code.
- **Showed as:** After a restart without a free byte, no id could be checked and nothing was evicted.
- **Cause:** An index that is ahead of the snapshot is truncated at load, and the load failed unless it could save that.
- **Fix:** It deletes the stored manifest instead, and saves it once there is space.
- **Cost:** A second restart before then rebuilds the index.
- **Test:** `an_index_that_is_ahead_of_its_history_loads_on_a_full_disk`.
