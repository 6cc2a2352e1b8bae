# The original of moved files was trusted

Found by a model tester of the operator's tools, on real nodes.

**Symptom.** A node ran on a copy of `state/`, and later booted on the original. It elected a leader with a lagging peer, a confirmed
payment vanished, and the money was spent again.

**Cause.** The copy draws a new disk incarnation, so the peers' watermark of the old one stayed where the original ends.

**Fix.** The node file lists the incarnations that it replaces, and the node reports them with its watermark. A witness stores each
with the highest possible epoch, so the existing comparison rejects any disk of one. If the node file was lost, the witnesses' answers supply the list.

| Option | Verdict |
|---|---|
| A witness rejects every incarnation but the last that it heard of | A delayed packet reorders them, and a boot with the volume unmounted would disqualify the intact volume |
| New replica ids after any copy | Every move becomes a rebuild, and the first start of copied directories has no leader to admit them |
| Report the replacement at start | An operator who moves all three replicas, sees the shard wait and returns to the originals would need a recovery. So it waits for an active replica. |

**Cost.** Returning to the original after the copy has run rebuilds the node. The list holds the first incarnation and the last seven.

**Tests.** `the_original_of_moved_files_is_not_trusted` and `a_move_that_was_never_resumed_can_be_undone`, in the simulator. With the fix
undone, 149 of 200 directed seeds lose a commit.
