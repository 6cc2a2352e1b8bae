# A bad sector under direct I/O was not treated as damage

Found by a model tester who reviewed the storage code, with a library that injects the errors.

**Symptom.** A sector that failed with `ENODATA` left a segment unrepaired at `healthy`. In a snapshot, it kept the node from starting.

**Cause.** Only `EIO` counted as an unreadable sector. Direct I/O passes on the block layer's own status.

**Fix.** `ENODATA`, `EILSEQ`, `EBADMSG` and `EUCLEAN` are retried and then count as damage too. Repeating the read through the page cache would have needed a
second descriptor for each file. The WAL [no longer deletes anything](N4-unused-bad-sector-deletes-wal.md) on such an error, so the wider set costs no data.

**Test.** `only_a_persistent_media_error_is_damage`.
