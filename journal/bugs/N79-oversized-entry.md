# N79: payroll requests built an entry that could not be sent

**Found by.** A model tester of the nodes.

**How it showed.** One row for each of 134,000 batches with 1,024-byte names made an entry above the 128 MiB packet limit, and the
shard stopped.

**Cause.** Entries were limited by their count of transfers. Names in `Complete` requests, and references in a block-sized entry,
had the same flaw.

**Fix.** A request weighs at least one transfer per 32 bytes of its batch name, which spreads such requests over entries. An entry
also has a byte budget of 56 MiB for its records, details and claims. It is checked where each transfer is decided, so it covers
those that waited for their destination. Receipts and operations are bounded by their counts.

**Options.** A limit in the intake alone misses waiting transfers, which one entry can release together. Refusing to propose a
built entry would need the leader's state to be rolled back.

**Cost.** One comparison per transfer, which was not timed. Past the budget, a transfer gets `retry_later` with `congested`; that
takes about 400,000 transfers with references in one entry.

**Test.** `long_batch_names_cannot_make_an_entry_too_large_to_send` and `long_references_cannot_make_an_entry_too_large_to_send`
in `crates/ledger/tests/ledger/payroll.rs`.
