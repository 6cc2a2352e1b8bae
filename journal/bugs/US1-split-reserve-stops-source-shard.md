# US1. A split's reserve outlived a recovered pair's window, and stopped the source shard

- **Found by:** a model tester of the [fix for wide splits](wide-split-starves.md), on real nodes. No release had it.
- **Showed as:** A split with 16 legs was refused during a flood, and its destination was recovered within 3 s. The next such split stopped all replicas of the healthy source with
  `ledger invariant violated`, in 4 of 5 runs. Neither a restart nor `recover-shard` helped.
- **Cause:** `Outlink::load_pair` reset the window but kept the reserve, which `check_windows` then counted, so the leader committed a receipt beyond the window.
- **Fix:** `44aba52` undid the reserve. Resetting it would probably have sufficed here, but not for [US3](US3-split-reserves-idle-the-quota.md).
- **Cost:** Wide splits starve again.
- **Test:** None, since the reserve no longer exists.
