# VL3: each `--retry-rejected` stores the unchanged file again (open)

**Found by** a model tester of the clients, on real nodes. It is a cost of the fix of [UP3](UP3-new-references-skip-repeat-guard.md).

**Symptom.** A file of 1,000,000 rows had one closed payee, and `run --allow-partial --retry-rejected` was repeated. Each retry sent one row and stored about 4 MB.
In 2 of 2 runs, retry 66 exited with 2 at the payer's limit of 256 MiB, and so did another batch of 1,000,000 rows. The message advises funding the account, which cannot raise that limit.
With 75 reruns without the flag, nothing was refused. Nobody was paid wrongly.

**Cause.** `FileKey` in `crates/ledger/src/payroll/rows.rs` has the whole digest. Its second half covers the rows' ids, which each retry changes, although the chunks depend only on the first half.

**Fix.** None, and none was tried. Keying the chunks by the first `PAYMENT_DIGEST_BYTES` would store them once. That changes replicated state, so two versions would apply one entry differently.

**Remedy.** Remove the cause of a rejection before each retry. By the code, the copies expire a day after the batch's last activity.

**Test.** `known_issue_a_retry_stores_the_unchanged_file_again` in `crates/cli/tests/retried_rows/mod.rs`. It counts the stored chunks after one retry, and does not reach the limit.
