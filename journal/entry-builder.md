# The entry builder

## Problem

`Decisions` kept the transfer that it was deciding in five mutable fields: `key`, `details`, `paid_legs`, `pending_claim` and
`hold_step`. Each caller had to set and clear the right ones, and `check_funds` or `reject` meant something else depending on them.
A split overwrote `details` for each leg. Nothing could be undone, so a split checked its total first and paid in a second pass.
That works for one payer only: in a transaction, a later posting may spend what an earlier one has paid to its payer.
The code of one feature was spread over three directories.

## Design

| Type | Job |
|---|---|
| `EntryBuilder` | The entry's records, ids and balances, and the answers. It keeps nothing of the current transfer |
| `TransferContext` | The attempt, its id's hash, its details and its `Role`. Deduplication creates it, and it is passed by reference |
| `BalanceRules` | Every check of a debit, in the order of precedence |
| `Savepoint` | Payments that enter the entry together or not at all |

A split now posts its legs in a savepoint, learns from that whether it is funded, asks for its windows, and then gives the legs
their fees and sequences and commits. Any early return drops the savepoint.

Each feature is a directory with `state`, `decide` and `apply`. Splits and refunds are applied as plain payments, so they have
no `apply`, and a transfer's state is the accounts and the pairs.

## Options for savepoints

| Option | Why, or why not |
|---|---|
| An undo log of balance changes | A store or a branch for each posting of each transfer. Not built |
| A second overlay that is merged at the commit | Every check would look in two tables. Not built |
| **The records are the undo log** | A rollback reverts their postings and removes their ids, newest first, which is exact under linear probing. Other transfers pay nothing |

The savepoint borrows the builder and offers only `post_payment` and `set_receipt`. So the compiler rules out what it could not
undo: a reported result, a payroll claim or a hold. A split that has to wait pays for posting and reverting its legs.

## Cost

`hot_leader` with its defaults, in the dev profile, which is optimized. The machine was busy and has no hardware counters:
the same binary's `leader build` took 89 to 141 ns. So instructions were counted, with `valgrind --tool=cachegrind --cache-sim=no`.
Every version ends with the same digest.

| Version | Instructions per transfer, all 64 shards |
|---|---|
| `Decisions` | 3,366 |
| A context on the stack | 3,431. The closure, `validate` and `count_offer` were no longer inlined |
| With those inlined | 3,396. The loop stores the role and the details, and tests them four times |
| With a second copy of the loop for entries without details or payroll rows | 3,376 |

The first guess was that a context on the stack is free. It is not, since its address reaches the cold paths.
