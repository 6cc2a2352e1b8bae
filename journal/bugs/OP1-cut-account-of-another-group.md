# A cut account id paid another group's account (OP1)

- **Found by:** a model tester of 0.5.0, on real nodes.
- **Showed as:** A file with the columns `external_id,account` was cut inside its last account. The shorter id was another customer's `cash` account, so both columns agreed, and it was paid.
- **Cause:** The [check of the last payee](VP4-file-cut-inside-last-payee.md) exempted a row with both ids, but an external id is unique only within its group.
- **Fix:** Such a row is searched too, for another account with that external id whose id starts with the cell.
- **Cost:** The search, or a line break, for such files. `no_total_confirms_a_payee_that_ends_the_file` required the exemption, and now requires the doubt.
- **Test:** `an_external_id_of_several_groups_does_not_confirm_a_cut_account`.
