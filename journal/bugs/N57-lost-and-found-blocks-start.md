# A node could not start on a new ext4 volume

Found by a model tester that reviewed the code, and shown on real nodes.

**Symptom.** Exit code 2 at each start: `lost+found: Permission denied`.

**Cause.** A start without a node file syncs every listed name, and the list included directories.

**Fix.** The disk lists no directory, which covers every caller. Symbolic links are still listed.

**Test.** `a_subdirectory_is_not_listed_as_a_file`.
