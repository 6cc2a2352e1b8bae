# EX3: a follower's catch-up by snapshot exceeded 4 GiB

- **Found by** a model, while measuring the limits of replicated state.
- **Showed as:** With the payroll memory and the reserve of holds full, a follower that needed a snapshot aborted under a cap of 4 GiB.
- **Cause:** It kept its old state in memory beside the download and the decoded new state.
- **Fix:** Before the download, it writes its ledger to a temporary file and frees the holds and payrolls. It reloads them if the snapshot is not installed. See [the design](../replicated-state-limits.md#the-old-state-of-a-follower).
- **Cost:** One more write of the ledger before such a download, and that much disk space during it. If the leader changes meanwhile, the follower reads the file before it applies an entry. A follower whose disk is full keeps its state in memory, as before.
- **Tests:** Those from `a_follower_has_its_old_payrolls_on_disk_while_it_fetches_a_snapshot` on in `crates/simulator/tests/simulator/state_limits.rs`.
