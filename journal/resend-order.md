# `resend`: the ledger decides, and only each payer's order counts

## Problem

`resend` read balances, chose the rows that it took to be funded, and sent them as ordinary transfers, whose rejection is final. Its model had to repeat the ledger's
rules, and each feature of 0.4.0 broke it: transactions (LS2), captures (LS1, LS3), debts (LS4) and holds (LS27). A concurrent debit broke it anyway (LS5).

The operation `Resend` removes the need for a model: an admin's attempt that fails leaves no record. What remains is the order.

## The order

A list that was paid once can be paid again in its order. The options were compared by argument, and only the last was built.

| Option | Result |
|---|---|
| One row at a time | Exact, but a million commits |
| An unpaid row holds back the later rows of every account that it touches | Exact, but a million payments to one shop from several shards are then serial. One row to a closed payee also stops all later rows of its payer, however rich. |
| The same, only for payers | A credit that comes early harms nobody, so this is exact too. But a row that waits for a window or for its original holds back the rest, which then do not count as demand, so the window does not grow. The client and the node also shed single rows of a request, which breaks its order. |
| **A row may not spend what its payers' earlier unpaid rows need** | Chosen |

Each attempt carries the total of those rows, which is a sum over the list and needs no balance. The shard subtracts the rows that the same request pays, and checks the rest
together with the debit. An earlier row therefore always finds its funds, so the first unpaid row of the list is always payable once the credits in flight have arrived. A total can only be
too high, so attempts may be split, shed, delayed and repeated freely, and captures and payroll rows can travel in requests of their own. A row that fails for lack of funds
still holds back every later row of its payer, since those need more.

The command sends 32,768 rows at a time, and repeats a row only after another row of one of its payers has been settled. It reads balances only to limit a bid under `--max-fee`.

## Restored debits

No order suffices after a recovery, because a restored debit has already overtaken the lost rows before it. If A paid B, B paid A and A paid another shard, both are empty (KA25).
The row therefore borrows from the recovery account, as the restored debit would have in the original order. The shard posts that shortfall only together with the payment.

The command asks for a loan only when nothing else can be paid, and only for a row whose payers no earlier unpaid row touches. Its bound is the lesser of the payer's later debits that
are paid, and its later credits that are unpaid. Debits since the loss that the list lacks count as later ones (bugs/VR1-unlisted-debit-blocks-resend.md).
So a payer without such a debit or without a listed repayment borrows nothing. A debt remains only if a listed repayment turns out to be unpayable.

The first bound counted only replayed rows. It missed the restored leg of a transaction whose other leg the same command had paid, and each of three runs of random histories
stopped at a withheld row after a recovery (seeds 1043, 1557 and 1705).

## Cost

- A log that has two transfers of one payer in the wrong order is no longer repaired, if the later-listed one funds the other through a cycle. Both are withheld until the list is corrected.
- The command needs an admin token and cluster version 9.
- An entry with a loan is a barrier. Every debit looks into one more map, which is empty in any other entry. That was not measured.

## Measurements

A million rows among 100,000 accounts, on 3 nodes with 8 shards. Both commands were development builds against the same node binary, and ran alternately. The machine had 32 cores
and a load of about 100, so wall times are noisy. Release builds were not compared with each other.

| List | Before, s | Now, s | The command's CPU before, s | Now, s |
|---|---|---|---|---|
| One payer | 16.9, 18.3, 20.0 | 15.3, 17.4, 19.8 | 9.5 to 11.6 | 7.6 to 7.9 |
| Random, all funded | 23.3, 25.9, 23.8 | 9.4, 12.8, 30.9 | 15.5 to 17.7 | 7.0 to 8.7 |
| Funded by earlier rows, 16 busy accounts | 62.2, 24.9, 65.6 | 44.6, 28.9, 23.2 | 18.5 to 21.2 | 9.3 to 10.7 |

With the corrected bound, the seeds 1000 to 2049 of `resend::histories` passed after a restore and after a recovery.
