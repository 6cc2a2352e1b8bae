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

An optional read gets half of the timeout, and fails the cancel only by finding the payment.

**Options and wrong guesses.**

- A longer fixed timeout lets a dead shard hold up every cancel. One that scales with the payee's shard misses a source that alone is slow.
- The router's known leader is no evidence: it finds one with a read, which is as slow as the lookup.
- A named leader alone is too strict. On real nodes with syncs of 400 ms, elections were frequent and took over 1 s, and the hold was missed again.
- With a fixed 1 s for that evidence, one of 13 cancels on slow disks and an overloaded machine still missed the hold, for a reason that was not found. The limit now grows with the latency of the payee's shard.
- One backward search makes every cancel of a quiet account need the archive. A search without the limit of a day reads an old account's whole statement for each cancel.
- The first version lost the local lines of a page that also needed the archive. A failed page is now repeated with one line, and short pages run beside a hung one.
- Reading the statement in the first phase would save a commit, but a receipt could be credited and acknowledged between the two reads.

**A slow shard (open; its fix was undone).** A shard that takes over half of the timeout is skipped too. With syncs of 2.3 s on the source's replicas, 10 of 12 cancels missed a hold.
`6b55ad8` required every shard that showed a running leader, and then none did. But a model tester stalled the disks of one shard's majority, and every plain cancel on every other
shard was a 503 for as long as that lasted (UR2). That breaks Isolation for correct calls, just when clients must settle unknown outcomes, in order to protect calls that name the wrong account.

- Requiring every shard would remove all detection of outages. But a dead shard would then fail the cancel of every payer, against Isolation and against every program written for 0.2.0.
- Requiring every shard that has a majority, or a named leader, was the first plan. Replicas that await a recovery answer, and those that cannot vote name their former leader for ever, so a lost shard would have failed all cancels. The named node must therefore answer, and not refuse its probe.
- Reading a replica's state without a commit would need no 503, but a cut-off replica would answer a revoked token, and report a voided hold as open.

**Open.** Until it answers, a slow shard looks like a stalled one, so [N74](N74-cancel-by-payee.md)'s argument applies to both. An id from a clock that
is over 10 s ahead is missed if its credit is behind a day of later lines and the first page, or cannot be read in time. Finding it needs an index of credits by id,
which is a new stored format. A cancel needs two commits, so it times out with syncs of 1 s, where a read takes 6 s; `--timeout 30s` succeeds.

**Cost.** A stalled shard, or an archive that is down, delays a cancel by up to 5 s; it was 1 s for the shard, and 0.5 to 4 s for the archive. A cancel of a quiet account
may read one archived page. A required search that outlasts the timeout is now a 503, where it used to run on. A cancel of an id that has a result also sends the
lookups. With syncs of 300 ms, a cancel takes 4 to 9 s on a loaded machine.

**Test.** The `cancel_*` and `known_issue_cancel_*` tests of `crates/client/tests/slow_shards.rs`, in virtual time.
