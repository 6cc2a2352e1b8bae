# `BursaReplicaMismatch` missed a diverged shard 0

- **Found by:** a model, as a lead from the code.
- **Showed as:** Neither series of the alert was positive.
- **Cause:** Only the leader of shard 0 reports `bursa_cluster_mismatched_shards`, and a diverged shard has no leader.
- **Fix:** Each node counts its diverged replicas in `bursa_replica_stopped`.
- **Cost:** None.
- **Test:** `a_diverged_replica_counts_as_stopped`.
