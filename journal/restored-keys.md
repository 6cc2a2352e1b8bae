# An account that a recovery restores gets its key back

## Problem

Peers know an account's id, but not its external id or group. A recovery therefore restored it without a key, and the application's next creation of that key made a second account.
Transfer ids and batches are scoped to the payer, so [a payroll rerun paid everyone again](bugs/rerun-from-recreated-payer.md). [OP6](bugs/OP6-resend-pays-twice-after-balance-move.md) began the same way.
The options were compared by argument, and only the chosen ones were built.

## Who knows the key

| Option | Verdict |
|---|---|
| Peers store each other's keys | It needs no operator, but every shard would hold the keys of all others, or each receipt would carry one. |
| `resend` creates a lost account under its former id | It would delete all [inference of renumbered accounts](resend-identities.md), and is the best next step. Peers learn a shard's skipped ids only when a pair resumes, and refuse payments to them, so it changes that protocol. An asset that is created again under another id still needs new account ids. |
| Move the key from a second account back to the first | The application has stored the second id, and may have funded it. |
| **`RestoreAccountKeys`, from `accounts.csv`** | Chosen |

The operation needs an admin token and moves no money. It changes only an ordinary account without a key, and only if the key is free, so a repetition or a delayed copy does nothing.
Of several accounts that are listed with one key, the latest gets it. A key that is taken is reported in `duplicated_accounts`.

## If the key is created first

The operation alone would leave the double payment to anyone who skips `resend`, as the test that showed it did.

| Option | Verdict |
|---|---|
| Create no account on a recovered shard until an admin releases it | Every recovery would stop all sign-ups, and a release without the list reopens the hole. |
| Count the former payer's restored debits as claims of later payers | It misses a payee that was also created again, and its message advises `--allow-repeated-payee`. |
| Refuse every batch name that a former payer has used | A payer that has lacked its key for years would take `2027-01` from all later ones. |
| **Refuse a later payer's batch while the former has unclaimed restored debits, or has a batch with that name and content** | Chosen |

A later payer is an account with a key and a higher id, on the same shard and of the same asset. From cluster version 9 on, restored debits do not expire while their payer lacks its key,
so the refusal does not end with a clock. If the key is taken and the files are gone, listing the former account under another external id ends it.

## What remains

Once the former payer has rerun a batch, the second account can pay a changed file under that name, like any other payer. Restored debits that had expired before the finalization guard nothing.
