# UY1: the reservation for withheld rows blocks the transfer that would fund them

**Found by** a model tester of the fix of [UP1](UP1-resend-spends-withheld-funds.md). Open.

**Symptom.** An employer with 1,600 paid an employee a salary of 800 and a bonus of 700, paid a customer 100, got 1,000 from that customer, and sent 1,000 to another shard.
A recovery restored only the last debit, which left 600. `resend` withheld both rows and both other transfers, and both payroll files were refused for insufficient funds.
Repeating the runbook changed nothing. No money is lost.

**Cause.** A regression of UP1's reservation (`73cdf46`). `take_funded` in `crates/backup/src/resend.rs` reserves the rows' 1,500 under `PayerOrder::Relaxed` too, although the
balance cannot cover them. That withholds the 100, which the customer needs to pay the 1,000.

**Why the reservation stays.** In the tester's random histories, 11 and 20 of 64 employers got stuck or ended with other balances, against 31 and 31 before it.

**Failed attempt.** `take_funded` ignored a reservation that exceeds the balance, under `PayerOrder::Relaxed` only. That fixed this case on real nodes, and brought UP1 back in another.
An employer with 990 had a withheld salary of 1,500, a purchase of 500 by that employee, and a supplier's 500. The list lacked an income of 510, so the attempt paid the supplier.
Once the income was added, the salary was unfunded, and the purchase needed the salary. With the reservation, the runbook pays all of them:
`resend_reserves_a_balance_that_does_not_yet_cover_the_withheld_row`. The payer's balance and queue do not tell the two cases apart.
That takes a search over the orders of all payers' transfers, which was not built.

**Remedy.** The operator [lists a mint and a burn](../../docs/recovery.md#resend). Removing the unpaid rows from the list also worked for the tester, but lets later transfers spend their funds.

**Test.** `known_issue_resend_reserves_the_funds_of_the_transfer_that_funds_the_withheld_rows` in `crates/cli/tests/lost_transfers/mod.rs`, which also checks the remedy.
