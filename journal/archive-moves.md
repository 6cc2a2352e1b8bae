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
