# R11. Missing archived objects went unnoticed

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** `set-archive` and `restore --archive` exited with 0, and statements then failed.
- **Cause:** The marker counted as proof of the store, and a manifest node as proof of its children.
- **Fix:** Both read every object, and copy what is missing. See [backup.md](../backup.md).
- **Test:** `a_moved_or_inherited_archive_gets_every_object_that_it_lacks`.
