# O8. A stray file made a backup unrestorable

- **Found by:** a model tester of the operator's tools.
- **Showed as:** A copy of the manifest named `DIGEST.json` failed `restore` and `verify`.
- **Cause:** The last name of a listing was taken as the object. A stray file could also stand for a missing segment in `--quick`.
- **Fix:** Every listing of objects keeps only names that end in a digest.
- **Cost:** None.
- **Test:** `stray_files_in_the_store_hide_no_backup_and_add_none`.
