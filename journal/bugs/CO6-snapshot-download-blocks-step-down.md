# CO6. A follower's blocked snapshot download keeps a stalled leader from stepping down

- **Found by:** a model tester of the core. 0.2.0 has it too.
- **Showed as:** One of five nodes lost its packets above 1,400 bytes to two peers, while one of them downloaded another shard's snapshot from it. A shard that it led saved nothing for 46 s, the limit of the run, in 3 of 3 runs. Without the download, it saved after 5.9 s.
- **Cause:** A stalled leader steps down only if both followers are fit. `send_health` clears `is_locally_fit` while any shard of the node receives a snapshot, and the snapshot comes only from that shard's leader. So the faulty link itself keeps the follower unfit.
- **Fix:** `Health` reports a snapshot download together with missing appends, as `is_awaiting_replication`. The sender can cause either, so the step-down ignores both, as in [CO1](CO1-unfit-follower-blocks-step-down.md). A handover still waits for both.
- **Options:** Ignoring every kind of catch-up would include followers that lag in applying entries, and cause elections in an overload. A download from another follower is a new mechanism.
- **Cost:** If downloads kept both followers from acknowledging an entry for 5 s, a healthy leader stepped down, until [HO2](HO2-step-down-on-saturated-links.md) was fixed.
- **Test:** `a_stalled_leader_steps_down_although_a_follower_cannot_download_another_shards_snapshot`.
