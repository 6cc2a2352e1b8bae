# N25: catching up after a failover of the source was charged

**Found by** a model tester of the core.

**How it showed.** At 0.8 of the quota, hundreds of transfers paid fees after each failover.

**Cause.** Clients held their requests during the election, and the new leader reported them as the offers of one block.

**Fix.** For a few blocks, a new leader divides its reports by the length of the outage, and so does a leader that has missed a seal. A
source reports nothing while its destination does not answer: those reports arrived together after a stalled link, with the same effect.

**Options.** Letting the destination bank unused quota delays every flood's price, and does not help a light source that catches up beside
another's flood. Reporting nothing after a failover would free any flood. The outage counts as at least 3 s because the two leaders' clocks
may differ.

**Cost.** After a change of its leader, a source that floods with under 7 quotas pays nothing for 3.5 s. Its window still holds.

**Test.** `catching_up_after_a_failover_of_the_source_is_free`, `catching_up_after_a_stall_of_the_source_is_free` and
`reports_that_a_stalled_link_delivers_together_cause_no_fee` in `crates/ledger/tests/ledger/fees.rs`.
