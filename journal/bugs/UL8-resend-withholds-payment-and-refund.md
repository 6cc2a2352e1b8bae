# UL8: `resend` withholds a lost payment and its refund

**Found by** a model tester of the clients. Fixed later, as [KA25](KA25-payment-and-refund-fund-each-other.md).

**Symptom.** A customer with 10.00 paid a shop 10.00, got 6.00 back and sent those to another shard. A recovery restored only the last transfer, and
`resend` withheld the other two with `insufficient_funds`.

**Cause.** The restored debit now precedes the lost transfers. The payment needs the refund's money, and the refund needs the payment.

**Options.** No order works: the two accounts hold 4.00 together, and the first transfer needs 10.00. These were weighed and not built:

| Option | Why not |
|---|---|
| Pay the net amount | It uses neither id with its amount, so a client's resend would conflict or pay again |
| Apply both in one entry | The payer's balance is negative between the two events, and a cycle can span shards |
| Borrow from another account, such as the restored debit's payee | It debits an account that ordered nothing, and an interrupted command leaves it short |
| Mint and burn inside `resend` | It creates money, and cannot tell a cycle from a missing funding transfer, after which the burn never succeeds |

**Remedy.** The operator [lists a mint and a burn](../../docs/recovery.md#resend), which are then paid once like the other rows. The test runs that twice, and checks the balances and the supply.

**Test.** `known_issue_resend_withholds_a_payment_and_its_refund_after_a_restored_debit` in `crates/cli/tests/lost_transfers/mod.rs`.
