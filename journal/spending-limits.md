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
