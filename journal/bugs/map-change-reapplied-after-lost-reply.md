# A drain whose reply was lost was applied again after a confirmed `--cancel`

- **Found by:** a model tester of the operator's tools.
- **Showed as:** After a failover of shard 0 the node was `draining` again, and the first command exited with 0. A `--cancel` could end a later drain in the same way.
- **Cause:** `commit_map_change` took the conflict of a resent update for a lost race, and ran the change on the newer map. The changes are idempotent, but do not commute.
  `update_checked_map` also replaced an unknown outcome with a refusal, which it retried.
- **Fix:** After an attempt that may have been committed, the next map decides. If it has the change, the call succeeds. If its version is at most the proposal's,
  the attempt was not committed, and the call repeats it. Otherwise the outcome is unknown. Token creations and revocations cannot be undone, so they are always repeated.
- **Options:** An id per update in the map would decide every case, but changes a stored layout. An unknown outcome after every lost reply would fail ordinary failovers.
- **Cost:** A command exits with 4 if a failover drops its update and two other updates are committed before it reads the map again.
- **Tests:** `a_map_update_whose_response_is_lost_does_not_undo_a_later_one`, `a_map_update_succeeds_after_a_failover_if_the_map_shows_its_outcome` and
  `token_writes_succeed_after_a_failover_and_several_later_updates`.
