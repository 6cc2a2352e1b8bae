# Immutable records of the archive's moves

## Problem

0.3.0 kept one URL in the cluster map, and retired a former store by overwriting its marker. Each was a last-writer-wins register.
A recovery of shard 0 reverted the URL, a delayed write reverted the marker, and a move that failed to write the marker only warned, so `restore --export` could miss it.

## Decision

- The map has a grow-only list of moves, merged by union. The highest sequence names the upload target, and a read falls back to the other stores.
  Checks before an eviction, and of a move's destination, read only the target, since the others may be deleted.
- A move is a create-only object in both stores. The former store is written first, so it arbitrates between concurrent commands, and no map can have a move that it lacks.
  `set-archive` refuses a store that ignores `If-None-Match`. The stores' contract test races eight writers, on a directory and on MinIO.
- The marker is create-only too. `init` and `restore` write it last, so a failed command leaves none.
- A backup names its archive's id. `restore --export` follows the records, and fails on anything that it cannot read or attribute.

## Where the first design was wrong

| Rule as designed | Gap | Replacement |
|---|---|---|
| The highest record names the upload target | A drill has the cluster's id, and may reach the live store. Its move would redirect the live uploads to a store that is deleted with the drill. | A record has its map's version. Nodes follow it only if shard 0 was recovered since, which is the one way for a map to lose a move. Any other record stops the uploads, and is reported. |
| The export follows the records | A former store is normally deleted, but after an interrupted move it has segments that the new one lacks. The records look the same. | A completion object in the destination. Without it, the export needs the former store too. |
| No more is needed for a backup store with a foreign marker | An older backup does not know its archive's id | Such an export needs `--allow-incomplete` |
| `--old-store-lost` skips the former store's record | It also skipped a conflict with a concurrent command's record. The map and that store then disagreed, and an export missed the live store without an error, in 15 of 25 races. | After a failed write, the command reads that store's records, and another move refuses it: 0 of 25 |

A retired marker of 0.3.0 reads as a record that is never followed automatically. The first new move supersedes it, so it is not rewritten.

## Cost

- Removed: `UpdateMarker`, the retirement and activation of a store, and the warning that replaced a failed retirement. No timing constant is removed or added.
- A move needs a writable former store, or `--old-store-lost`. Between the record and the map's commit, the nodes upload nothing. If the command dies there, that lasts until it is repeated.
- An export from a store that a restored cluster shares with its predecessor usually needs `--allow-incomplete`, since no manifest attributes the later segments.
- A read of a missing object also waits for each former store.

## What remains

If the former store is deleted and every node that knew of the move is lost, nothing names the new store. The nodes then upload nothing until `set-archive` is repeated.
If a store that was declared lost returns, it has no record, and an export or a recovered map that starts from it misses the move.

## Details as of `6731f75a`

### Moving it

An archive cannot be removed. To move it, copy at least its `markers/` to the new store, and run `set-archive` with the new URL.
Transfers go on meanwhile.

```sh
cp -a /mnt/ledger-archive/markers /mnt/new-archive/
bursa cluster set-archive file:///mnt/new-archive
```

1. The nodes read every object of the shards' histories and of their retained histories in the new
   store, and copy those that are missing or damaged from their disks or the old store. If one is intact nowhere, the command names it,
   exits with 1 and changes nothing.
2. The old store and then the new one get a *record* of the move, which is never overwritten. Of two concurrent commands, only one can create it.
3. The cluster map gets the move, and the nodes copy what went to the old store in the meantime.

Delete the old store only after exit code 0, and repeat an interrupted command. A read of an object that the current store lacks tries every former one.
While a shard is closed or has a halted pair, each shard's leader does the copying, so a file that only a follower has is not copied.
That also holds for `repair-archive --all`.

| Case | Effect |
|---|---|
| The old store cannot be written, or was renamed | The command exits with 1. With `--old-store-lost` it goes on, and only the map and the new store know of the move. If the old store returns, delete it. |
| Shard 0 is recovered from before the move | The move stays in force if any node knows of it, or the old store has its record. Otherwise the old store is gone, so the nodes upload nothing until you repeat the command. |
| The store has a record that the map lacks, from an interrupted command or from a clone of the cluster | The nodes upload and evict nothing, and `status` names the URL. Run `set-archive` with it, or with the current URL and, if the other store is gone, `--old-store-lost`. |
| Version 0.3.0 has moved the archive away from the store | The same |

The nodes and `restore` open the URLs in the records with their own credentials, so let only the cluster write to its stores.

Version 0.2.0 also wrote backups to the archive's store. Keep such a store until another has a backup, and do not copy its `backups/`:
a store that holds the cluster's backups is refused.

### After the loss of the store

Put an empty volume or bucket at the same URL, and refill it from the newest backup while every node runs:

```sh
bursa cluster repair-archive --from file:///mnt/backups/bursa --all
```

The command checks that its machine and every node reach the same store, copies the backup's objects, and has the nodes add the segments
that they still have. It writes the marker only if the history is then complete, so an unmounted directory does not become an archive
with gaps. With `--accept-data-loss` it writes the marker anyway, and the missing objects count as damaged. A backup holds no retained history.

If the URL cannot be kept, copy the backup's `segments/` and `manifests/` to the new store and move to it with `--old-store-lost`. The first attempt
names the marker that it needs, which may have any non-empty contents. This works only if no object is missing.
