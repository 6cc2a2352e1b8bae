# UR2. While one shard was stalled, a payer's cancel on every other shard failed

- **Found by:** a model tester of the cancel fixes, on real nodes, and by the second reader of the changed tests. No release had it.
- **Showed as:** With one follower dead and another's disk hung, each plain cancel on another shard was a 503 after 10 s, for all 80 s of the stall.
- **Cause:** `6b55ad8` made a cancel wait for every shard with a running leader, so as to find [a slow shard's payment](CL6-cancel-search.md). A leader whose majority is stalled keeps running.
- **Wrong guess:** That the fix could stay as a recorded cost, since `as_payer` avoids the wait. Programs written for 0.2.0 do not pass it, and the fix had changed a fault test to fit.
- **Fix:** That part of the commit was undone.
- **Cost:** A cancel that names the payee again misses a payment at a shard that takes over 5 s longer than its own.
- **Test:** `cancel_succeeds_while_another_shard_is_dead_closed_or_stalled`, whose stalled case is restored.
