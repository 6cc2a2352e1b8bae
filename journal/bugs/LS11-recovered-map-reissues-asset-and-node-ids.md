# LS11, KA33: a recovered cluster map issued lost asset and node ids again

- **Found by** a model tester.
- **Symptom.** A new asset took the id of a lost one, and 1,000 JPY on an intact shard read as 10.00 USD. `add-node` gave a new node the id of a lost one, whose certificate stayed valid.
- **Cause.** Shard 0 changed the map before the other shards' nodes had returned what it had lost. `add-node` renamed the directory that showed the id to be taken.
- **Fix.** Shard 0 adds no asset while it is closed, and no node before it has heard from every shard. `add-node` enters a lost node whose directory it finds as removed. See [the design](../recovered-ids.md).
- **Cost.** Both commands are unavailable during that part of a recovery.
- **Test.** `a_recovered_shard_issues_no_asset_or_node_id_before_it_has_reconciled`, in `crates/replica/src/shard_pipeline/tests.rs`, and `add_node_removes_the_node_of_a_reverted_addition_and_issues_a_new_id`, in `crates/cli/tests/cli/rewinds/operator_commands.rs`.
