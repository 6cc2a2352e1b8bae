# TC3. A node whose background writes kept failing was `healthy`

- **Found by:** a model tester of the core.
- **Showed as:** With no free inode, or `EIO` on segment writes, `status --wait` said `healthy`. After one other node was stopped, the shard stopped within about a million transfers.
- **Cause:** A failed background write was only logged. N37's rule applies only once 32 segments are unwritten.
- **Fix:** A node reports `disk_stalled` once a replica's file jobs, the `node` file or the cluster map have kept failing for 3 s, unless it is `disk_full`. A replica's failures end when it has no file job left, since snapshots may succeed while segments fail.
- **Options:** Counting free inodes would miss `EIO` and quotas. A new status field would change the wire protocol, and need its own metric and alert for the same remedy.
- **Cost:** `disk_stalled` has a second meaning, which a note of `status` explains. Only the report changes: placement and leadership still go by the WAL and by applied entries. A fault shows only once a write is due, and failed writes of the id index do not count.
- **Test:** `a_node_is_degraded_while_its_background_writes_keep_failing`. `background_writes_that_succeed_on_a_retry_leave_a_node_healthy` guards the other side.
