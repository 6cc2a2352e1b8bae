# Backing up a running cluster

## Problem

At ccec84b the only backup was a copy of every node's directory with the cluster stopped. Copies of
running nodes are taken at different times, so one shard can hold a credit whose debit the other's
copy lacks. Such a copy also restores only onto the same nodes.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which states belong together? | Those from which the shards first reach one audit epoch (audit-epochs.md). The cut is exact, and `verify` can sum it without a cluster. | Any snapshot of each shard, and a reconciliation at the restore: a restored debit could lack its funds, so an ordinary restore would charge the recovery account. Pausing transfers: payday does not wait. |
| Who uploads? | One follower per shard, told in advance which epoch to keep | The leader: its node is the busy one. The command: every byte would pass through one machine. |
| What is incremental? | History. Sealed segments have the archive's names, so all backups share them. | Differences of the ledger's state: a restore would then depend on a chain of backups. |
| Does a backup depend on the archive? | No, it copies archived history too | References into the archive: its loss is one of the things that a backup is for. |
| When does a backup exist? | When its manifest is written, last | A status object: it needs cleaning up after each interruption. |
| What does a restore write? | A new cluster through the code of `init`, with a new id and CA, and each shard's state as its first snapshot | The old identity: a surviving old node could join, and the node count would be fixed. |
| How do account ids stay unique? | They jump to a range from the clock of the machine that restores (reconciliation.md) | A jump at first start: every replica must begin with the same state. |

The state at the cut is only in the follower's memory. If that node fails, the command takes a new
cut and keeps the history that has been written. That is cheaper than making a cut durable.

## Measurements

Dev profile, 6 nodes and the store on one 32-core machine with a load average of 45 to 69 from other
work, so these are indicative only. The load was `payday.toml` without its fault: 150,000 transfers/s,
64 shards and 40 million accounts.

| | Directory | MinIO |
|---|---|---|
| Backups during the run | 2 in 60 s | 7 in 90 s |
| `create`, adding 153 to 307 MiB | 0.8 and 1.1 s | 1.0 to 2.0 s |
| `verify` of all of them | 0.9 s | 2.7 s |
| `restore` onto 3 nodes | 1.2 s for 11 million events | 1.1 s for 21 million, and 1.3 s more until `healthy` |
| Credited on time | All | All |
| Highest p99 of a stream, against 154 ms in a run without backups | 344 ms | 211 ms |

The CPU cost is not resolved. The run with two backups used 245 CPU-seconds and the one without 199,
but its median latency was a third lower, so its nodes probably made more entries. In the MinIO run,
windows of 5 s with and without a backup alternated. The seven with one used 7% *less* CPU, while the
rate of both kinds fell to a third as the machine's other load changed. An idle machine must settle it.

## When a backup may report success

At af38788 `create` exited with 0 over a truncated segment of an earlier backup, and over a segment that was missing below a manifest
node: a listed name counted as an intact object, and a node as proof of its children. `restore --archive OLD` used the same code.

| Option | Catches | Cost |
|---|---|---|
| Walk the whole tree, and require each name in one listing | A missing object | One listing per shard, and the nodes (4% of the history) |
| Also compare sizes | Truncation too, but no flipped bit | The same, and sizes in the `ObjectStore` trait |
| Compare ETags | Nothing in a directory; on S3 an ETag is not always a digest, and is not recomputed | |
| Read every object (chosen as the default) | Everything that a restore would meet | Reads all history on each backup, and still writes only what is new |

The default's cost grows with age, which the design otherwise forbids. But a success that is wrong is worse than a slow one, so the
first option is the explicit `--quick`. Sizes were left out: they would only make a partial check look complete. Every object that is
written is read back, and the command decodes and sums the checkpoints before it writes the manifest. One walk (`visit_objects`) now
serves the copy, the verification and the download. It reads nodes whole, because a ranged read has the 4 s timeout of a client's
request, which a slow link misses.

With 19 million events (314 MB of history in the page cache) on three nodes and 8 shards, alternating runs took 0.57, 0.78 and 0.68 s by
default, and 0.52, 0.59 and 0.61 s with `--quick`; the first backup took 1.7 s. That was the dev profile at a load average above 100, and says
nothing about a store across a network, where the default costs one download of the history.

The archive's own store is recognized by its marker, not by its URL, which a symbolic link or a second mount defeats. A random marker
per backup would tell the archive from a former copy of it, but cannot tell "another store" from "the archive is down".

