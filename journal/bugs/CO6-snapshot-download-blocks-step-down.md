# CO6. A follower's blocked snapshot download keeps a stalled leader from stepping down

- **Found by:** a model tester of the core. 0.2.0 has it too.
- **Showed as:** One of five nodes lost its packets above 1,400 bytes to two peers, while one of them downloaded another shard's snapshot from it. A shard that it led saved nothing for 46 s, the limit of the run, in 3 of 3 runs. Without the download, it saved after 5.9 s.
- **Cause:** A stalled leader steps down only if both followers are fit. `send_health` clears `is_locally_fit` while any shard of the node receives a snapshot, and the snapshot comes only from that shard's leader. So the faulty link itself keeps the follower unfit.
- **Options:** Report the download apart from `is_locally_fit`, as [CO1](CO1-unfit-follower-blocks-step-down.md) does for missing appends, or download from another follower. Neither has been tried.
- **Open:** It was found too late to change the step-down rule safely. Stop the faulty node, so that its shards elect other leaders.
- **Test:** `known_issue_a_stalled_leader_stays_while_a_follower_cannot_download_another_shards_snapshot`.
