# `recover-shard` exited with 3 when the chosen node was still starting

- **Found by:** a new test, in 2 of 15 runs, while another bug was fixed.
- **Showed as:** Exit code 3, which the manual defines as "recovered, and still reconciles", although the shard was unchanged.
- **Cause:** The node answers `Unavailable` until its boot ends, and every other command maps that to exit code 3.
- **Fix:** It is a refusal, with exit code 1. Both sources of that answer precede any write.
- **Cost:** None.
- **Test:** `a_recovery_on_a_node_that_is_starting_is_a_refusal`.
