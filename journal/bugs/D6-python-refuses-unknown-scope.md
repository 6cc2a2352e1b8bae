# D6. The Python client failed on an unknown scope

- **Found by:** a model tester of the interfaces of 0.2.0.
- **Showed as:** `list_tokens()` of 0.1.0 raised once a `metrics` token existed.
- **Cause:** It validated each value against a closed list.
- **Fix:** Unknown values are returned as text.
- **Cost:** Clients of 0.1.0 must be upgraded.
- **Test:** `test_unknown_values_are_returned_as_text`.
