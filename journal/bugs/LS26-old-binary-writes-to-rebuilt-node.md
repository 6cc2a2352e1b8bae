# LS26. 0.3.0 wrote to a rebuilt node after the finalization

Found by a model tester of recovery.

**Symptom.** A node was rebuilt from an empty disk during the upgrade from 0.3.0. After the finalization, 0.3.0 opened its directory and wrote to it.

**Cause.** A new `wal-bounds` had the format number 6, for a rollback to an unreleased build. Only a start raised it.

**Fix.** Every directory has the number 7, which 0.4.0 accepts. The code that delayed it is deleted.

**Cost.** None.

**Test.** `a_rebuilt_directory_has_format_7_from_its_first_start` in `cli/tests/cli/format.rs`.
