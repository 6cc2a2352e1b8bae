# UO3. `backup list` exited with 1 if the store failed while it served a manifest

- **Found by:** a model tester of the operator's tools, with a mock of S3.
- **Showed as:** With 503 for downloads, it printed an empty list and exited as for a damaged backup.
- **Cause:** It took every error of a manifest for damage.
- **Fix:** As in `verify`, an outage ends the command with 3. It prints no list, since that could lack the newest backup.
- **How the fix could do harm:** One manifest that the store never serves hides the list. The error names that backup, and `restore --backup` still takes another.
- **Test:** `backup_list_reports_a_failed_download_of_a_manifest_as_an_outage`.
