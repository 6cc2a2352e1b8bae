# A reconciling shard was reported as leaderless

- **Found by:** a model tester of the core, on real nodes.
- **Showed as:** While a recovered shard waited for others, `GET /v1/shards/1` was a 503, and a trace said `destination_unavailable` instead of `pair_halted`.
- **Cause:** A closed shard refuses the read with which clients confirm a leader. A client that had lost the leader found none until the shard opened.
- **Fix:** After such a refusal, the search asks that node for the shard's status, which only a confirmed leader answers.
- **Options:** Taking the refusal itself as confirmation would let a starting node, which refuses at once, hide the real leader.
- **Cost:** Requests to a closed shard are sent and refused with a backoff, instead of waiting in the client.
- **Test:** `the_status_of_a_closed_shard_is_read_after_it_has_refused_a_request`.
