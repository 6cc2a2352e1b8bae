# No critical alert fires when every node is down

- **Found by:** a model tester, with Prometheus and real nodes.
- **Showed as:** With all three nodes killed, only warnings fired, after 2 minutes. A firing `BursaShardLeaderless` resolved when the last node failed.
- **Cause:** The rule subtracted two aggregates, which are empty without a successful scrape.
- **Fix:** The rule also matches `absent(bursa_replica_is_leader)`. Both sides have no labels, so a firing alert continues without a gap. The number of shards is unknown then, so the value is -1 and the summary differs.
- **Cost:** The alert also fires if Prometheus can scrape no node of a working cluster, for example with a revoked token.
- **Tests:** The last two cases of `deploy/alerts.test.yml`.
