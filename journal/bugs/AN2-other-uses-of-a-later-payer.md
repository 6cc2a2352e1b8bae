# AN2, continued: ways around the binding of later payers

A model found these when it read [request digests](../request-digests.md). Their tests are in `crates/ledger/tests/ledger/transactions/final_outcomes.rs`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A resend with a new first source got `id_conflict`, but its lookup got 404, and that source could then pay the id | The conflict left no record under the new first payer | It gets an `id_reserved` event that names the first use's payer | `a_conflict_under_a_later_payer_binds_…` |
| The manual tells a caller with `id_conflict` to look the id up before it pays under a new one, and a later payer's lookup got 404 | A lookup found only first payers | From cluster version 9 the HTTP lookup follows the id to its first payer | `every_payer_that_gets_a_conflict_finds_…`, in `crates/cli/tests/cli/http/assets.rs` |
| A recovery lost a later payer's posting. That payer paid it alone or cancelled it, and the transaction's resend paid it too. | A completion looked only at its own records | It stays `incomplete` if its records have a digest and any payer has another use of the id | `a_lost_posting_is_not_paid_after_…` |
| A completed transaction left its id free for its unused sources | Only a new transaction reserved it | A completion does too | `a_resend_that_completes_a_transaction_binds_…` |

They cost one event for a conflict that names a new first payer, and a second read for an HTTP lookup that finds nothing.

## Unused sources after a recovery

A recovery restores a transaction from its receipts, and those do not name the sources that paid nothing. If a resend then named none of the restored payers and not the first one, it was paid again.
Only the last of these designs was built:

| Design | Why not |
|---|---|
| Reserve the id for the first payer's whole group | It misses house accounts and groups that the recovery lost, adds up to 1,023 events per payment, and refuses the resend of other members' confirmed transfers with that id |
| One unused source in each payment's details | It covers only as many sources as there are restored payments, and enlarges every `Details` |
| A list of sources beside the receipts | It is exact, but changes the messages between shards, the outbox, the snapshot and the destination's history, which a recovery reads them from |
| **Keep the restored ids in the state, and refuse them to every account that could pay with the first payer** | Chosen |

The lowest bit of a payment's digest now says whether its request named several payers, so splits and captures are not kept. `resend` is exempt, since its rows were confirmed. A cancel and a lookup lead to the first payer.
It costs 24 bytes per restored transaction for ever, a snapshot section, and on such a shard one search of that set per transfer; elsewhere one predictable branch, which was not timed. An account of the same group, or a
house account, that uses such an id for a request of its own gets `id_conflict`. A transaction that is lost whole is still bound only to the payers of its listed rows, since nothing has the others.
The test is `a_restored_transaction_keeps_its_id_for_every_account_that_it_may_have_named`.
