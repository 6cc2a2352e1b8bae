# PY18: a grouped account's external id was denied

**Found by.** A model tester.

**How it showed.** A row with the id and the external id of an account of a group was refused, with the false claim that the account lacks that external id.

**Cause.** The external id was looked up only in its default group.

**Fix.** If that lookup does not give the row's account, the account's own external id decides. A token that is limited to accounts cannot read it, and the
refusal then says so.

**Cost.** One more read for such rows.

**Test.** `a_row_may_give_an_account_of_a_group_with_its_external_id` in `crates/cli/tests/cli/http/payrolls/outcomes.rs`.
