# An overwrite in place went unnoticed on a full disk, or after a power loss

A documented limit of 0.2.0, listed as a broken promise by a model's review.

**Symptom.** The node voted with an old log.

**Cause.** A restore shows in markers that name their own inode. A full disk had no block for them, and a power loss can take the unsynced ones.

**Fix.** On a full disk a marker is an empty file with its contents in its name, which needs an inode and no block. Both cases also pass
through the [witnesses](K4-image-rollback-serves-old-state.md), like an image.

**Cost.** While the disk is full the markers' names change, so a `cp` of the running node can report a vanished file.

**What remains.** The power loss leaves exactly the markers of the copy, which is therefore from its last 0.5 s, and no witness that knows more is up.
The disk then equals that of a power loss at the moment of the copy, apart from change times. A disk with no free inode has no markers either.

| Option | Verdict |
|---|---|
| Sync each marker and the directory before the acknowledgement | Closes it, with two more syncs in every commit. Not built or measured: an image of the same moment would still pass. |
| Distrust a file whose change time follows its last write | `chown` does that too, so a `chown` after a power loss of all nodes would need an operator |

**Tests.** `a_copy_from_a_full_disk_is_detected`, and for what remains `known_issue_an_overwrite_after_a_power_loss_serves_while_every_witness_is_down`
and `known_issue_a_copy_from_a_disk_with_no_free_inode_is_not_detected`.
