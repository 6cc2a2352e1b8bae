# Payroll: files that have two readings

## Problem

Version 0.1.0 read every well-formed file, and refused rows with too many cells or an odd number of quotes.
A user's trial still got wrong payments with exit code 0:

| File | Paid |
|---|---|
| `E-1,e1,2,500.00` under `reference,external_id,amount,note` | 2.00. The rest filled the empty note. |
| The header sorted down among the rows | Only the rows below it. The others were titles. |
| `"Ann` in one row and `Cy"` two rows later | The first row. This is valid CSV with one long cell. |
| `USD` and `JPY` in a currency column | Both, in the ledger's currency |

Each is valid CSV, so a stricter parser does not help. The rule is now that text is skipped only if it could not be
a payment.

## Options

These were compared by argument.

| Option | Why not |
|---|---|
| Refuse short rows, titles and line breaks in cells | Ordinary exports have all three |
| Always require `--expected-total` | It catches every case, but people compute it from the same damaged file |
| Repair the file: join the cells, pay the rows above the header | A wrong guess moves money |
| Infer each column's type from the majority of rows | A file of two rows has no majority, and a script damages every row alike |
| **Test the other reading of each suspect row, and refuse if it is a payment too** | Chosen |

- **Split amounts.** The amount parser is the test: the cell and up to three following ones are joined and parsed under both
  conventions. A join counts only if it gives another amount or shifts a used column, and if the shorter row still
  reaches every used column. So `100.00,40`, `100,2027`, `100,0` and `reference,amount,account` need no flag. `100,40` does.
- **Titles.** A row above the header is refused if its cells fit the columns under any delimiter, or if it has three
  values of which one has cents.
- **Quoted cells.** Each line of a cell is put back between its neighbours, as if the quotes were text.

## What the property tests found

The tests generate 20,000 seeded files, once formatted only and once with one or two kinds of damage. My first version
passed all the hand-written cases and failed both tests. In order:

| Seed | Failure | Fix |
|---|---|---|
| 6, 39 | Refused a real note: the start or the end of the row itself looked like another row | The amount or payee must come from inside the quotes |
| 115 | Refused an address, `High Street, Leeds, 12345` | A line with spaces that the row lacks, and with other words, is prose |
| 119 | `54 111,50` made a swallowed row look like prose | Spaces inside the amount do not count |
| 435, 12964 | A row pasted with another delimiter was swallowed, or paid to its note | Try every delimiter |
| 3798, 15639 | A stray quote was closed by the opening quote of a later cell, so their number was even. In the second file the hours were paid as the amount, within one line. | A quote that covers a delimiter must close at the end of a cell |
| 12727 | A swallowed row lost its payee to the row above | Also test a line whose payee is inside the quotes |
| 14204 | A stray quote hid the delimiters of a row above the header | Also test the line without its quotes |

Counting quotes, the rule of 0.1.0, was wrong in both directions: it also refused an inch sign beside a note of two lines.

## Workbooks

This was version 0.2.0. [payroll-workbooks.md](payroll-workbooks.md) has what replaced it.

Converting a sheet to CSV text was the first plan. It fails with `--decimal-separator comma`, under which the number 1.234
would be paid as 1,234. So cells keep their type. Numbers are rounded to 15 digits, as a spreadsheet shows them, which turns
`0.1 + 0.2` into 0.30 and leaves `1000 / 3` to be refused. `calamine` does not report hidden rows, so a second pass over the
sheet's XML finds them. A row of formulas that a script wrote has no values, and would be skipped as blank.

## Lost line breaks, and other delimiters

A black-box check found two more readings. `a,e1,25.00,b,e2,3.00` under six columns paid one row, and `2<TAB>500.00`
before a note paid 2.00. I had assumed that a joined row always has too many cells, and that only commas split amounts.

| Option for joined rows | Why not |
|---|---|
| Refuse when the cells after the amount fit the columns | `hours,days,tax` and `name,team,hours` fit them |
| Trust the header's names | `x` and `y` say nothing |
| **Compare the candidate with its own row, and with the same columns of the other rows** | Chosen |

An identifier with the row's own pattern (`e2` after `e1`) is strong evidence, which no flag overrides. Matching character
classes are weak evidence, and count only if at most half of the rows have them. Columns that most rows fill, and that repeat
a reference, are data.

The generator now adds unused columns, turns thousands separators into delimiters, and deletes or replaces a line break.

| Seed | Failure | Fix |
|---|---|---|
| 4 | Refused `436.22;160`, which is valid with Indian groups once joined by a space | An amount with cents is complete |
| 236, 319, 3098 | Refused clean rows, since any amount ends like a numeric reference | Without a delimiter, the identifier must be the next in sequence |
| 282, 671, 3175 | The header absorbed the first row | Test the header too |
| 2884 | The account `2` and the next row's hours `160` became account 2160 | Test a row that starts inside the last used cell |
| 14651, 17625 | Older gaps: a split amount between stray quotes, and a quoted row of two lines above the header | Test those readings |

The lost line break is a property test of its own. Combined with a second kind of damage, 8 of 20,000 files passed
with other payments in an earlier version of the detector. I fixed some of those, and did not repeat that run.

## Left open

- A file that is wholly in another currency.
- A cut, split cents or a lost line break that the other rows do not set apart. [K9](bugs/K9-damaged-payroll-files.md) has what is
  detected, and why the rest cannot be.

## Details as of `6731f75a`

### The file

A CSV or `.xlsx` file has the columns `reference`, which is unique, `account` or `external_id`, and `amount` in major units. Order, case and other columns do not matter.
These read the same as a clean file:

- UTF-8, or UTF-16 with a byte order mark; any line ends; commas, semicolons, tabs or `|`
- titles above the header, empty rows, and quoted notes with line breaks
- `1234.5`, `1234,50`, `1,234.50`, `1.234,50`, `1'234.50`, `$1,234.50`, `1 234,50 zł`, and floating-point error as in `50.100000000000364`

A file with two readings or with signs of damage pays nobody. The message gives the line, the cause and the remedy.

| Refused | Examples |
|---|---|
| An amount that may be split, shifted or cut off | `2,500.00` without quotes; cents in a `note` column; a short last amount without a line break. `--expected-total` or `--trust-columns` confirms it |
| An ambiguous or inexact amount | `1,234`, `USD.50`, `1.2E+15`, `12.505`, `-5`, `5%`, `#REF!`, or none |
| Two currencies | `$5` and `5 €`; `$5` under `Amount (EUR)` |
| Joined, sorted or misquoted rows | `a,e1,25.00,b,e2,3.00`; a repeated header; an unclosed quote; more cells than the header |
| A wrong total | It is not the sum of the payments, or has a payee |
| A reference that a spreadsheet rewrites | `2-Jan`, `1,234`, `$7`, `01:05`, or over 15 digits. Add a letter prefix |
| Account ids of 16 digits that may be rounded | A number in a workbook; half of them end with 0, or more than chance explains. A smaller share passes, so give such payees an `external_id` |
| Duplicate references | Also if only invisible characters differ |
| Another format | Not UTF-8, `.xls`, `.ods`, or a password |

The limits are 1 GiB for a file, also unpacked; 512 MiB for a workbook's cells, which is about 15 million; and 50 million XML elements of 4 MiB each.

### Account files

`bursa account create --file` reads the `external_id` column of the same kinds of file. It creates no account if the file has a total, a repeated header, a date, an invisible character, two ids that look the same, or
one that may be a rewritten form of an existing id. To create such an id on purpose, pass it as an argument.
