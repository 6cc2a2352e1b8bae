# N56: transfers to a long-silent shard were saved

**Found by** a model tester of the core.

**How it showed.** 50,000 transfers were debited 15 s after their destination had died.

**Cause.** Silence was tested only once the window was used up.

**Fix.** It is tested first, for splits too.

**Options.** Documenting the behavior would leave up to two quotas of money stuck for the length of an outage.

**Cost.** A destination whose answers are lost, but which still receives, gets no transfers either. Three tests of rewinds relied on the old
behavior for their setup, and now allow a longer round trip.

**Test.** `a_destination_that_has_long_been_silent_gets_no_further_debit` in `crates/ledger/tests/ledger/fees.rs`.
