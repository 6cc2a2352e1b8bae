# N30: the same file was paid twice once its unknown payee existed

**Found by.** Two model testers.

**How it showed.** A file was run with `--allow-partial`, its last account was created, and it was run under another name.

**Cause.** The guard compared digests, and an unresolved payee is part of the digest.

**Fix.** [Comparing rows](../payroll-repeats.md) had already replaced the digest. This case had no test.

**Cost.** None.

**Test.** `a_file_is_not_paid_again_once_its_unknown_payee_exists` in `crates/cli/tests/payroll_batches.rs`.
