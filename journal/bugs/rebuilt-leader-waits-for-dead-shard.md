# A rebuilt replica waited 5 s for a dead shard

- **Found by:** a model, with the simulator's [pairs of faults](../link-views.md).
- **Showed as:** A healthy shard saved nothing for 5 s after a rebuild, while another shard was down.
- **Cause:** A leader tells its members only periodically that the shard has been compared with its peers. A new preferred leader could take over before that notice, and asked every shard again.
- **Fix:** The leader also sends it during a membership change and a handover.
- **Cost:** One small message per member and tick at those times.
- **Test:** `a_new_replica_serves_at_once_beside_a_dead_shard`.
