# TC3: a refund missed its original in the statement index

- **Found by** a model tester.
- **Symptom.** An account paid a posting as a later payer, and a transfer with the same id. Once both had left memory, a refund of the posting got `unknown_original`.
- **Cause.** A lookup took the first debit without legs for the id's only payment, in the statement index and beside an unreadable segment.
- **Fix.** Such ids now conflict, but 0.4.0 has stored some. So the lookup of a refund's original never stops at one debit.
- **Cost.** Not timed. The refund of an old transfer reads the segments' id indexes, as the search for its earlier refunds already does.
- **Test.** `the_lookup_of_a_refund_finds_a_posting_beside_a_transfer_with_the_same_id`, in `crates/storage/tests/storage/statement_index.rs`.
