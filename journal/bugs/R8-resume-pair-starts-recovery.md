# R8. `resume-pair` started a recovery

- **Found by:** a model, by reading the code.
- **Showed as:** It needed no `--accept-data-loss`, although its help said that it only waits.
- **Cause:** A rewound leader took the request as the operator's consent.
- **Fix:** That path is removed. See [operator-recovery.md](../operator-recovery.md).
- **Cost:** A rewound shard needs `recover-shard`.
- **Test:** `a_rolled_back_shard_serves_nothing_before_its_running_peer_has_answered`.
