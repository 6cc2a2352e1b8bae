# Payroll: where a row's id comes from

## Problem

A payout of a million rows can be killed at any point, and the file that comes back for the second
run has often been through a spreadsheet. Nobody may be paid twice, and a rejected row must be payable
later, although the ledger keeps a rejected id rejected for ever.

The ids guard an exact rerun. [Batches](payroll-batches.md) covers changed names and references, and
[files](payroll-files.md) covers damaged files.

## Options for the id

These were compared by argument. Only the last was built.

| Option | Why not |
|---|---|
| Random ids in a local progress file | The file is a second record that can be lost, or differ between two machines |
| Hash of the whole file, or of the row's position | Sorting or re-saving pays everyone again |
| Hash of reference, payee and amount | Correcting the amount of a paid row pays it again |
| The same hash, dressed as a time-ordered UUID | A made-up timestamp widens the time range of its history segment, which slows the duplicate check of every other payer |
| **SHA-256 of batch, reference and generation, as a version 8 UUID** | Chosen. It takes the ledger's slower path for unordered ids. |

The generation rises only past a committed rejection, so at most one id of a row's chain can be paid.
`id_conflict` does not count: it is never recorded, and means that the id has another record, which may
be a payment.

A spreadsheet also rewrites references. Rewrites that keep the value (`007` to `7`) map to one key. For
those that lose it (`1-2` to `2-Jan`, long digits to `1.2E+15`) the rewritten form is refused, which
stops the second run before it pays.

A 16-digit reference in a column formatted as a number comes back with its last digit zeroed, which
looks like any other reference.

| Option | Result |
|---|---|
| A warning in the manual | The first version. The row was paid twice under the defaults. |
| Key on the first 15 digits | Two different references become one, and somebody stays unpaid without a message |
| **Refuse every number of more than 15 digits** | Chosen. The first run already stops, at the cost of a prefix for users who never open a spreadsheet. |

## Reading a million results

`status`, the funds check of a rerun and the generation chain all need each row's record before anything
is sent. All times are for 1 million rows, 3 nodes and 64 shards on a fully busy 32-core machine. Each
row is one series on a fresh cluster, not alternated, so differences of a second are noise.

| Lookup | `status` of a paid batch | First, second, third batch of one payer |
|---|---|---|
| 16,384 ids per request, searched one by one | 69 s | 3.6 s, then not run |
| Each index page read once per request | 5.5 s | 4.1, 5.5, 7.3 s |
| The leader's in-memory id tables first, then the disk in a read job | 4.0 s | 4.4, 4.4, 3.4 s |

The first version came from a wrong guess, that the cost was per request. It was per id: each search
scanned the events in memory. The second looked fine on one batch. Only repeating it showed 1.7 s more
per million earlier rows, because every request decoded every index of unordered ids to find nothing.

## Bugs

- **A total row was read as a payment.** Found by feeding 69 spreadsheet-style variants of a sample file
  to `payroll status`. I had assumed that a total row has no payee, but the variant summed the account
  column too, giving a valid account id. References such as `Total` are now refused. Recognizing a last
  row that equals the sum of the others was rejected, because accounts 1, 2, 3 with amounts 10, 20, 30
  are such a file. A label that is not on the list still passes; `--expected-total` catches it.
- **More rewrites changed the key.** Found by reading the number parser against what a spreadsheet takes
  for a number; no spreadsheet was run. `-007`, `.5` and `12E3` now share the key of `-7`, `0.5` and
  `12000`. `1,234` had the key of 1.234 and not of 1234, so grouped digits are now refused, as are
  currency signs, percentages and times.
- Of the other variants, 52 gave the same ids and amounts, 15 were refused with their cause, and one
  failed in my comparison script. One of the 15 is an exact amount in scientific notation. It stays
  refused, since the text does not show whether digits were dropped.
