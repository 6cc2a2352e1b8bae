# N45. Two concurrent drains never ended

- **Found by:** a model tester of the public interfaces.
- **Showed as:** Both nodes stayed `draining` on a cluster of four.
- **Cause:** Capacity was checked before the map update, and only for the one node. So even in sequence, a drain could take the only target of a running one.
- **Fix:** Inside the update, every draining node is evacuated on a copy of the map.
- **Cost:** None.
- **Test:** `a_drain_does_not_take_the_only_target_of_another`.
