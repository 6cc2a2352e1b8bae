# Payroll: what a workbook shows, and rows that are not payments

The rules for drawings, conditional formats, widths and titles were later replaced: see [plain-workbooks.md](plain-workbooks.md).

## Problem

Version 0.2.0 read a workbook's stored values with `calamine`, and added one detector for hidden rows and one for rows of
formulas without results. A trial still got wrong payments with exit code 0: account 0 from a formula that XlsxWriter had
not calculated, a hidden column, a hidden sheet, a cell under a merge, a struck row, yen added to dollars, and payee `777`
where the sheet said `EMP777`. It also refused ordinary reports, and a 1.7 MB file took gigabytes.

## Reading the file

These were compared by reading the libraries' sources, not by building each.

| Option | Why not |
|---|---|
| `calamine`, and a detector per case | It has merges, sheet states and fonts. It lacks hidden rows and columns, `calcPr`, the runs of rich text and conditional formats, and does not give a cell's style and formula in one pass. A second parser would have to read the workbook, the styles, the strings and the sheet again. It also loads all strings and styles with no limit. |
| Evaluate the formulas with a spreadsheet engine | A second opinion on what Excel would compute is not what the person sees |
| Convert with LibreOffice | A large dependency, and its CSV export includes hidden and struck cells |
| **One streaming pass on `quick-xml` and `zip`, with `ssfmt` for number formats** | Chosen. `calamine` is gone. |

Every source of invisibility becomes a `Defect` of a style, a string, a row or a rectangle, and `resolve_cell` takes the
first one for each used cell. The cost is size: `sheet/workbook/` has about 1,550 lines, where the two old files had 250.

- **Amounts** must parse to the same value from the stored number and from the shown text. That one comparison covers
  rounding, scaling, percentages, signs, conditional sections and units, with no list of formats.
- **Payees** are the shown text, if it still contains the stored digits.
- **References** are refused if the format changes the key. Using the shown text would give a half-paid batch of 0.2.0 new
  ids. Using the stored number would give the sheet and its CSV export different ids.
- **Conditional formats** are formulas. A rule counts if its format could change the content, whether or not it matches.
- **`####`** is [refused](bugs/W2-number-too-wide-for-its-column.md), except in a column of the standard width. Libraries leave the default width, so refusing it would
  refuse most generated files, and it shows no other value.
- **Drawings** count where they reach over 4 pixels into a used cell. A test of the cell's center would miss a line that
  strikes a row through. openpyxl anchors a picture by its size, so row heights are kept: with default heights, a logo in a
  tall title row would seem to cover the first payments.
- **A struck cell in an unused column** counts only under a header such as `Name`. A struck old amount or note beside valid
  cells is an ordinary correction.
- **A row's style** is applied by LibreOffice to the cells that name none, as openpyxl writes them. It counts only if it
  strikes or hides.

### `ssfmt` against LibreOffice

I assumed that the library was right. Its source showed that it reads an empty section as `General`, so `;;;` would have
shown the value. A unit test then gave `777EMP` for `"EMP"General`. So I compared 38 formats and 4 values with
LibreOffice's CSV export, and 14 of the 152 differed:

| Format | LibreOffice | `ssfmt` | Now |
|---|---|---|---|
| `00"/"000` | `00/777` | `777/1` | Right, by rewriting the code |
| `00/000`, `000.000.000\-00` | | Other digits | Refused |
| `0,` | `1235` | `1234` | Refused, since digits are lost |

Every case now agrees or is refused. 300,000 random codes gave no panic.

## Floating-point error

| Option | Why not |
|---|---|
| Round to 15 digits, as 0.2.0 did | The error is relative to the operands, so `4250.10-4200` keeps 50.1000000000004 |
| Round to the format's decimals | Pays 12.505, and does nothing for `General` or CSV |
| A tolerance alone | Pays a typed 12.5000001 |
| **A tolerance of a millionth, for numbers of 12 or more digits** | Chosen. Error fills all digits, and a typed value ends early. |

It works on the decimal text, so a CSV file from a script gets it too. A test takes 40,000 differences with operands up to 4 billion.

## Skipped rows

Before, any row that failed to parse stopped the run, and that had been catching damage for free. Each loosening cost something:

| Found by | A row that was skipped as a heading | Fix |
|---|---|---|
| Seed 383 of the CSV property test | A payment with another delimiter and a note of two lines | No skipped cell may hold cents or two delimiters |
| Seed 127 | `3<TAB>3<TAB>44 271,10` in one cell. I had exempted cells that resemble an amount, and this one does. | No exemption |
| Review, after it had been committed | A second header, `reference,amount,account`. The rows below it would be paid with account and amount swapped. | A row with text in both the payee and the amount column must be a signature line |

For totals I first meant to accept the sum since any heading. That accepts a grand total whose range misses the first
department, so subtotals must now follow each other without gaps.

`variants` found no misread among 114 variants of a CSV file and a workbook, or among 50 of `client.toml` and `node.toml`.
It calls one refusal needless, `2.50000E+03`. That stays, because the same form is what a spreadsheet leaves of a longer number.

## Limits

`ZipArchive::decompressed_size` returns nothing if any part has a data descriptor, which is how the old check was skipped.
The central directory has the sizes anyway, and the bytes are counted again as they are read. Everything that is retained
is charged to one budget of 512 MiB.

I expected that to be enough under `ulimit -v` of 1 GiB. Seven of eleven oversized files still aborted, at 107 to 163 MiB
resident: glibc reserves 64 MiB of address space for each of the runtime's 32 threads. With one arena, none does.

Those files are now refused in 0.1 to 8.7 s, at up to 554 MiB, on a 32-vCPU machine with a load average of about 110.

## Ten million rows

Peak resident memory of `payroll run` on a CSV file, where the trial had measured 4.7 GiB:

| Step | MiB |
|---|---|
| Rows of 72 bytes with inline identifiers, duplicates found by sorting hashes, and freed memory returned at once | 2,261 |
| Also one allocation for the rows, smaller entries, and rows that are freed while the entries are built | 1,845 |

The changes within a step were not measured apart. The peak address space is 3.6 GiB, because the rows and the entries are both
reserved for a moment. Returning memory at once changed the CPU time to parse a million rows from 2.1 to 2.2 s, and its peak
from 197 to 151 MiB. Not validating a reference again for each use of its key, with the single allocation, then gave 1.7 s.

## A million rows

`payroll run` on three local nodes, alternating with 0.2.0, with a fresh cluster each time. The machine was never idle, so
these do not show whether the target of 5 s holds. On the idle machine, 0.2.0 had taken 2.5 to 2.7 s.

| File | Load average | This version | 0.2.0 |
|---|---|---|---|
| CSV | 82 to 114 | 7.2, 7.9, 11.4 s | 6.4, 5.5, 6.2 s |
| CSV, ten minutes later on a newer commit | 131 to 144 | 7.0, 4.8, 6.8 s | 7.4, 7.5, 6.9 s |
| Workbook, one run each | 103 to 110 | 14.6 s, 352 MiB | 13.7 s, 602 MiB |

The two CSV series disagree, and I did not find out why. A workbook's profile is flat, and it is parsed on one thread.
