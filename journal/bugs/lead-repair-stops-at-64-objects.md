# `repair-archive` exited with 0 after 64 objects

- **Found by:** a model, as a lead from the code.
- **Showed as:** It left the damage that a full list had no room for.
- **Cause:** Without `--all` it repairs the objects that the replicas list, which are at most 64 each.
- **Fix:** If a list is full, the command checks every object, as with `--all`.
- **Cost:** It then reads the whole archive.
- **Test:** `a_repair_checks_every_object_if_a_replica_cannot_list_all_damage`.
