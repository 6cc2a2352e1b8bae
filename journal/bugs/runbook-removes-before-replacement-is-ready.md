# The runbook ran `remove-node` before the replacement was ready

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `remove-node` was refused with `add a node first` in 2 of 5 runs.
- **Cause:** The page started the new node in the background, and went on. Its test waited for the node's port, and repeated every refusal.
- **Options:** `status --wait` cannot end while the lost node is a member, and a retry inside `remove-node` would have to guess the start time.
- **Fix:** The page polls `bursa status` until the new node is ready.
- **Cost:** One more line.
- **Test:** The runbook's test starts a node only when a line waits for it, and fails on that refusal.
