# D12. Search trimmed external ids

Found by a model tester of the dashboard, in Chromium.

**Symptom.** A search for `alice ` showed the account `alice`.

**Cause.** The search box and the split into account and transfer id both trimmed the text.

**Fix.** External ids are sent as typed, and shown in quotes if white space surrounds them. Falling back to the trimmed
text was rejected, since it shows another account.

**Cost.** An external id that is pasted with a stray space is not found.

**Test.** `test_external_ids_are_matched_with_their_white_space` in `python/tests/test_dashboard_search.py`.
