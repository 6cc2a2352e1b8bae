# R18. An archive outage showed as working

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** The dashboard was green in 70 of 100 samples.
- **Cause:** Nothing checked an idle store, and an error expired before the next scrub.
- **Fix:** Nodes probe the store, and an error lasts as long as the outage.
- **Cost:** Nodes write `probes/` to the archive.
- **Test:** `an_outage_of_an_idle_archive_is_visible_and_leaks_no_secret`, `an_archive_that_fails_only_its_segments_is_failing_between_scrubs`.
