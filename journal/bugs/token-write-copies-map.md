# Each token write copied the whole map into every shard

- **Found by:** a model, with 512 shards on 500 machines, which stalled for 1 to 2 s.
- **Showed as:** With 2,048 shards on six nodes, each token write added about 100 MB of writes, and the first one added 770 MB of memory.
- **Cause:** Every shard [commits the tokens](../revocation.md), as a whole map, whose placement grows with the shards. Each replica decoded and kept its own copy.
- **Fix:** From cluster version 9 on, a shard that has a map logs only the changed elements, with the revision of their base. A node's replicas share each decoded map, at any version.
- **Rejected:** Logging only the tokens. A shard's map also returns lost nodes, assets and settings to a recovered shard 0.
- **Measured:** In the simulator, with 250 tokens, a revocation adds 1,216 bytes of traffic per shard instead of 19,554. On six nodes with 2,048 shards, the first write adds 160 MB of memory, and
  later ones about 2 MB of writes. Those were single runs of the dev profile, at load averages of 225 and 82, so their delays are not comparable. The 500 machines were not run again.
- **Cost:** A new form of log entry. A leader compares and checksums the map for each write.
- **Remains:** A shard's first map, and each of its snapshots, hold the whole map. So does each write once 16,384 tokens displace the oldest, since every index then changes.
- **Tests:** `from_version_9_on_a_token_write_logs_only_its_change_in_the_other_shards`, and those of `map_entry.rs`.
