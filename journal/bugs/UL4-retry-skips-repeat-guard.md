# UL4: `--retry-rejected` skipped the repeat guard

**Found by** a model tester of the clients. The other three cases were found by reading the code.

**Symptom.** A batch was rejected, and its corrected file was paid under a second name. That file was then run under the first name, without
and with `--retry-rejected`, which paid all 20 payees again.

**Cause.** A recorded digest exempts a run from the comparison, as a resumption. But it covers rows that were never compared:

- A retried row was rejected when its file was recorded, or another batch has paid it since.
- The rejected rows of a recorded file get new references, which the digest ignored.
- Another batch opens between a retry's comparison and its opening.
- A file's rows had expired, and another file made its batch recent again.

**Fix.** For the last case, only the batch's current file, or one with stored rows, is resumed. For the others, the digest covers the rows' ids. The first fix had a rule
for each of them, and missed [UP3](UP3-new-references-skip-repeat-guard.md), which has the risks and costs.

**Options.** Skipping an opening without pending rows misses a file with a late joiner. Comparing the rejected rows too would refuse that joiner
for rows that the run does not pay. Removing the exemption would break the resumption of a batch that was started with `--allow-same-content`.

**Test.** `crates/cli/tests/retried_rows/mod.rs`, and `an_expired_file_is_compared_again_although_its_batch_is_recent` in `crates/ledger/tests/ledger/payroll.rs`.
