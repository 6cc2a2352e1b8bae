# UM2: A majority ignored the revocation of a recovery whose node was lost

- **Found by:** a model tester of the [fix of a split map](drill-map-splits-cluster.md), on real nodes.
- **Showed as:** `recover-shard` ran on a voter of shard 0 beside a working majority, and a token was revoked there. Only a drained node heard of it. The recovered node was erased or removed,
  and the partition healed. The voters accepted the token, and it paid. With `a9d7ddf`, which is undone, the drained node accepted it again too.
- **Cause:** No current voter can have started that map's epoch, as with a drill's map, so `admit_map` ignored all of it. Only a report of the recovered replica could have ended that.
- **Fix:** A voter that ignores a map merges its revocations once 10 s have passed without a refusal, and the leader commits them, also if shard 0 has never committed a map.
  It does not if every node that may have held a replica has a period that includes the epoch, which proves a drill (`may_be_real_recovery`).
- **The same mistake, in the other direction:** A node with the ignored map has the higher revision, so gossip never sent it a live revocation whose broadcast it had missed.
  On real nodes it kept accepting that token. A voter now answers an ignored map with its own, at most twice a second per peer.
- **Cost:** A drill that is not refused can end a live token on the voters too, if a former voter's node was down or had restarted. Every other node already adopts that drill's whole map.
  No message or file has a new layout.

## Options

| Option | Verdict |
|---|---|
| Adopt the map after a timeout | Tried, and caused [UM1](UM1-added-leader-adopts-drill-map.md) |
| Refuse the map, and merge its revocations | The refusal would end a real recovery whose node is only silent |
| Merge the revocations of every map at once | Each refused drill would end live tokens, although the documents say that its map is ignored |
| Merge those of every map that is not refused within 10 s | Would close the first gap below. But a proven drill would end live tokens on the voters, and could install its admin token there. UM1's test forbids that. |
| Only the leader merges, by a commit | Keeps maps of one version equal, but a leader that the recovered map does not list never receives it |

## How the fix could do harm

It changes only tokens, so it cannot lose a transfer or pay one twice.

| Risk | Outcome |
|---|---|
| A refused drill revokes a live token | The refusal precedes the timeout: `a_refused_drill_revokes_no_token_although_a_former_voter_has_restarted`, for a clone of each node |
| The voters take a drill's placement or tokens | `the_voters_merge_only_the_revocations_of_a_drill_that_may_be_a_real_recovery`. As in every merge, they take its admin tokens if no other would remain. |
| The timeout hastens the adoption of a drill's map | The first draft shared the deadline of the adoption. The merge has its own. |
| Each side revokes the admin token that the other keeps | No admin token remains, as after any such merge. Not tested. |

## What remains

The cluster keeps [two maps](drill-map-splits-cluster.md). `token revoke` does not wait for a shard whose nodes all hold the other one, since it compares versions; that shard gets the revocation
when one of its nodes is connected to a voter. This follows from the code, and was not run.

In two cases the voters take the recovery for a drill. They would have to let every drill revoke live tokens to honor it:

| Case | Why they cannot tell | Expected to fail |
|---|---|---|
| The recovered node's map had already unassigned it, and the voters have forgotten its period: they all restarted at once, or later replacements displaced it from the six that they keep | Neither the map nor a voter names that node as a replica. A drill on copies of the assigned nodes gives the same map. | `known_issue_restarted_voters_ignore_the_revocation_of_a_recovery_on_an_unassigned_node` |
| A clone is refused after the recovery, and before the merge | The refusal covers each earlier epoch that no voter can have started, since the clone's drill may have recovered shard 0. The node that had the revocation drops it too. | `known_issue_a_refused_clone_drops_the_revocation_of_a_recovery_whose_node_is_lost` |

## Tests

| Test | Message without the fix |
|---|---|
| `a_majority_merges_the_revocation_of_a_recovery_whose_node_is_lost` | `the voters accept a token that a connected node has revoked` |
| `a_majority_commits_the_revocation_of_a_recovery_whose_node_is_rebuilt` | `a node lacks the revocation or the new admin` |
| `a_node_with_an_ignored_map_receives_a_live_revocation_that_it_has_missed` | `node 3 has missed the live revocation` |

The simulator's check that maps of one version are equal [now allows this merge](../changed-checks.md).
On real nodes, the token paid in both runs before the fix. After it, every node answered 401 in three runs with an erased node and three with a removed one.
A drained node missed a later live revocation in one run without the voters' answer, and in neither of two runs with it.
