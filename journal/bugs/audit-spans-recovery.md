# An audit that spanned a recovery reported missing money

- **Found by:** a model tester of the core. Version 0.2.0 has it too.
- **Showed as:** `bursa audit` was open while `recover-shard --all` lost a transfer of 70. It printed balances of 9930 for a supply of 10000, which no history had. The next audit was right.
- **Cause:** The client kept one shard's capture from the lost history, and resent the request to another, whose recovered history then entered that epoch for the first time. No response identified its history.
- **Options:** A field in the capture changes the snapshot format. Reading each capture twice doubles the time in which another auditor can overtake. Recovery counts alone are equal for two recoveries from one state.
- **Fix:** The response names the shard's last recovery by its count and the time of its reopening. If any shard has one, the client asks all shards again after the last capture, and repeats the audit if a value has changed.
- **Cost:** A new field in the binary protocol. Once a cluster has been recovered, each audit takes one more small request per shard.
- **Tests:** `an_audit_never_sums_the_captures_of_two_histories` and `an_audit_response_distinguishes_two_recoveries_from_one_state`.

A second model tester measured the added read. With syncs of 650 ms, an audit after a recovery takes 15 to 16 s instead of 11 to 12 s, which exceeds the 12 s of a Python attempt. The fix stays, since a false audit is worse.
