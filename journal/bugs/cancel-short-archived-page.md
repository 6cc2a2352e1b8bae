# A cancel searched about 1,000 of its 8,192 required lines if they were archived

**Found by** a model tester of the clients, on real nodes.

**Showed as.** With a store latency of 30 ms, a cancel that named the payee said `cancelled` for a credit 2,048 lines after the id's time.

**Cause.** The fix of [CL11](CL11-cancel-times-out-on-long-statement.md) read one page, but an archived page ends after 512 blocks and 1,000 lines.

**Options.** Optional later pages would keep the wrong answer. Nine serial pages brought CL11 back: a payer's cancel took 27 s at a latency of 150 ms.
Concurrent pages alone fail for an account whose blocks are not adjacent, since one such page uses all of a node's 64 ranged reads.

**Fix.** The search goes on until it has 8,192 consecutive lines or reaches the newest page. After a truncated first page it reads the others concurrently, from
estimated indexes, and then fills any gaps. The client keeps a checkpoint of its last 1,024 such searches, from which a retry continues serially.
The checkpoint's line is read again, which detects a rewind. The newest page is read once instead of twice.

**Cost.** None unless the first page is truncated, and then up to nine more concurrent pages: the payer's cancel at 150 ms takes 7.6 s instead of 5.0 s.
8,192 lines in as many separate blocks take 256 round trips to
the store, which is 38 s at 150 ms. Such a cancel is a 503 until its retries at one node have read them, and the command line needs a longer `--timeout`.
An index of credits by id would avoid that, but is a new stored format.

**Test.** In `crates/client/tests/slow_shards.rs`: `cancel_searches_every_required_line_of_short_pages`, `cancel_resumes_a_search_that_timed_out`,
`cancel_restarts_its_search_after_a_rewind` and `cancel_reads_one_forward_page_if_it_reaches_the_newest_lines`.

A second model tester measured the cost at 300 ms per archive read. A busy payer's cancel from Python took 17 s before the fix, and now raises after 30 s, since each retry goes to another node. At 200 ms it succeeds. The fix stays, since the wrong answer needed no fault.

The limit of 8,192 lines and the concurrent pages have [since been removed](cancel-skips-statement-lines.md), and Python retries at the same node.
