# CT8. TypeScript differed from Python

- **Found by:** a model.
- **Showed as:** With a node's clock behind, the statement of an ended period gained a line. A `null` parameter was sent as the text `null`. `sendTransactions`, `createHolds`, `captureHolds` and `voidHolds` were missing.
- **Cause:** The client ignored `is_final`, and skipped only `undefined`. The shared suite had no such case.
- **Fix:** Every read of a statement makes Python's check. `null` is absent in a query and a `TypeError` in a path. The four methods exist.
- **Cost:** None.
- **Test:** `test_a_period_that_has_not_ended_for_its_shard_is_refused` and `test_lists_of_holds_and_transactions` in the clients' shared suite. `a null parameter is absent from a query, and refused in a path` in `units.test.ts`.
