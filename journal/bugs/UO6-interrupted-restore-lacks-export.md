# UO6. A `restore --export` that was interrupted during its final renames never wrote the export

- **Found by:** a model tester of the operator's tools, by killing the command at a rename.
- **Showed as:** The repetition completed the directories and exited with 2, without the export or the report.
- **Cause:** The export was renamed last, so that a repetition would not find it in the way.
- **Fix:** The export appears before the directories, and a repetition accepts a file with the same contents. If the data directory holds a cluster, the error says that `--dry-run` prints the report.
- **Options:** The repetition cannot export or report for the completed cluster, since that may be of another backup.
- **How the fix could do harm:** A failed restore can leave an export. One that differs from the next attempt's is refused, and never overwritten.
- **Test:** `restore_writes_its_export_before_the_directories_and_accepts_it_again`.
