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
