# N43. A dead node was not replaced while an added node had never started

- **Found by:** a model tester of the operator's tools.
- **Showed as:** Shards placed on `[0, 4, 3]`, with two of those silent, kept two live voters for good.
- **Cause:** The planner looked for a majority in the placement, although the voters still included the node that was being replaced. Shards that waited for a silent node or a stalled disk also used up the budget of copies.
- **Fix:** A recent report of the leader proves a majority. Shards that wait for such a node no longer count against rebuilds.
- **Cost:** While nodes have full or stalled disks, more rebuilds can run at once than the limit.
- **Test:** `a_dead_node_is_replaced_while_an_added_one_has_never_started`, `a_node_that_cannot_take_a_copy_gets_none_and_delays_no_rebuild`.
