# N59. `backup create` left no audit record

- **Found by:** a model tester of the public interfaces.
- **Showed as:** No log line named the token or the store.
- **Cause:** Only requests to a leader were logged.
- **Fix:** The `admin action` line already named the token, but nothing named the store. It now has the backup's id, and a second line has that id and the URL.
- **Cost:** None.
- **Test:** `the_log_names_the_token_and_the_store_of_a_backup`.
