# `resend` acts only on what the ledger or the list proves

## Problem

A model tester made `resend` move money wrongly in six ways (bugs/OP2-* to OP7-* with `resend` in their names). Each came from an inference: any party of a paid row was a renumbering,
the asset bits of any id were from before the loss, and a closure with one paid row had no other. The options were compared by argument, and only the chosen ones were built.

## Which account an id stands for

| Option | Verdict |
|---|---|
| Give a restored account its external id back | It removes the second account that most of these need. An account that the list does not identify still has none, so the inference stays. [Built later](restored-keys.md). |
| Match a debt to the unpaid credits of a lost account | Two customers with equal top-ups are then exchanged. |
| Let `accounts.csv` repeat an external id | Built first. A file without its column `group` then merged every customer's `cash` account. |
| **A paid record in the position of the listed id, or the column `former_account`** | Chosen |

The candidates for a listed id are the account itself, the owner of its key, and later accounts of its shard without an external id. One counts if it has the listed id's side of a row with that id, amount
and other party, or is the first payer that the ledger names for it. Two such accounts are a contradiction. An unlisted account with payments that nothing identifies may be any lost one's.

In both cases the command sends nothing, and names the account. Withholding only that account's rows would also have to withhold its creation, whose new id the application would store.

## Which closure may go on

| Option | Verdict |
|---|---|
| Lend to the target until the release | If the sweep was blocked after all, the loan is never repaid. |
| Resume all closures of a target that lacks funds | One platform account is the target of all, so one row sweeps a frozen customer. |
| Resume one if the paused closures cover the target's shortfall, and do not without it | Built first. The shortfall may be the sweep of a lost closure, which no list has, so it [swept a blocked account](bugs/TM2-resend-sweeps-in-place-of-lost-closure.md). |
| **Resume none** | Chosen. A row in which a sweep target has spent a lost sweep is withheld until `release-payroll`, and a second `resend` pays it. |
