# The similar-name guard missed `Kasım` and `KASIM`

- **Found by:** a model tester of 0.4.0.
- **Showed as:** A corrected file under the upper case of its batch's name paid again.
- **Cause:** Names were compared in lowercase, which keeps `ı` apart from `i`, and `ß` from `ss`.
- **Fix:** The leader compares the case folding (`caseless`) of the upper case of the stored normalized names. Those names and the row ids are unchanged, so earlier batches are covered. The comparison decides a request and is no part of applying an entry, so it needs no cluster version.
- **Cost:** An allocation per compared name that is not ASCII. A shard whose leader runs 0.4.0 still misses these names.
- **Test:** `names_with_the_same_upper_case_are_similar`, `the_right_total_does_not_excuse_a_wrong_asset_payee_or_name`.
