# Spending limits

A limit must be exact while entries are pipelined, count holds, and cost nothing on a shard that has none.

## What an account has used

Usage is the period's payments plus the holds and payroll reservations that are open **now**. The alternative counts a hold in the period of its creation.
That needs a period in each hold, a rule for a void in a later period, and lets a capture pay on top of a full new period. With the chosen rule a capture
only moves usage from one term to the other, so it needs no check and cannot fail. The cost: a hold that spans midnight blocks its amount on both days.

Fees are not counted, so that congestion cannot turn a valid payment into a final rejection. Periods are calendar periods in UTC, by the entry's logged time:
a sliding window would need every payment's time.

## Entries in flight

The leader derives each unapplied entry's usage from its records, when a limited payer needs it. Adding to a counter at each debit would have to be
repeated, and undone, in transfers, splits, transactions, captures, payroll and sweeps. `UnappliedSpendingIgnored` is the injected bug for this.

## Seizures

Unfreezing, debiting and freezing again lets the owner's queued payments through. A seizure is a detailed transfer with a flag that needs the admin scope,
so it has the same ids, resends and recovery as any other. It cannot take held money, which is promised to a payee.

## Completing a restored transaction

A recovery can restore some postings of a transaction and lose the others, with their usage. Later payments could then take that room, and the rest was
[refused for as long as the period lasted](bugs/limit-refuses-completion-of-restored-split.md). The options were compared by argument.

| Option | Result |
|---|---|
| Count the lost postings at the recovery | A receipt does not have their amounts |
| Exempt every completion | Without a digest, a client can raise a lost amount, as in LS10 |
| Exempt every completion whose digest matches | The digest has the sources, but not which of them paid. A client empties the first, and the unchanged request takes any amount from a limited second one. |
| Also store a digest of the payments | Exact, but a new field in every receipt and event of a transaction. Not built. |
| **Exempt what the source must have paid** | Chosen |

That is a posting's unpaid amount less the `max` of its other sources, so all of it if it has one source. Only the rest must fit in the limit. An admin's `resend` lists the
payments themselves, and is trusted as it is for a capture. The digest omits the payees, so a client can still give a lost posting another one, but the payer pays no more.

The other refusals were reviewed, and stay. None uses up the id.

| Refusal of a completion | Why it is right |
|---|---|
| The payer is frozen | A freeze also stops a capture and a committed payroll, and it may be the answer to this very payment |
| The payer lacks the funds | A client must not create a debt. `resend` borrows where listed rows repay it. |
| The payer is closed or closing | Its funds go to the sweep target. `resend` pays while the closure is paused. |
| The payee is closed or unknown | No account can take it, so `resend` [redirects it](bugs/KA24-lost-leg-of-closed-payee.md) |
| The fee or a window | It is `retry_later`, and `max_fee` is not in the digest |

A wholly lost row of `resend` still has to fit in the limit, also the capture of a hold that has expired since. No record shows that it was paid, a list may have rows that
were never confirmed, and a limit may have been lowered to stop them. The row is only withheld, and the admin who sends it can raise the limit, as 0.4.0's manual says.

## Details as of `6731f75a`

### Spending limits

An admin can limit what an account pays per calendar day and month, in UTC by its shard's clock. The check is part of the debit, so it is
exact however many requests race. `limit_exceeded` is final for the id.

```console
$ bursa limits set group:ann/@yen --day 5000 --month 20000
...
$ bursa account create yen --shard 0 --asset JPY
...
$ bursa transfer --from group:ann/@yen --to shard:0/@yen --amount 5001 || true
rejected (limit_exceeded)
```

- **Counted:** every payment since the account first had a limit, also refunds, burns and payroll, plus its open holds and payroll reservations.
  Changing or removing a limit resets nothing.
- **Not counted:** fees and seizures. A refund that the account receives restores nothing.
- A capture or a committed payroll never fails on a limit. It counts in the period in which it pays.
- Only an admin can close an account that has a limit, since a sweep never fails on one. To stop a closure that began earlier, freeze the account.
- A recovery or a restore can lose the latest changes of limits, so set them again. It restores payments regardless of limits.