## Interruptions

| Fault | Options | Chosen |
|---|---|---|
| A refused attempt armed other shards, so retries blocked each other for ever | Disarm on refusal: a killed command cannot. Arm shard 0 first, as a lock: still blocks for 20 s. The newest preempts: a schedule that is faster than one backup starves all of them. | No exclusion. Objects are immutable, so it protected only memory. A replica keeps four cuts and drops the one that was polled least recently. |
| A killed `restore` left a directory that "holds a cluster" | A marker file that lets the next run delete the rest: nodes may have been started from it by then. | Write to `.incomplete/` under a lock, and rename. It is called `.complete/` during the renames, which the next run finishes. |
| Eight readers at 1 MB/s exceeded the 30 s per object | A longer timeout only moves the limit. | An idle timeout for downloads. `object_store` reports no progress of an upload, so that timeout grows with the size. |

## What a restore may assume

- **The cluster.** It refuses a store with several cluster ids. A copied cluster keeps its id, and a wrong clock reorders ids, so it also
  refuses if any shard has more events in an earlier backup. A copy that has got further than production is not detected.
- **Tokens.** Writing each revocation to the backup store would need that store to be up for a revocation, and would still miss the last
  ones. So no token survives unless it is named. That also keeps clients out until the resend is done.
- **The age of the last backup** is in the cluster map, since a node does not know the backup stores and a local file is lost with its disk.

A copy of a cluster's files keeps its id, and can be ahead on every shard. Comparing histories would read every backup's
checkpoints, and a copy made after the last backup continues it anyway. But a copy runs only after a recovery, so the
manifest counts those, and `restore` does not choose across one. The cost is `--backup ID` after a real move too. A clone
of the block devices is still told apart only by having fewer events.

## Resending

"Resend with the same ids" rejected 48 of a chain of 49 for good, since a batch does not wait for the credit that funds its next row.

| Option | Why not |
|---|---|
| Document "one at a time, in order" | One round trip per transfer, and clients' logs have no global order. One wrong row still burns an id. |
| A ledger mode in which rejections are not recorded | Weakens "a rejection is final" in the state machine, for an operator's tool. |
| Apply the archived segments to the checkpoints | They end at a different time on each shard, lack external ids, and lack the newest events. |
| `resend`: send only what the ledger would accept now (chosen) | Needs other clients to stay out, which dropped tokens ensure. |

Credits only add, so sending each payer's longest funded prefix, round after round, completes whenever the original order did. Any
funded row first can deadlock: a payer spends on a later row what an earlier one needed to come back. So rows are passed over only when
nothing else can move and nothing is in flight. The export first marked payroll rows as not to be resent. That was needless: their ids
are ordinary ids, and a later run of the file finds them paid.

Segments have no hash chain, so those after the cut are attributed by their overlap with the checkpoint's unsealed events. A test copy
restored from the same backup has that overlap too, and is told apart by its `recovered` event. Later segments count only while each number
has one candidate. Continuity of heights and times was rejected as evidence, since two live clusters both satisfy it.

## Not done

Nothing expires. Removing a checkpoint safely needs a lock against a backup in progress, and the
history, which is most of the bytes in the long run, is needed by every later backup anyway.

## Details as of `6731f75a`

### Restore

First make sure that the old cluster cannot take another transfer, and that no client can reach the new one. Then:

```sh
bursa restore file:///mnt/backups/bursa --nodes 5 --base-port 7500 --export archived.csv
for node in bursa-data/node-*; do bursa node --data-dir "$node" & done
bursa status --wait 60s
```

`restore` prints the time up to which the backup holds every transfer: the earlier of the shards' clock and that of
the machine that ran `create`. It takes the node, host, replica and archive flags of
`init`, and writes the same directories; deploy them in the same way. The number of nodes is free, and that of
shards stays. The directories appear only once they are complete, so after an error or an interruption, repeat the command.
The export appears before them, and an existing file is accepted only if it has the same contents. If the directories had begun to appear, the repetition
completes them and exits with 2. Then add `--dry-run` to print the report.

