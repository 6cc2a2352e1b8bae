# N39: a source without a majority never delivered more than 64 MiB

**Found by** a model tester that stressed the cluster.

**How it showed.** Of 2.9 million saved receipts, the last 450,000 waited for the source's majority.

**Cause.** A standby sent its whole outbox at once, from the last committed acknowledgement, and the link dropped the same tail each time.
Feedback goes to the shard's leader, so it never learned what had arrived.

**Fix.** The destination answers each standby delivery with `Arrival`, to the node that sent it. `StandbySender` resumes there, with a window
that doubles per round trip. Without reports, its rounds still go through the whole outbox.

**Options.** Rotating through the outbox without reports makes one lost message cost a whole cycle. A fixed small window misses the delay bound
on a long round trip, and a large one fills a slow link with duplicates. Refusing transfers to a silent shard (N56) hides the case and fixes nothing.

**Cost.** A new peer message. If no report returns, a pair gets 131,072 further receipts per second.

**Test.** `crates/ledger/tests/ledger/standby.rs`, and `a_source_without_a_majority_does_not_repeat_what_has_arrived` in
`crates/simulator/tests/simulator/arrival.rs`.
