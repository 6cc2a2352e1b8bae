# N27: a source within its share was charged after a change of leader

**Found by** a model tester of the core.

**How it showed.** In a flooded shard's first block under a new leader, a source at half its share paid the base fee or got `fee_too_low`.

**Cause.** The leader inherited the base fee, but assumed the lowest possible share until its first seal.

**Fix.** It charges nobody until it has measured the shares.

**Options.** Recording the share in the seal changes the log's format, and the sources' rates would still be missing.

**Cost.** A flooder has up to one free block per change of leader.

**Test.** `a_change_of_the_destinations_leader_charges_no_source_within_its_share` in `crates/ledger/tests/ledger/fees.rs`.
