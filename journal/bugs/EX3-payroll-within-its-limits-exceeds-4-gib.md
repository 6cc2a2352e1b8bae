# EX3: drafts within their limits took a node past 4 GiB

- **Found by** a model tester.
- **Symptom.** Seven drafts of 195 MiB on two shards, and a rebuild, took nodes to 5 to 6.3 GiB. Under a cap of 4 GiB they aborted without any fault.
- **Cause.** The limits were per shard, whatever a node's replicas. A checkpoint and an export each copied the whole state into a growing buffer, an install made three copies, and a start or a scrub two.
- **Fix.** Payroll memory and open holds are limited by node, and snapshots are streamed. See [the limits of replicated state](../replicated-state-limits.md). The tester's script now peaks at 1.2 to 1.6 GiB.
- **Cost.** A node takes 1 GiB of payroll data and 1,048,576 holds, plus their reserve, unless its tuning raises that. A client that fills them affects every shard of those nodes, not one. Each tick carries one more small message per peer, from cluster version 9.
- **Tests.** `crates/simulator/tests/simulator/state_limits.rs`, and `a_snapshot_shares_the_rows_of_drafts_and_runs_and_is_decoded_from_its_parts` in `crates/ledger/tests/ledger/payroll/runs/memory.rs`.
