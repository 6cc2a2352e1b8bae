# A late first start was suspected of being reported as a rollback

- **Found by:** a model tester of the peers, as a lead.
- **Checked:** Node 3 of four real nodes first started after six transfers, on the original and on a copy of its `state/`, with `dead_node_timeout_ms` both elapsed and not. None of the four runs reported a rollback.
- **Showed as:** `evidence=DiskRollback` only if the node had first run with an empty `state/`, and then got the one from `init`. Its replicas were rebuilt, the cluster became `healthy` with all six transfers, and the audit passed.
- **Cause:** A node that runs on another disk has its witnesses record the first state as replaced, so that a [redeployed first state](N3-redeployed-first-state.md) does not serve. That state is older than what the node has acknowledged, so the report is correct.
- **Fix:** None. [Deploying](../../docs/operating.md#deploy) describes the rebuild.
