# N42. Token changes stopped every replica move

- **Found by:** a model tester with a record of requests.
- **Showed as:** With one new token every 0.4 s, no replica of a dead or draining node moved in 90 s.
- **Cause:** A report counted only if it had the map's current version, which every token raises.
- **Fix:** The controller compares it with the version at which it first saw the shard's placement.
- **Cost:** None.
- **Test:** `a_drain_proceeds_while_tokens_change`.
