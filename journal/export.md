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

## Details as of `6731f75a`

### Export

`bursa export DIRECTORY` needs a `read` token that is not limited to accounts, and a leader for every shard. Transfers go on meanwhile.

| Flag | Default | Meaning |
|---|---|---|
| `--format` | `parquet` | Or `csv` |
| `--from TIME` | The first event | Only the events at or after this time |
| `--to TIME` | Now | Only the events before this time, and the balances after them. A time in the future is refused. |
| `--only` | | `events`, or `balances` for the other two tables |

| File | One row per | Columns |
|---|---|---|
| `events.parquet` | Event, by shard and `index`. A local transfer has two. | `shard`, `index`, `kind`, `height`, `time`, `id`, `from_account`, `from_name`, `to_account`, `to_name`, `amount`, `fee`, `sequence`, `reason`, `reference`, `refund_of`, `leg_index`, `leg_count`, `code`, `first_payer`, `is_partial` (0 or 1), `asset` |
| `balances.parquet` | Account that existed at `--to`, and fee account. The issuer has none. | `shard`, `account`, `name`, `external_id`, `balance`, `asset`, `group_name` |
| `in_flight.parquet` | Receipt that was debited and not yet credited at `--to` | `source_shard`, `destination_shard`, `sequence`, `time`, `id`, `from_account`, `to_account`, `amount`, `from_name`, `to_name`, `asset` |
| `summary.json` | | `cluster_id`, `currency_decimals`, `from`, `to`, `row_counts`, and the audit's `supply`, `balances`, `fees`, `in_flight` and `recovery_adjustment` at `--to`. Those are of the first asset, and `assets` has each one's. `--json` prints the same. |

In DuckDB, this gives `supply` plus `recovery_adjustment`. With several assets, filter both tables by `asset`:

```sql
SELECT (SELECT sum(balance) FROM 'january/balances.parquet')
     + (SELECT coalesce(sum(amount), 0) FROM 'january/in_flight.parquet');
```

- Amounts, in minor units, and account ids are signed 64-bit integers. A larger value in a rejected transfer is null.
- A system account has a null id, and a name such as `issuer` or `fees:0` in the `name`, `from_name` or `to_name` column.
- `id` and `refund_of` are text, as in the API.
- `time` is in UTC, with milliseconds. In CSV it is RFC 3339, and null is an empty cell.
- In CSV, the header is quoted, and text is escaped so that no spreadsheet evaluates it. Parquet has the text unchanged.
- With the same `--from` and `--to`, a later export has the same rows.

DuckDB, pyarrow, pandas, Polars and fastparquet read the Parquet files with their default options. CSV has no types, so a reader guesses them from
the first rows, and may take a reference or an external id such as `007` for a number. Prefer Parquet, or name the types:

| Reader | Call |
|---|---|
| DuckDB | `read_csv('january/events.csv', types = {'reference': 'VARCHAR'})` |
| pandas | `read_csv(path, dtype={"reference": "string"}, dtype_backend="numpy_nullable", keep_default_na=False, na_values="")` |
| Polars | `read_csv(path, schema_overrides={"reference": String})` |

`DIRECTORY` must not exist. It is written as `DIRECTORY.XXXXXX.partial`, with mode 0700, and renamed once every file is synced. An error
or Ctrl-C removes it. After a kill, delete it yourself. The exit code is 1 if the rows do not sum to the supply, or a shard was recovered meanwhile.
