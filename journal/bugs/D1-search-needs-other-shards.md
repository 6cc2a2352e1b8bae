# D1. Search failed while an unrelated shard was down

- **Found by:** a model tester of the interfaces of 0.2.0.
- **Showed as:** 12 of 18 searches failed after 10 s.
- **Cause:** A search waited for both the lookup by id and that by external id.
- **Fix:** Each renders by itself. See [dashboard.md](../dashboard.md).
- **Test:** `test_serving_shard_is_searched_while_others_are_down`.
