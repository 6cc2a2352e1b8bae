# R14. Secrets leaked, and a restore revived revoked tokens

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** An S3 session token reached the log and `/v1/status`, and backup files had mode 0644.
- **Cause:** Errors repeated the server's text, files had the default mode, and a restore kept every token of its cut.
- **Fix:** Errors omit that text, new files are private, and a restore keeps only the named tokens. See [backup.md](../backup.md).
- **Cost:** Other tokens must be created again.
- **Test:** `an_outage_of_an_idle_archive_is_visible_and_leaks_no_secret`, `restore_revives_only_the_tokens_that_it_is_told_to_keep`.
