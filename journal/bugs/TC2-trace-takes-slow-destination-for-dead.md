# A trace said `destination_unavailable` of a slow destination

- **Found by:** a model tester of the core, on real nodes.
- **Showed as:** With syncs of 700 ms, all 40 traces named an outage, although the destination kept its leader.
- **Cause:** The destination's read had a fixed timeout of 2 s.
- **Fix:** The read has the client's timeout, and ends early only if the replicas show 2 s without a leader, as for a [cancel](CL6-cancel-search.md).
- **Cost:** A trace waits for the whole timeout if the destination has a leader or a majority, and still does not answer.
- **Test:** `trace_tells_a_slow_destination_from_one_without_a_leader`.
