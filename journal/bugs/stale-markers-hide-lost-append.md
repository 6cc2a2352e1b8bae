# Markers from before a power loss hid a lost append

**Found by** the simulator, as seed 8808310 at `933137e`.

**How it showed.** A leader committed an entry and lost power. It then lost `wal-bounds` and the header of its last append. It started without a warning,
was elected by a replica that lagged, and replaced the committed entry.

**Cause.** Without `wal-bounds`, the markers show where the WAL ends. They are not synced. The design assumed that a power loss destroys them, but it can
also bring back an older pair, and this one matched the last readable append.

**Fix.** A marker carries the kernel's boot id, and shows the end only during that boot.

| Option | Verdict |
|---|---|
| Sync the markers | A third sync per append |
| Never take the end from them | One damaged `wal-bounds` would always cost the node its votes, and stop a single node |
| Look for remains of an append after the last one | A truncated or erased append leaves none, and a reused file is full of them |

**What remains.** A volume that drops unsynced writes without a restart of its machine keeps the boot id.

**Cost.** 16 bytes per marker. If an end slot or `wal-bounds` is damaged, the end is now also unknown after an orderly reboot, before the first append
after an upgrade, and where `/proc/sys/kernel/random/boot_id` is unreadable. The node's replicas are then rebuilt, and a single node needs `recover-shard`.

**Test.** `markers_from_before_a_power_loss_do_not_hide_a_lost_append`, in the storage's tests. No test cuts the power of a real machine.
Expected to fail: `known_issue_stale_markers_of_the_current_boot_hide_a_lost_append`.
