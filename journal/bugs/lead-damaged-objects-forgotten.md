# Damage to archived objects was forgotten at a restart

- **Found by:** a model tester, by reading the code.
- **Showed as:** The cluster was `healthy` again until the scrubber reached the object.
- **Cause:** The names were only in memory.
- **Fix:** Each replica keeps them in `damaged-objects-SSSS`, and reads that at its first tick. A failed write is not retried, so that it cannot delay the writes that free a full disk.
- **Cost:** One small file per damaged shard.
- **Test:** `a_damaged_object_stays_reported_after_every_node_restarts`.
