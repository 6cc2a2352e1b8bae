# A3. A burst of splits below the quota got `congested`

- **Found by:** a model tester of the core.
- **Showed as:** Of 4,000 splits with 16 legs to one idle shard, 0.64 of its quota, 2,190 were refused.
- **Cause:** Only 4,096 legs could wait for one destination, also during the round trip for a larger window. The total limit counted splits, as if each had 16 legs.
- **Fix:** The total limit counts legs: 262,144, the room that an entry already kept for them. The limit per destination applies only while it is congested or 196,608 legs wait, so a silent destination still leaves room for others.
- **Cost:** A leader can hold more waiting splits, and scans them for each entry. A burst that exceeds the window by over 196,608 legs is still refused in part, as is one of over 524,288 transfers.
- **Test:** `a_burst_of_splits_below_the_quota_waits_for_its_window`, `splits_to_a_silent_shard_leave_queue_capacity_for_other_destinations`.
