# N26, D19: a new destination leader counted old offers

**Found by** a model tester of the core, and one of the dashboard.

**How it showed.** After a handover, an idle shard was congested for a block, and charged about 390 on transfers of 100.

**Cause.** A source repeated the count of its last block with an offer for ever, and a new leader added each source's first report in full.

**Fix.** A source reports only its open or last block, and a first report is a baseline.

**Options.** With only the first rule, two blocks of a busy source would count as one.

**Cost.** A new leader notices a flood up to one block later.

**Test.** `a_new_destination_leader_counts_no_old_offers` in `crates/ledger/tests/ledger/fees.rs`.
