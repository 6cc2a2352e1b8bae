# Two concurrent first `set-archive` commands wrote two markers

- **Found by:** a model tester of the fix of [TO1](TO1-refused-set-archive-leaves-marker.md), on real nodes.
- **Showed as:** Two commands with one URL exited with 0 and 2. `restore --export` then wrote 0 of 524,288 rows, and exited with 0.
- **Cause:** Each command drew a new id, and wrote its marker before the change of the map that refused one of them. Two markers mean two clusters.
- **Fix:** The first archive's id is derived from the cluster's, so every attempt writes the same marker.
- **Cost:** The marker of a refused attempt became a valid one, which caused [TS2](TS2-refused-set-archive-leaves-valid-marker.md).
- **Test:** `concurrent_first_archive_commands_write_one_marker`. With a random id again, it found four markers in 11 of 11 runs.
