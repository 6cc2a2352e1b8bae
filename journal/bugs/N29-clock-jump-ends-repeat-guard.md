# N29: a wrong clock paid a payroll twice

**Found by.** Four model testers.

**How it showed.** With the leader's clock 25 hours ahead, the same file was paid under a second name.

**Cause.** A batch was recent by the difference of two wall clock times.

**Fix.** Blocks are sealed by the monotonic clock, so their count is a lower bound on the elapsed time. The shard samples its
height and time every 10 minutes. State expires only if its time is before the sample of a day, or a week, of blocks ago, and the
clock agrees. Entry times never decrease, which makes that comparison sound. The client's search of the statement uses the same
cutoff.

**Options.** A height in each record does not cover times that come from the history. A monotonic delta in each entry makes all
entries larger. The first version sampled only at seals, and its test found that a jump in the shard's first block was missed.

**Cost.** Time in which the shard is stopped does not count, so the same rows may need `--allow-same-content` for longer than a
day. A snapshot has up to 1,010 samples, and is format 5. The expiry entry is a new variant that holds its cutoffs.

**Test.** `a_clock_jump_expires_no_rows` in `crates/ledger/tests/ledger/payroll.rs`. Four older tests there made days pass by a
clock jump, which is this bug. They now run the blocks.
