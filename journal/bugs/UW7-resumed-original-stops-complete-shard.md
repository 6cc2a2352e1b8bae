# UW7. A resumed original stopped a shard although every node ran

- **Found by:** a model tester of the fix of [TS1](TS1-resumed-original-votes.md), on real nodes. It was a regression of `ae1edab`, and no release had it.
- **Showed as:** A paused node's copy ran for 8 s and stopped, and the original resumed. On two nodes, or with two originals on three, the shard served nothing from then on.
- **Cause:** A witness ignored even the original's vote for the witness's own, complete log. The original needed a commit to be admitted again, which the witness could not make alone.
- **Fix:** Since `e02b083` and `4c69945`, such a replica compares its log with those of all other voters, which needs no commit. At `3248659`, the tester's three runs serve the right balance.
- **Cost:** The comparison [waits for every voter](UX2-resumed-original-and-lost-voter.md).
- **Test:** `a_resumed_original_of_two_voters_catches_up_once_the_leader_has_stepped_down` in the simulator.
