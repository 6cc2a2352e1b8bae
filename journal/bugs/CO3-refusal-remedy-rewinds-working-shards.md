# CO3. Following a refusal of `recover-shard --all` rewound working shards

- **Found by:** a model tester of the core.
- **Showed as:** The refusal for an electing shard said to stop a node and repeat the command. That took the majority from two working shards, and the repeated `--all` recovered them too.
- **Cause:** The refusal and the runbook ignored the stopped node's other shards.
- **Fix:** Both say to recover that shard by its number, and to start the stopped nodes before any `--all`.
- **Options:** The command cannot tell a stopped node from a lost one, so it cannot refuse the second `--all`. An override of the refusal is what [rewound a working shard](recovery-during-leadership-transfer.md) before.
- **Cost:** The other shards are unavailable while the node is stopped, and the recovery exits with 3 if it needs them to reconcile.
- **Test:** `the_refusal_during_an_election_limits_the_next_recovery_to_its_shard`.
