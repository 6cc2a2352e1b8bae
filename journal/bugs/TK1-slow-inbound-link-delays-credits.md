# TK1. A node behind a slow inbound link kept its leaderships, and credits took over a minute

- **Found by:** a model tester of the fix for [HO2](HO2-step-down-on-saturated-links.md), which caused it.
- **Showed as:** With 400 kbit/s into one of three nodes and batches of 4,000 transfers on the others' shards, credits to its shards took up to 159 blocks.
- **Cause:** Any part of a packet counted as an arriving append, so the node stayed fit. Its own seals committed, but receipts waited behind appends on `Lane::Data`.
- **Fix:** An append's commit index shows when it was sent, and heartbeats show the current one. A node is unfit to lead if a follower's appends trail the heartbeats by 5 s, that lane is busy, and the shard has committed on time for 10 s. The last condition shows that the other follower's link is not saturated.
- **Options:** Ignoring parts again would bring back HO2. The lag of the log would also count slow disks and nodes that catch up. A lane for receipts would change the peer protocol.
- **Measured:** In four runs on real nodes, the node handed over, and the longest delays were 6, 0, 0 and 0 blocks. In six runs of HO2's loads, no node became unfit and no leader stepped down. Three of them had one new term, whose cause was not examined.
- **Limits:** Credits can be late until the handover. As in [REC3](REC3-leader-cannot-receive-large-packets.md), only a follower on the node notices the fault.
- **Test:** `a_node_behind_the_only_slow_inbound_link_hands_over_and_its_receipts_are_credited`. `leaderships_stay_while_every_link_is_saturated` guards the opposite case. Expected to fail: `known_issue_a_slow_inbound_link_delays_credits_until_the_handover` and `known_issue_a_leader_behind_a_slow_inbound_link_stays_if_its_node_follows_no_shard`.
