# One unreadable sector deleted the WAL

Found by a model tester who reviewed the storage code, with a library that fails reads of one sector.

**Symptom.** In 0.2.0, a read error after the WAL's end, or in one slot of `wal-bounds`, lost all 200 confirmed transfers of a one-node cluster.

**Cause.** Each file was read with one call, any error counted as damage to the whole WAL, and a damaged WAL was deleted.

**Fix.** It came with the [repair by entry](../wal-repair.md): a failed read is repeated block by block, an unreadable block counts as an erased
one, and nothing is deleted. The tester's script passes on real nodes.

**Cost.** A start takes about 0.6 s longer per unreadable block.

**Test.** `an_unreadable_block_without_needed_data_loses_no_record` fails each block of each WAL file in turn, and expects the same records as with
that block erased.
