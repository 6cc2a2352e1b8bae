# A truncated object counted as an outage

- **Found by:** a model tester, by reading the code.
- **Showed as:** A range past the end of an object was an error of the store, so the archive was `failing` and the object was not named.
- **Cause:** S3 answers 416 to such a range. A directory fails in the same way.
- **Fix:** Such a range is empty, as the trait says, and its reader reports the truncation.
- **Cost:** None.
- **Test:** `a_range_past_the_end_of_a_truncated_object_is_no_outage`, `a_directory_keeps_the_contract`.
