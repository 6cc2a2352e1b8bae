# N53. `/readyz` was 200 on a node that was far behind

- **Found by:** a model tester that stressed the cluster.
- **Showed as:** It was ready with none of 1,310,720 missed transfers applied.
- **Cause:** Readiness counted only the entries that the replica had received.
- **Fix:** A restarted follower is ready only once it has applied what it missed.
- **Test:** `a_follower_that_restarts_within_a_term_is_not_ready_until_it_has_caught_up`.
