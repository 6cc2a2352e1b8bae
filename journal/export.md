# Exporting a consistent state

## Problem

Month-end needs every balance at one time, and their sum must be the supply although receipts are in flight. An export
takes minutes, while transfers go on and leaders change.

## The cut

| Option | Verdict |
|---|---|
| The audit's epoch | Consistent, but only for the present, and its capture holds sums, not balances or a position |
| A backup's cut, read from a replica's copy of the ledger | Also only the present. It holds a ledger's memory per shard, and is lost with the replica |
| Each shard at one time on its own clock | Built. It works for the past, can be repeated, and agrees with `as_of` and the statements |

A cut by time is not causally consistent: with skewed clocks, or after a recovery has restored a debit, it can hold a credit without its debit.
Moving the cut back until it is consistent would break the agreement with `as_of`. Such a receipt is a negative amount in flight instead. Two sequence
numbers per pair name all unmatched halves, and a short backward scan finds their records.

## Balances

Each page of current balances names its position, and the client reverts the postings between the cut and that position. No shard keeps anything
for the export. Replaying forward from genesis would cost the whole history every month, and its sum would be right by construction.
Going backward starts from the real balances, so the sum is a check, and the export fails if it is off.

The price is a read of every event since the cut: 2.8 s instead of 0.6 s for a cut that four fifths of 8 million transfers follow.
Searching each account's samples instead would be slower still, since most accounts have none.

## Files

`parquet` without Arrow and with only Snappy is enough. The issuer has no row, because its balance of nearly 2^63 would make `sum(balance)` meaningless.

The first version encoded on one thread, and spent 9 s of CPU time on 15 million rows. Row groups are now encoded on up to eight threads, and appended in order.

| 15 million events | Parquet | CSV | Memory | Load average |
|---|---|---|---|---|
| One thread, one run | 26.9 s | 32.7 s | 0.2 GiB | 100 to 170 |
| Eight threads, two runs | 8.5, 7.4 s | 8.9, 11.8 s | 0.5 GiB | 80 |

The two were not timed alternately, and the load differed, so the gain is overstated. One thread cannot be faster than its 9 s, and a later run with eight took 5.3 s.

## Types that every reader gets right

The files of 0.3.0 were valid, but were only checked with DuckDB.

| 0.3.0 wrote | Effect | Now |
|---|---|---|
| `DELTA_BINARY_PACKED` integers | fastparquet returned -2269814212193739597 for a balance of 994121, without an error | Plain encoding |
| The UUID type | Spark refused the file, and Polars showed bytes | Text |
| Unsigned account ids, up to 20 digits | pyarrow could not filter by account. CSV readers failed, or made the column floats. | Signed, and null for system accounts |
| Quotes only where needed | DuckDB saw none in its sample, and split a later reference | A quoted header |

Reinterpreting system ids as negative numbers would have avoided the nulls, but gives ids that the API does not know. pandas turns an integer column with
a null into floats, so the Parquet files carry its metadata, which selects nullable integers.

The cost is size: the 2 million events of a payroll run grew from 43 to 93 MiB, and a million balances from 4 to 6 MiB.

Three alternating exports of 2,015,232 events, each from one node with 4 shards, on a 32-core machine with a load average of 54. The new build had the
dev profile and 0.3.0 the release profile, so the times overstate the cost: CSV, whose encoding barely changed, shows how much.

| | Wall time | CPU time | Peak memory | `events` file |
|---|---|---|---|---|
| Parquet, 0.3.0 | 0.28 to 0.50 s | 1.02 to 1.65 s | 293 to 332 MiB | 36 MiB |
| Parquet, now | 0.39 to 0.87 s | 1.69 to 2.56 s | 416 to 479 MiB | 74 MiB |
| CSV, 0.3.0 | 0.40 to 0.82 s | 1.17 to 1.31 s | 286 to 315 MiB | 202 MiB |
| CSV, now | 0.65 to 1.38 s | 1.50 to 2.00 s | 301 to 331 MiB | 203 MiB |
