# Concurrent token writes starve (open)

- **Found by:** a model tester, as a lead.
- **Showed as:** 64 clients each created and revoked three tokens, on three nodes of a busy machine. Some writes timed out after 10 s with 503 or exit code 4, while the median took 0.2 to 2.8 s. No answer was wrong.
- **Cause:** A write is a compare-and-swap of the whole cluster map, so one wins per commit and no order is kept. At about 20 commits per second, 64 clients wait 3 s on average, and the tail passes the timeout.
- **Attempt:** The longest retry delay halved with each second that a write had waited, to favour the oldest. It was reverted: waiting clients soon all retry once per round trip, and the race is a lottery again. Timeouts of 384 writes, in two runs each, alternately and under varying load:

  | Client | Backoff | Shrinking delay |
  |---|---|---|
  | HTTP | 38, 15 | 18, 23 |
  | Command line | 36, 24 | 23, 15 |

- **Not tried:** An operation that the leader of shard 0 queues and applies to its latest map. It needs a precondition per token name in place of `map_version`, to keep [delayed copies](N77b-late-token-creation.md) harmless.
- **Test:** `known_issue_a_token_write_starves_behind_later_ones`, in which a mock cluster lets other writes win.
