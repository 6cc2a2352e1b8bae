# UO1. A recovery that waited for disk space was reported as refused, and later rewound a working shard

- **Found by:** a model tester of the operator's tools, on real nodes.
- **Showed as:** With no free inode on the survivor, `recover-shard` exited with 4, and its repetition with 1 and `no usable state`. `status` advised a restore. The lost nodes returned and served. Once the survivor's disk had room, the recovery completed without a command, and 20 of 20 credited payments were gone.
- **Cause:** The request changed the replica's state in memory, so the recovery could only go on, and its snapshot was retried for ever. Meanwhile the replica reported no log. Separately, the command returned the first shard's error, so a refusal could hide another shard's unknown outcome.
- **Fix:** The job applies the recovery to a copy, and the replica's own state changes only once the snapshot is durable. So the node can abort it: after 3 s of failing writes, or when it hears of a leader over 1 s after the request. The job asks for that decision just before its rename. A pending replica reports its log, and a repeated request gets the first one's answer. The command exits with the highest code of its shards.
- **Options:**

  | Option | Verdict |
  |---|---|
  | Only report the pending recovery | The returned majority would still be rewound |
  | Check the plan again before each attempt | A write can hang after the check, and the changed state could not be used again |
  | A timeout | A slow disk could never complete a recovery |
  | Rebuild the replica after an abort | It may be the only copy, or be needed for a majority |
  | Apply the plan's commits at the request | Raft would resume with entries applied that it has not committed |

- **How the fix could do harm:**

  | Risk | Guard |
  |---|---|
  | An abort after the rename, so that a restart completes a refused recovery | One decision serves both. A commit is reverted only if the file still has its former header. |
  | A replica votes again although it heard of a rollback meanwhile | Evidence is [recorded at once](UR3-pending-recovery-forgets-rollback.md) |
  | The snapshot differs from the state in memory | One deterministic function makes both |
  | A stale leader prevents every recovery | Leaders of earlier epochs, and messages in the first second, are ignored |

- **Remains:** A node that is cut off from the returned majority still completes the recovery, as does one that restarts after the rename. The command has then exited with 4, and so does [its repetition](UR4-repeat-refuses-committed-recovery.md) if it reaches the node.
- **Cost:** A recovery holds a second copy of the shard's state while it writes, and applies the unapplied entries twice. After an abort, a history that was retained for it stays listed. No layout or message has changed.
- **Test:** `aborted_recoveries.rs` in the simulator, and `a_refusal_does_not_hide_an_unknown_outcome`.
