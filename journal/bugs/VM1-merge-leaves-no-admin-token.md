# VM1. The merge of a recovery's revocations left no admin token

- **Found by:** a model tester of the [attempt at UM2](UM2-majority-ignores-recovered-revocation.md#the-merge-that-was-undone), on real nodes. No release had it.
- **Showed as:** A drill revoked one of two admin tokens, and the live cluster the other. After the drill's clone had arrived, both got 401 on every node, in 4 of 4 runs. Only a restore helped.
- **Cause:** The voters adopted the merged map without `validate_tokens`.
- **Fix:** The merge is undone. A restart of all nodes during that [split](drill-map-splits-cluster.md) still has this effect, since they all adopt the drill's map and merge the live revocations.
- **Cost:** UM2 is open again.
- **Test:** None of the merge, which no longer exists. `known_issue_a_restart_of_all_nodes_merges_the_revocations_of_both_admin_tokens` shows the restart.
