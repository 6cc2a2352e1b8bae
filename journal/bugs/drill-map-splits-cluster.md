# A drill's map split the cluster between two maps

- **Found by:** the simulator, when a test of the [late refusal](late-refusal-drops-merged-revocation.md) began to wait for its merge. A model then repeated it on real nodes.
- **Showed as:** A clone without replicas brought a drill's map to 7 nodes. The three voters of shard 0 kept the live map, and the other four nodes took the drill's, with its admin token.
  The cluster was `healthy`. A token that was created later got 401 from those four. A revocation still reached them, since it is merged from an older map. No voter had to be down.
- **Cause:** In `admit_map`, a voter ignored an epoch that no voter can have started, without a timeout. It announced a refusal only if a clone was refused too. The other nodes waited 10 s for that
  refusal, and then adopted the map. Its version exceeds that of every later live map.
- **Fix:** A map is now either refused or adopted by all nodes.
  - The leader of shard 0 refuses such an epoch once every member has reported to it since it first saw the map's version. A node sends no report to a leader of an earlier epoch than its
    own replica of shard 0, so no member then runs that recovery.
  - The voters wait for the same 10 s as the other nodes, and then adopt the map too.
- **Cost:** If any node is down for those 10 s, the voters adopt the drill's map as well, as they already did [while one of them was down](clone-map-adopted.md). No message or file has a new layout.

| Option | Verdict |
|---|---|
| Refuse every epoch that no voter can have started | Would end a real recovery from a replica that missed its removal |
| The committed map of a working shard 0 always wins | Would drop the revocations of such a recovery, or those that two returning former replicas have missed |
| The other nodes wait without a timeout | The clone and every node that has just started keep the map, and their shards commit it |
| Also refuse a map that the leader has adopted, once the last node returns | Would end the drill's tokens, but make the [limits of a late refusal](late-refusal-keeps-drill-tokens.md) common. Not tried. |

## How the fix could do harm

| Risk | Why it does not, or when it does |
|---|---|
| It refuses a real recovery, which loses transfers and revocations | The recovered node sends no report. That fails only if the recovery ran beside a working majority, and the node was then erased or removed from the live map, or runs an earlier version. |
| It stops a healthy cluster | A node withholds its report only until it knows a leader of its replica's epoch, and asks for that leader instead |
| A majority beside a real recovery adopts that map before it gives way | Both sides can then commit the same version, as they could while a voter was down. The next change of the map ends that. |

The fix touches no ledger entry, so it cannot pay twice.

**Tests.** In the simulator: `the_map_of_a_drill_is_ignored_although_the_clone_has_no_replica`, `a_drill_leaves_all_nodes_with_one_map_whenever_a_stopped_node_returns` and
`a_live_token_reaches_every_node_after_a_drills_map_if_the_voters_all_run`. `the_map_of_a_recovery_from_a_removed_replica_is_not_refused_while_its_node_is_silent` tests the first risk.
