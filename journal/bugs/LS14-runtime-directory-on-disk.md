# LS14. A runtime directory on a disk hid a rollback

Found by a model tester of recovery.

**Symptom.** A volume with both `state/` and the runtime directory was rolled back without a reboot. The node voted unverified, and its shard served an old balance.

**Cause.** A configured directory that was not on tmpfs caused only a warning, and its record was trusted.

**Fix.** A record is never on a disk. Such a directory gets an empty file, and the record goes to the default directory on tmpfs. The record names that file's identity,
so emptying the configured directory still counts as a reboot. Without any tmpfs, every start does.

| Option | Why not |
|---|---|
| Refuse the directory | Nodes that follow the manual of 0.4.0 would not start after the upgrade |
| Keep no record | Each restart of such a node would need both other voters, although the machine has a tmpfs |

**Cost.** The first start of such a node after the upgrade counts as a reboot. In a container without a tmpfs that outlives it, every start does.

**Test.** `a_directory_on_a_disk_cannot_bring_back_an_earlier_record` in `server/src/setup/runtime_file.rs`.
