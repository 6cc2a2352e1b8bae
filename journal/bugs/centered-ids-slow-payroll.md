# External ids with padding on both sides slowed payroll down

- **Found by:** a model tester of the fixes for padded external ids.
- **Showed as:** `payroll status` took 22 to 25 s for 50,000 ids centered in 50 columns, and 1 s before those fixes, on a busy machine. Padding on one side took 2.6 to 4.6 s. No result was wrong.
- **Cause:** Payroll looked up every partial trim of a cell, to refuse one that could name two accounts. That is the product of the two paddings' lengths.
- **Fix:** A shard lists the lengths of white space that its external ids have, as it lists their leading zeros. If a cell has more two-sided trims than bytes of padding, payroll asks for those lists and looks up only the trims in them. It finds the same accounts. `payroll status` of the 50,000 ids took 1.5 s, against 16.5 s before, in one run each on a busy machine.
- **Cost:** Such a file needs every shard. The lists are derived when a snapshot is read, so no stored format changes.
- **Test:** `a_centered_external_id_is_looked_up_only_with_the_paddings_that_accounts_have` in `crates/payroll/tests/mock_shard.rs` counts the lookups.
