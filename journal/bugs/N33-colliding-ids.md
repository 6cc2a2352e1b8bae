# N33: ids with one hash took quadratic memory and time

**Found by** a model tester that reviewed the code.

**How it showed.** Two batches of 4,096 ids with one hash, from an empty account, took a node from 72 MiB to 3.1 GiB, and another payer
waited 2.8 s. With the fix the largest node has 110 MiB, and the wait is 0.05 s.

**Cause.** The id hash is public and invertible, and every index paired each probe with each entry of its hash: the memory tables, the runs
and the segments. A block was also joined by the low half of the id alone.

**Fix.** The memory index has a keyed hash, seeded by the node, so the simulator stays deterministic. It includes the role, or each resend
would match every refund of its transfer. On disk, the probes of one hash share one list across segments, a segment yields distinct blocks,
and a block is joined with the sorted batch. An id is listed once as failed or deferred. Distinct hashes that are chosen to overflow one
page of a run are skipped by exponential search.

**Options.** Keying the stored hash needs a new segment format and two lookups for old history. Deduplicating candidates by probe and block,
as the report suggested, still leaves probes times blocks, on the shard's thread. Seeding the old mixing function keeps collisions that need
no key, since it carries differences only upward.

**Cost.** The memory index hashes without vector instructions; not measured. A batch with a chosen stored hash still reads every block with
that hash once, in a job.

**Test.** `crates/storage/tests/storage/colliding_ids.rs`. Without the fix, 4,096 ids take 503 MB and 471 MB against a limit of 4 MiB.
