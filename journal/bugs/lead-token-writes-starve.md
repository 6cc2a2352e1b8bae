# Concurrent token writes starve

- **Found by:** a model tester, as a lead.
- **Showed as:** 64 clients each created and revoked three tokens, on three nodes of a busy machine. Some writes timed out after 10 s with 503 or exit code 4, while the median took 0.2 to 2.8 s. No answer was wrong.
- **Cause:** A write is a compare-and-swap of the whole cluster map, so one wins per commit and no order is kept. At about 20 commits per second, 64 clients wait 3 s on average, and the tail passes the timeout.
- **Attempt:** The longest retry delay halved with each second that a write had waited, to favour the oldest. It was reverted: waiting clients soon all retry once per round trip, and the race is a lottery again. Timeouts of 384 writes, in two runs each, alternately and under varying load:

  | Client | Backoff | Shrinking delay |
  |---|---|---|
  | HTTP | 38, 15 | 18, 23 |
  | Command line | 36, 24 | 23, 15 |

- **Fix:** A client and its clones make their token writes one at a time, in order of arrival. A node's HTTP requests share one client, so at most one write per node races.
  With 200 HTTP clients on three nodes, 65 of 1,200 writes got a 503 before, and none after. The median rose from 0.5 to 4.6 s, since no write overtakes another,
  and the run took 32 s instead of 21 s. Those are single runs on a busy machine.
- **Risks:** A write that waits for a dead shard 0 holds up the others. One timeout covers the wait and the first read, and a write that times out there has sent nothing.
  A revocation leaves the queue before it waits for the other shards, so a dead one blocks no other write.
- **What remains:** Separate processes, such as dozens of `bursa token` commands, still race.
- **Not tried:** An operation that the leader of shard 0 queues and applies to its latest map. It needs a precondition per token name in place of `map_version`, to keep [delayed copies](N77b-late-token-creation.md) harmless.
- **Test:** `concurrent_token_writes_of_one_client_commit_in_order_without_a_conflict` and `queued_token_writes_end_at_their_own_timeout`. The rest has
  `known_issue_a_token_write_starves_behind_later_ones`, in which a mock cluster lets other writes win.