| Flag | Does |
|---|---|
| `--backup ID` | Chooses the backup. Without it, `restore` takes the newest, but refuses if the store has backups of several clusters, one that cannot be read, an earlier one with more events, or a recovery between two of them. A restored cluster is another cluster, and a copy of a cluster's files runs only after a recovery. |
| `--keep-tokens NAME,...` | Keeps these tokens valid. Name only those that you did not revoke after the cut. |
| `--export FILE` | Writes the events that the old archive holds after the cut. Omit it if the cluster had no archive. |
| `--old-archive URL` | Names that archive, if the store that the backup names is gone or version 0.2.0 made the backup. It may be the backup's store, if 0.2.0 used one for both. |
| `--allow-incomplete` | Exports although archived events may be missing |
| `--dry-run` | Reports and exports, and writes no cluster |

| | In the restored cluster |
|---|---|
| Balances, accounts, freezes, closures, holds, ids, payroll batches, statements | Those of the cut |
| Transfers in flight at the cut | Credited once, as soon as every shard runs |
| Anything after the cut | Gone, until you resend it |
| New account ids | They jump, so none that the old cluster issued after the cut is reused |
| Cursors | Those past the cut are refused. Earlier ones stay valid under the new cluster id, since a cursor is checked against the history. Only that of an empty history is refused. |
| Tokens | `admin` has a new secret, in `client.toml`. The others are dropped, since the backup cannot know which were revoked later, and `restore` lists them. |
| Cluster id and CA | New, so no old node can join. Give clients the new `ca.pem`. |
| History | With `--archive URL`, archived history is checked and completed there, which may be the old archive, but not the store of this backup. Without, all of it is written to every replica's directory. |

### Resend

Do not have clients simply send their transfers again. One whose funds or account came after the cut would be rejected, and
a rejection is final. Write two CSV files from your own records, starting some minutes before the cut:

| File | Columns | Rows |
|---|---|---|
| `sent.csv` | `id,from,to,amount` | Each transfer that was saved or credited, oldest first, with the amount in major units. A mint is from `issuer`, and a burn to it. |
| `accounts.csv` | `external_id,account` | Each account that was created, with the id that the old cluster gave it. `account create` prints this form. |

```sh
bursa resend archived.csv sent.csv --accounts accounts.csv
bursa audit
bursa token create shop --scope transfer
```

A transfer with a `reference`, a `code` or a `refund_of` needs those columns too, and a capture with any of them or with legs needs `is_capture`. A seizure needs `is_seizure`. A split or a transaction has one row per
statement line, with `leg_index` from 0, `leg_count`, `first_payer` and `is_partial`.
A refund is sent after its original. It is withheld with `unknown_original` if neither the files nor the ledger have that, and a
split with `missing_leg` if neither has all its legs. A split of which a recovery restored some legs is sent once the others are funded.
Write a reference as it is: only the export of `restore` is unescaped. The API's `statement.csv` is refused, since it has minor units.
Other columns are ignored, but one that differs from an optional column only in case, spacing or punctuation, such as `Refund_of`, is refused.
A transfer with a version 8 id needs further columns.

`resend` creates the lost accounts again, prints their new ids, and uses those in the transfers. It sends a transfer only once
its accounts exist and its payer is funded and not frozen, under its original id, so none is rejected and none is paid twice. A
transfer may be in several files, or in the backup. Fees are not charged again; `--max-fee` allows for congestion now, out of
what a payer holds beyond its unpaid transfers. It waits out congestion, until no transfer has passed for `--timeout`.

| Exit code | Meaning |
|---|---|
| 0 | Every transfer is paid |
| 1 | The listed transfers are unpaid. One that is `withheld` has not used its id: add the missing account or funding transfer, or unfreeze its payer, and repeat the command. |
| 2 | A file is invalid, and nothing was sent |
| 3, 4 | Repeat the command |

A transfer that is withheld with `possible_payroll_row`, `payee_already_paid`, `batch_not_open`, `unknown_account` or `unknown_original` keeps its amount reserved from its payer's later transfers.
One that needs those funds is withheld with `insufficient_funds`, until the earlier one is paid or removed from the list.

Before you let clients in:

1. Store the new account ids in your application. `--json` lists them all, also on a repetition.
2. Repeat the cancels that came after the cut, and cancel each payroll row that was rejected and must stay unpaid.
3. Repeat the freezes, holds and voids that came after the cut. List a capture in `sent.csv` under its hold's id: `resend` captures the
   hold if the backup has it, and otherwise pays a transfer. A hold that has expired meanwhile is listed as unpaid, and needs a new id.
4. Repeat the closures that began after the cut. One that was unfinished at the cut sweeps again by itself, so `resend` withholds its
   old sweeps, and later payments to the account, as `account_closed`.
