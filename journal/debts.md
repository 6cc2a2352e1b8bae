# A shortfall is a debt

## The problem

A recovery restores each debit that another shard has credited. If its funds were lost, the recovery account paid the difference for good. The operator's `resend` then paid
the lost funding too, so the payer had that amount twice.

## Options

| Option | Why not |
|---|---|
| A negative balance | Breaks P3, and every unsigned balance in files and clients |
| Repay inside each credit | A lookup per credit on every replica, and the leader would have to predict it for the entries in flight |
| No funds at all until the debt is repaid | A resend that funds the debtor and then debits it would be rejected for good if both came within one block |
| **Only the excess over the debt is available, and seals repay** | Chosen |

A repayment lowers the balance and the debt alike, so it never changes what is available, and no decision depends on when it happens. `resend` plans by the available balance, and needed no change.

## Details

- The leader puts the amounts into the seal, which already waits for the entries before it. No decision spends them in between.
- A capture spends its hold despite a debt, since a hold is promised never to lack funds.
- Only entries of format 7 create debts. Replaying an older log must give the state of a replica that applied it before its upgrade, and an operator may have burned those amounts since.

## Cost

A debit gains one lookup in a `BTreeMap` that is empty unless a recovery had a shortfall, like the existing one for frozen accounts. Followers do nothing more per transfer.
The ledger's `throughput` example built an entry in 414, 540 and 470 ns per transfer with the lookup, and in 499, 610 and 607 ns without it, in alternation. That was a development
build on a busy machine, so it shows only that the cost is below that noise.

## Details as of `6731f75a`

### Debts

If a recovery restores a debit but not its funds, the recovery account pays the shortfall, and the payer owes that amount as its `debt`. It can spend only what exceeds the debt,
though its open holds can be captured. Each block repays what the balance covers, even from a frozen account. So a complete `resend` brings
`recovery_adjustment` to zero. The debt of an account that is closed first stays in it, as do shortfalls from before 0.4.0, which are no debts.
