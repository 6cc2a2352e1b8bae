# The contradictions and limits of 0.2.0, in 0.3.0

A model listed the contradictions (C) in the documents of `af38788`, and the limits (L) that weaken a promise. Another compared them with
the documents of 0.3.0, by reading. Pages are in `docs/`.

## Contradictions

| Id | Contradiction | Outcome |
|---|---|---|
| C1 | Restored disks never cost a right answer, but the limits list wrong ones | **The product still falls short.** promises.md now names the exceptions. Narrowed, and the rest [shown unfixable](bugs/K4-image-rollback-serves-old-state.md). |
| C2 | A saved transfer is never lost, but can be | **The product still falls short** after the loss of two disks, which is [unfixable](bugs/K5-recoveries-ordered-by-clock.md). P1 is unchanged. |
| C3 | P4 needs only the destination's majority | **The product still falls short:** L5, L7 and L8. P4 is unchanged, and the promise check still exempts a source that is silent for 1 s. |
| C4 | The sum equals the supply, or the supply and an adjustment | cli.md, api.md and promises.md agree. P3 is unchanged, and L4 is its exception. |
| C5 | Ids settle once, but a recovery loses rejections | As C1 and C2 |
| C6 | A rolling restart waits for `/readyz` or for `status` | Resolved: `status --wait`, which a test runs |
| C7 | `--recover` or a copy after an image restore | Resolved: `--recover` on both pages, since it discards no history |
| C8 | `--recover` for a diverged replica | Resolved: monitoring.md refers to the choice of a history |
| C9 | A cut-off node takes `recover-shard` from a revoked token | Resolved in the product: it needs a key |
| C10 | Exit code 1 is final, but not for an unknown payer's cancel | cli.md now says so. The exit code is unchanged, so a script cannot tell this case from a transfer that has landed. |
| C11 | Payroll pays what the file means, but some damage is valid | **The product still falls short,** and payroll.md now promises what the file says. Narrowed, and the rest [shown unfixable](bugs/K9-damaged-payroll-files.md). |
| C12 | Old data opens unchanged, or is converted | Resolved: architecture.md says that it opens, and is converted |
| C13 | The bound counts from the arrival or the save | Resolved: from the save, in `deploy/alerts.yml` too |
| C14 | The promise check covers every promise | Resolved: promises.md names what it omits |
| C15 | Cursors under a restored cluster's new id | [Resolved in the product](bugs/C15-cursors-after-restore.md) |
| C16 | A backlog raises the price for all, or for some | backpressure.md gives the reason for charging only sources above their share |

## Limits

| Id | Limit | Outcome | Page | Why it stays |
|---|---|---|---|---|
| L1, L2 | Rolled-back images serve old state | Narrowed to no running witness | promises | It equals a power loss, after which two replicas must resume |
| L3 | Two lost replicas lose data | Stays | promises | Waiting for three disks stops payments when one node fails |
| L4 | The recovery account creates money | Narrowed | promises | Otherwise a credit is reversed, or a balance is negative |
| L5 | The bound needs a replica that knows of the commit, and a path | Narrowed | promises | An uncommitted receipt would create money |
| L6 | An id with two outcomes | Narrowed with L1 | recovery | Both were confirmed before the shard learned of its rewind |
| L7 | No commit while the only follower fetches history | Stays | promises | It needs the history to recognize ids. **Not shown to be unavoidable.** |
| L8 | A recovered shard waits for every other | Stays | recovery | Any of them may hold a lost debit |
| L9, L10 | An unreached majority serves on; clocks order recoveries | Narrowed: the shard stops when they meet | promises | Neither side can tell a partition from a loss |
| L11 | An overwrite in place is undetected | Gone for a full disk with a free inode | promises | It equals a power loss. Two more syncs per commit would close it, but not for an image. |
| L12 | Erase one node at a time | Stays | operating | Two intact replicas rebuild the third |
| L13 | A copied replica waits for all others | Stays | promises | It may have forgotten a commit that only one other holds |
| L14 | A restore loses what follows the cut; the old cluster is stopped by hand | Narrowed by `--export` and `resend` | backup | The backup has nothing later, and the new cluster has other keys |
| L15 | A restore or recovery undoes revocations | Gone, except for a recovery from a node that missed one | promises | No reached node knows of it |
| L16 | `recover-shard` with a revoked token | Gone | | |
| L17 | The archive is the only copy | Narrowed: a backup refills it | archive | Deleting local copies is what bounds the disks |
| L18 | New ids need the archive | Gone for version 7 ids from a right clock | archive, storage | Only the segment tells a late or colliding id from a resend |
| L19 | Disks honor sync, and nodes do not lie; copy-on-write disks | Stays | promises, storage | A lost synced write is undetectable, and such a file system keeps no reservation |
| L20 | A quota that is too large or small | Stays | backpressure | A shard's speed is finite, and a grant may have been used |
| L21 | A payer shares a flooder's auction | Stays | backpressure | Windows are granted to shards. **Not shown to be unavoidable.** |
| L22 | Overload waits instead of refusing | Narrowed: load is shed | backpressure | A refusal also costs CPU and bandwidth. The rest is [open](bugs/K2-overload-outlasts-surge.md). |
| L23 | `retry_later` after `unknown`; a cancel by another account | Narrowed: 409 for a payee | promises, api | An earlier attempt may still arrive, and ids are scoped to the payer |
| L24 | Damaged payroll files | Narrowed | payroll | They are byte for byte ordinary files |
| L25 | Payroll guards expire, and flags override them | Narrowed: no clock ends one early | payroll | Equal pay recurs legitimately, and every replica holds the rows in memory |
| L26 | A dead payee shard stops a payroll | [Narrowed](bugs/dead-payee-shard-stops-payroll.md) | payroll | The guards need the account of every external id |
| L27 | One or two nodes; the CA; `removed_nodes` | The first is now reported as `no_redundancy` | operating, deploying | A majority of two is both, and no node is trusted to report its removal. **CA rotation is not built.** |
