# P9, P11, P12: three ways around the guard on rewritten external ids

**Found by.** A model tester of payroll.

**How it showed.** `123` was paid for `00123` from the results file of a rejected row, `1` for `1.0`, and `" 123"` for `00123`
after a space behind the delimiter.

**Cause.** The results file omitted the ambiguous account only for pending rows. The guard did not derive `1.0` from `1`, and did
not see a number inside white space.

**Fix.** The account of every unpaid row is omitted unless this run has checked it. The guard trims the id, and also looks up
`N.0` and `N.00`.

**Cost.** Two more lookups for each row with a numeric external id, which were not timed.

**Test.** `no_form_of_a_rewritten_external_id_is_paid` in `crates/cli/tests/payroll_batches.rs`.
