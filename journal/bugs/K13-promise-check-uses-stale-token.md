# K13. The promise check reported refusals after a restore

- **Found by:** runs of the test suite.
- **Showed as:** Five requests were `Denied` as the restored nodes started.
- **Cause:** The check read the token before it connected, and the restore replaced it meanwhile.
- **Fix:** A 401 counts as no answer if the check's token has changed since it built the request. No test forces that race.
- **Test:** `promises_hold_through_recoveries_and_restores`.
