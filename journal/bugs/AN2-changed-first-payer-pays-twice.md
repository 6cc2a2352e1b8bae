# AN2 (KA17): a transaction with another first payer was paid twice

- **Found by** a model tester.
- **Symptom.** A resend without its emptied first source, or with its postings in another order, was paid again.
- **Cause.** The id was looked up only under the first payer.
- **Fix.** A transaction looks its id up under every payer that it names, and uses it up for each, by a payment or an `id_reserved` event. See [request digests](../request-digests.md).
- **Cost.** One lookup per later payer, and one event per unused one, from cluster version 9. A later payer can no longer use the id for a transfer of its own.
- **Test.** `a_transaction_uses_up_its_id_for_every_payer_that_it_names`, in `crates/ledger/tests/ledger/transactions/changed_resends.rs`. The simulator sends such resends too.
