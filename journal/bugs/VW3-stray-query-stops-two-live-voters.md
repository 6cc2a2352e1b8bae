# VW3. A drill that reaches the live nodes within 5 s of its stray query stops two intact voters

- **Found by:** a model tester of `36dbaa3`, on real nodes. It is a regression: `3248659` kept serving in 3 of 3 runs.
- **Shows as:** One of three live nodes is down. Images of the other two boot for 3 s without isolation, are restarted in isolation, and reach the live nodes 2 s later, while new connections
  between the live nodes fail for 1.5 s. Neither shard answered for the 25 s after the drill's stop, in 3 of 3 runs. The cluster is healthy once the third voter starts, and nothing is lost.
  With the contact after 8 s, it kept serving in 2 of 2.
- **Cause:** The stray query is pending for `QUERY_TIMEOUT`, so the clone's boot epoch counts as a real start. The live voters ignore each other, and their comparison needs all voters.
- **Status:** Open. Isolate a drill's images before their first start.
- **Attempt:** Until `36dbaa3`, the original's next report cancelled the query ([UW4](UW4-stray-query-stops-live-nodes.md)). A real image then passed for a drill's, which [lost a confirmed payment](TS1-resumed-original-votes.md).
  The witness receives the same messages in both cases: a query, the original's report, and a higher boot epoch. An outage is better than that loss.
- **Idea, untested:** Put the query's nonce into each report, which changes the protocol.
- **Test:** `known_issue_a_drills_report_within_5_s_of_a_stray_query_makes_a_witness_ignore_a_live_voter` is the case that `36dbaa3` removed from `a_vote_counts_unless_a_copy_has_taken_over_the_voter`.
