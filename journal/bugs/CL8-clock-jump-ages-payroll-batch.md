# CL8: a leader's clock jump made a fresh batch count as a day old

**Found by.** A model tester of the clients.

**How it showed.** After a leader ran briefly with its clock 25 hours ahead, the rerun of a batch from seconds before exited with 1 and advised a new name. A late joiner was refused.

**Cause.** The client took a batch's age from the later of its own clock and the shard's, which never goes back.

**Fix.** A batch is over a day old if the shard's cutoff of [N29](N29-clock-jump-ends-repeat-guard.md) says so, which needs the block count too, or if the client's clock does.

**Options.** The cutoff alone does not advance while the shard is stopped. On a cluster that runs only on paydays, last month's batch name would then pass with exit code 0 and pay nobody.

**Cost.** A client whose own clock is a day ahead is still refused, until that clock is corrected. It pays nobody, and the guard on repeated rows refuses a new name.

**Test.** `the_clock_of_a_shard_ages_a_batch_only_if_its_block_count_agrees` in `crates/payroll/tests/mock_shard.rs`.
