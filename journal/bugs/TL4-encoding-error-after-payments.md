# TL4. Python raised an encoding error after it had paid part of a list

- **Found by:** a model tester of the clients.
- **Showed as:** One reference with half a surrogate pair made `send_transfers` raise `UnicodeEncodeError` after 2,048 payments, without their results.
- **Cause:** Each request was encoded, and the caller's iterator read, only when its turn came.
- **Fix:** A list or an upload is read and encoded whole before its first request.
- **Cost:** The requests after the first are encoded twice, and an iterator's rows are all in memory.
- **Test:** `test_a_list_with_a_value_that_cannot_be_encoded_pays_nothing`.