5. Run `bursa cluster release-payroll`, and then each payroll file of that time again.
6. Create the dropped tokens again, and take a backup.

### Payroll rows

A payroll row takes a new id with each retry, so a rerun may have paid it under another id than the listed one. `resend` therefore pays an unused version 8 id
only if the list says what it is:

| The list has | `resend` |
|---|---|
| `batch` and `row_reference`: the batch's name, and the row's `reference` in its file | Looks up all the row's ids. If none is paid, it cancels those before the listed one, and pays that. A refund goes to the id that is paid. |
| `is_payroll` is `false`; or it is empty or absent, `kind` is `transfer`, and the row has no `shard` or `event` | Pays it as an ordinary transfer. An export gives payroll rows that kind too, so keep its `is_payroll`. |
| Neither | Withholds it with `possible_payroll_row`. Add the columns, or run its payroll file and remove it from the list. |

`payroll run --results` writes each row's id and reference. An id that does not belong to its `batch` and `row_reference` is refused. A row may be listed under several ids,
and is paid once, also beside a concurrent run or `resend`. A batch with another name is another payout, so never rerun a lost file under a new name.

| A row is withheld with | If |
|---|---|
| `id_conflict` | It is paid, or also listed, with another payee or amount |
| `payee_already_paid` | Its batch has paid that payee under another reference. If both payments are meant, run its file with `--allow-repeated-payee`. |
| `batch_not_open` | Its batch no longer lists the payees that it has paid, as after 7 days without a run. Run its file. |

`resend` pays each listed row once. It cannot tell a payee that was paid under another batch name from one who is due a bonus, and pays both. The same holds for a payment
under another reference in a batch that a second rewind has lost. Remove such rows from the list.

### What resend cannot pay

| Result | Cause | Remedy |
|---|---|---|
| `withheld`, `limit_exceeded` | Resent transfers count in the current period | Raise the limit, and repeat `resend`. |
| `withheld`, `insufficient_funds`, although the list is complete | A recovery has restored a later debit, and the lost transfers now fund each other, as a payment and its refund do | List a mint of the missing amount from `issuer` to the first one's payer as the first row, and a burn of the same amount from that payer as the last, with new ids. Repeat `resend`. The supply is right again once it exits with 0. |
| `rejected` | Another client has debited, frozen or closed an account during `resend` | Pay it under a new id, and remove it from the list. To avoid this, stop the other clients of its payers first. |

### History after the cut

The archive may hold segments that are newer than the backup. `restore` prints how many events they have, and the time of the
last. If it cannot read the archive, it says so and goes on, unless `--export` was given.

It reads the archive that the backup names, and follows the records of its moves. `old_archive.next_url` in `--json` is the last store.
In these cases, which `old_archive.problems` lists, `--export` exits with 2 and changes nothing, unless you pass `--allow-incomplete`:

| Problem | Cause |
|---|---|
| A store cannot be read | It is down, or was deleted after a later move. Pass the archive's latest URL as `--old-archive`. |
| Segments are unattributed | They follow a gap, or another cluster or an abandoned history wrote to the same store |
| `--old-archive` is a store of backups | A backup of 0.3.0 or earlier cannot show that it was the archive too |

A store shows no move that was made with `--old-store-lost`, by 0.2.0, or by 0.3.0 with a warning. After those, pass `--old-archive`.

The export has the columns `shard,event,time,kind,id,from,to,amount,fee,reason,code,first_payer,is_partial,is_capture,is_seizure,refund_of,leg_index,leg_count,reference,is_payroll`. `resend` pays its `transfer` and `credit` rows; a
cross-shard transfer can have either or both. The other kinds are those of the event feed. It is not complete: it lacks up
to 131,071 of each shard's newest events, which were not sealed, and every external id.

No manifest names those segments. So if another cluster has written to the same archive, `restore` takes only the segments that
provably continue the backup, and counts the others as unattributed. It stops before a segment with a restore or a recovery, since a
test copy may have written that. Give a test restore an archive of its own.

### The cut

Messages between shards carry an audit epoch, and a shard enters the sender's epoch before it acts
on one. So the states from which the shards first reach an epoch are consistent: no credit is in the
cut without its debit. `create` tells one follower of each shard to keep that state, raises the epoch,
and has each upload what it kept, two shards at a time per node. It then reads the checkpoints back and sums them.
