# Open leads in 0.5.0

None of these has been confirmed, and none has a test.

## Payments and the API

- A cancel voids a confirmed open hold, although `docs/concepts.md` says "nothing is reversed".
- `refund_of: null` pays a plain transfer.
- A hold's payee sees `captured_amount`, which includes legs paid to others.
- Reusing a token's name may clear its pending revocation.
- Statements answer 200 for system accounts of assets that do not exist.
- A trace of a payroll id scans its whole run, but is charged as one page.
- A changed resend that gets `id_conflict` does not bind the new sources that it names, so a third variant may be paid.
- A transaction that waits across `finalize-upgrade` is untested.

## Payroll files

- A title `Currency=JPY`, a note `in yen`, and a `--column` named `AmountJPY` or `Amount (cents)` pass the currency check.
- A reference that is cut off in the last column pays under another id, so the whole file may then pay that row again.
- An account file that is cut inside its last external id is accepted.

## The archive and operation

- `set-replica-count --no-wait` prints the new count before any replica has moved.
- An unreadable archived object may block eviction although the local copy is intact.
- `BursaReplicaMismatch` misses a diverged shard 0.
- `repair-archive` without `--all` exits with 0 after at most 64 objects per replica.
- An old `removed_nodes` line excludes a restored cluster's node.
- On a slow archive, the relay retries a read at the same length.
- `add-node` reuses a lost node's id if that node's directory is gone.

## Admission

- In auctions of over 2,048 bids, underfunded high bids may evict real ones.
- Demand counts one balance once per destination.
- A client's stall of over 0.4 s is a real burst, and is charged.

## Recovery

- An asset that is added just as a recovered shard 0 opens may race with the map's gossip.
- Two rolled-back voters escape the wait for witnesses if a lagging third is elected first.
- A resend's loan leaves a debt if its listed repayment cannot be paid.
- A second recovery before a resend may hide the first one's restored debits from its loans. With the original `accounts.csv`, it may pay twice.
- If assets are created in another order after a restore, a resend may pay in the wrong asset.
- With one follower at 2 s per sync, the loss of the leader stopped a shard for 38 to 66 s, and for 38 s in 0.4.0.
