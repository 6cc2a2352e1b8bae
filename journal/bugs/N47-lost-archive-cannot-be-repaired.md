# N47. No command refilled a lost archive from a backup

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `repair-archive` refused a store without the marker, and nothing wrote one.
- **Cause:** The marker was created only with the first archive.
- **Fix:** `repair-archive --all` fills a store without a marker once every node has shown that it shares it. It writes the marker if the history is then complete, or with `--accept-data-loss`. Writing it unconditionally would turn an unmounted directory into the archive.
- **Cost:** It needs every node. Another URL needs a marker that is written by hand.
- **Test:** `a_backup_refills_a_lost_archive_and_an_incomplete_one_only_if_told_to`.
