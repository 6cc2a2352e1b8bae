# HL1, HL6. A leader with a hung disk kept its shard

- **Found by:** a model tester of node health.
- **Showed as:** With an unrelated node down, a leader whose disk hung stopped its shard for good. After each follower had stalled for 15 s, it stayed for 45 s.
- **Cause:** The step-down after 5 s excused every leader whose WAL had stalled, and left the verdict to the comparison of nodes. That needed the faster peers to be a majority of all peers, the dead ones included. It also kept a peer's longest stall as its reference for 60 s, however many fast syncs followed.
- **Fix:** A node compares itself only with running peers. A peer's long stalls are forgotten once its syncs have been fast for 5 s. Whatever that comparison says, a stalled leader is excused only while the voters of its own shard have disks about as slow as its unfinished append.
- **What failed:** Letting any fast sync shorten the reference moved leaders between disks that were all slow, since those have fast syncs too. A slow sync now restarts the 5 s. Removing the excuse altogether was rejected on reading: a leader syncs before it sends, so its followers are idle and seem fit, and slow disks would pass the leadership around.
- **Cost:** None measured. With fewer than three running nodes there is still no outlier.
- **Tests:** `a_hung_leader_is_replaced_and_reported_while_unrelated_nodes_are_down`, `a_hung_leader_is_replaced_while_most_of_its_peers_hang_too` and `past_stalls_of_its_followers_do_not_keep_a_hung_leader`.
