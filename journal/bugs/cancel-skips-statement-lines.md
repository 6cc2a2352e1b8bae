# A cancel said `cancelled` for a credit in statement lines that it had skipped

**Found by** model testers of the clients, as the open part of [CL11](CL11-cancel-times-out-on-long-statement.md). The limit for other ids was found by reading the code.

**Showed as.** A cancel that named the payee said `cancelled` if the credit was over 8,192 lines after the id's time in a slow statement, or, for an id that is not
version 7, behind 1,048,576 later lines. At 300 ms per archive read, a payer's cancel from Python failed every time.

**Cause.** The search was bounded so that a payer's cancel would end, and reaching the bound counted as "no such payment". Python sent each retry to another node, which had no checkpoint.

**Fix.** One rule for all ids: every line from the id's time on is required, or the whole statement if the id has no time. An incomplete search is `PayeeCheckIncomplete`, a 503
with the field `as_payer`, and a retry continues from its checkpoint. Python stays on that node. The line limit, the concurrent prefetch and the separate path for other ids are gone.

A payer cannot be told from a payee by the ledger's state, so the caller can now say it: `as_payer` skips the whole check. The commands that `transfer` and `mint` print use it.

| Option | Verdict |
|---|---|
| Find the credit in the id index | Its hash includes the payer, which the caller has not named. An index of credits is a new stored format, and costs a key per credit. |
| Require the lines before the id's time too | Every cancel of an old account would need its whole statement and the archive |
| Answer 503 for a skipped shard too, now that `as_payer` exists | It would close [N74](N74-cancel-by-payee.md), but the cancels of programs written for 0.2.0 would fail during any shard's outage |

**Cost.** Without `as_payer`, a payer whose lines since the id take over 10 s to read needs retries, and needs the archive if they are archived. Those retries never end if the account gains lines faster
than they are read. Archived pages are read serially again. An id that is not version 7 needs the whole statement.

On three real nodes with 300 ms per archive read, account 1 had 33,000 archived lines since an id, and Python had `timeout=150`:

| Cancel | Before | After |
|---|---|---|
| By the payee of a credit after 12,300 lines | `cancelled` in 76 s | 409 in 46 s |
| By the payer | `cancelled` in 66 s | `cancelled` in 98 s, or in under 0.1 s with `as_payer` |

**Test.** In `crates/client/tests/slow_shards.rs`: `cancel_finds_a_credit_in_the_middle_of_a_slow_statement`, `cancel_searches_the_whole_statement_for_an_id_without_a_time` and
`cancel_as_payer_takes_one_round_trip_and_needs_no_statement_or_other_shard`. In Python: `test_a_cancel_stays_on_the_node_that_has_its_search_checkpoint`.
