# `repair-archive --all` exited with 0 although an object was damaged

- **Found by:** a model tester, by reading the code.
- **Showed as:** With a source older than a damaged object that no scrub had reached, it printed "Repaired 0 objects" and exited with 0.
- **Cause:** It read only the objects that the source had. For the others, the nodes checked the store's listing.
- **Fix:** The nodes read every object. `set-archive` keeps the listing for its last step, since a move has read everything before it, and an unchanged URL promises only the listing.
- **Cost:** The command reads the archive twice.
- **Test:** `a_full_repair_reads_the_objects_that_its_source_lacks`.
