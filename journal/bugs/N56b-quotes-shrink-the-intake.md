# N56b: quotes for a dead shard displaced other operations

**Found by** a model tester, by reading.

**How it showed.** With 65,536 quotes waiting for a dead shard, the shard took one other operation per entry, and failed the rest as
overloaded.

**Cause.** Waiting queries were subtracted from the limit of the intake.

**Fix.** They have their own limit, of which one peer gets at most half of what is free. The timeout names the silent shard.

**Options.** One shared limit would still fail the quotes for healthy shards, which wait for a probe too.

**Cost.** Beyond 32,768, quotes for one silent shard fail as overloaded.

**Test.** `quotes_that_wait_for_a_dead_shard_displace_no_other_operation` in `crates/ledger/tests/ledger/fees.rs`.
