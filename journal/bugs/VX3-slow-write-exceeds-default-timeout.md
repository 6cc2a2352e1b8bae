# VX3. A snapshot write of over 8 s makes a recovery command exit with 4

- **Status:** A cost of the fix of [VR2](VR2-leader-wait-too-short.md). It breaks no promise, and [the docs](../operator-recovery.md#details-as-of-6731f75a) state it.
- **Found by:** a model tester of that fix, on real nodes.
- **Shows as:** With a write of 8.5 s and the default `--timeout` of 10 s, `recover-shard` and `resume-shard` exit with 4 (one run each). The recovery completes, and nothing is lost. `3248659` exits with 0.
- **Cause:** The 2 s of `LEADER_DISCOVERY_TICKS` count against `--timeout`.
- **Why it stays:** The shorter wait lost payments. A longer `--timeout` avoids the exit code.
