# CL6, CL7, CL10: a cancel ignored its timeout, and its search missed payments (partly open)

**Found by** a model tester of the clients, on real nodes. The search is that of [N74](N74-cancel-by-payee.md).

| | Showed as | Cause |
|---|---|---|
| CL7 | With syncs of 400 ms, a cancel that named the payee of an open hold said `cancelled`, and the capture succeeded | A timeout of 1 s counted as "no such payment" |
| CL10 | It also said so for the payee's latest credit, whose id was 25 hours ahead | The search ended a day before the id's time |
| CL6 | With syncs of 300 ms, a payer's cancel took 22 s, also with `--timeout 5s` | One serial read per doubling of the shard's history, each with a new timeout |

**Fix.** The call has one deadline and two phases.

1. The cancel, the lookups of pending payments and the wait for the backlog run concurrently. A payment is pending at its source until it is
   credited, so only the statement must be read afterwards. A shard is waited for while one of its replicas names a leader or a majority answers, which needs no commit.
2. The statement is read from its newest line backward, so the number of reads depends on the account and not on the shard. The lines since a version 7
   id's time are required, and are now [read forward](cancel-skips-statement-lines.md). The earlier ones are optional, and their day counts from the newest of them, so no clock is compared with the id.

An optional read of the statement gets half of the timeout, and fails the cancel only by finding the payment.

**Options and wrong guesses.**

- A longer fixed timeout lets a dead shard hold up every cancel. One that scales with the payee's shard misses a source that alone is slow.
- The router's known leader is no evidence: it finds one with a read, which is as slow as the lookup.
- A named leader alone is too strict. On real nodes with syncs of 400 ms, elections were frequent and took over 1 s, and the hold was missed again.
- With a fixed 1 s for that evidence, one of 13 cancels on slow disks and an overloaded machine still missed the hold, for a reason that was not found. The limit now grows with the latency of the payee's shard.
- One backward search makes every cancel of a quiet account need the archive. A search without the limit of a day reads an old account's whole statement for each cancel.
- The first version lost the local lines of a page that also needed the archive. A failed page is now repeated with one line, and short pages run beside a hung one.
- Reading the statement in the first phase would save a commit, but a receipt could be credited and acknowledged between the two reads.

**A slow shard.** A shard that took over half of the timeout was skipped too: with syncs of 400 ms on two of the source's three replicas, its reads took up to 10 s,
and half of the cancels missed the hold. A shard that shows a running leader is now required, so the cancel finds the payment or is a 503.
On six nodes with syncs of 2.3 s on the source's replicas, 10 of 12 cancels had missed a hold; now none does, and a payer's cancel takes 5 to 9 s instead of 5.
With that shard killed, paused or without two of its disks, a payer's cancel takes 1, 1 and 5 s, as before.

- Requiring every shard would remove all detection of outages. But a dead shard would then fail the cancel of every payer, against Isolation and against every program written for 0.2.0.
- Requiring every shard that has a majority, or a named leader, was the first plan. Replicas that await a recovery answer, and those that cannot vote name their former leader for ever, so a lost shard would have failed all cancels. The named node must therefore answer, and not refuse its probe.
- Reading a replica's state without a commit would need no 503, but a cut-off replica would answer a revoked token, and report a voided hold as open.

The change only reads, so it cannot lose or repeat a payment. It could stop the cancels of a healthy shard if a dead one passed for a slow one, which
`cancel_succeeds_while_another_shard_is_dead_closed_or_leaderless` tests.

**Open.** [N74](N74-cancel-by-payee.md)'s argument applies to a shard that is down. An id from a clock that
is over 10 s ahead is missed if its credit is behind a day of later lines and the first page, or cannot be read in time. Finding it needs an index of credits by id,
which is a new stored format. A cancel needs two commits, so it times out with syncs of 1 s, where a read takes 6 s; `--timeout 30s` succeeds.

**Cost.** While any shard's leader runs but commits nothing, a cancel without `as_payer` of an unused id is a 503 after 10 s, though the id is cancelled. A leaderless shard, or an archive that is down, delays a cancel by up to 5 s; it was 1 s for the shard, and 0.5 to 4 s for the archive. A cancel of a quiet account
may read one archived page. A required search that outlasts the timeout is now a 503, where it used to run on. A cancel of an id that has a result also sends the
lookups. With syncs of 300 ms, a cancel takes 4 to 9 s on a loaded machine.

**Test.** The `cancel_` and `known_issue_cancel_` tests of `crates/client/tests/slow_shards.rs`, in virtual time.
