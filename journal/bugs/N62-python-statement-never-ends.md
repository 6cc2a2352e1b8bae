# N62: `iterate_statement` never ended on a busy account

**Found by** a model tester of the clients.

**How it showed.** It followed an account that got 800 payments per second for over 20 s.

**Cause.** It ended only at an empty page, and every commit added a line.

**Fix.** It reads the shard's height after the first page, and stops at the first line above it.

**Options.** Reading the newest line with `order=desc` is exact, but a 0.2.0 server refuses it.

**Cost.** One more request.

**Test.** `test_the_statement_of_an_account_that_is_being_paid_ends` in `python/tests/test_outcomes.py`.
