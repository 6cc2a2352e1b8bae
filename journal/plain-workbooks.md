# Payroll: stored values and exact rules for skipped rows

## Problem

Version 0.3.0 promised to pay what a person sees, and so emulated a spreadsheet: the geometry of drawings, the priorities and comparisons of conditional
formats, text overflow and font widths. Each round of checks found another case that it got wrong, in both directions: a row hidden by a color scale was
paid, and a legible highlight was refused with no way to go on. Excel and LibreOffice also disagree, so no emulation can be right for both.

Titles had the same defect. A row above the header was checked against the ledger only if patterns said that its amount cell could hold an amount.
`Bonus 2050`, `P12` and an empty cell did not, so those payments were dropped without being listed.

## Options

| Option | Verdict |
|---|---|
| Keep refining the emulation and the patterns | Every refinement is a guess, and a miss pays wrongly |
| Require a total for every workbook | Exact, but breaks every script, also those whose files nothing can hide |
| Refuse whatever is not plain | Refuses ordinary reports with banding or a logo |
| **Detect that a feature is present, never what it does, and ask for a total** | Chosen. A wrong "not plain" costs one flag. |

The payroll crate lost 877 lines and gained 421, with `conditional_format.rs`, `comparison.rs`, the drawing geometry and the title patterns. No timing is involved.
The cost is a flag or a question for workbooks that have a conditional format, a drawing or a narrow column, and `--skip-line` for a title or a signature
that names an account.

## Where the first design was changed

| First design | Built | Why |
|---|---|---|
| Every cell is its stored value | A payee is still the text that its format gives | 777 formatted `"EMP"000` would pay the external id `777` instead of `EMP777`, and a total cannot tell payees apart |
| A list of plain number formats | A format is plain if its output parses to the stored amount | The formatter is needed for payees and currencies anyway. A list would need every locale's currency formats, and `#,##0` is exact for 1500 but not for 1500.50. |
| Every paid cell has fewer characters than its width | Text references and payees need room for one character | Long ids are clipped in most sheets, and a total confirms none of them |
| One character is one unit of width | Letters count twice, and larger fonts and other typefaces more | The unit is a digit of the default font, and `W` or `M` takes nearly two |
| A row is skipped if its payee names no account | That is necessary, but a row that resembles a damaged payment is still refused | `E-3 e3 100.00` in one cell and `E-3,#N/A,#N/A` name no account, and would be dropped with exit code 0. These patterns can now only refuse, and `--skip-line` overrides them. |
| `--skip-line` skips any row | A valid payment also needs the total | A script's line number can be a payment's in next month's file |
| Every action needs the total | `status` does not | It moves no money |

A damaged file with the bytes of a valid one stays a limit: only a total from elsewhere reveals it.

## Details as of `6731f75a`

### Skipped rows

Every row that is not blank is paid, refused, or listed under `skipped` with a reason: `title`, `no_amount`, `zero_amount`, `control_total` or `skip_line`. A control total is an amount with no payee. It must equal
the sum of all payments, of those above it, or of those since the previous total. Headings have no meaning: the rows under `On hold` are paid.

A skipped row whose payee cell names an account other than the payer, or that resembles a damaged payment, stops the run until you pass `--skip-line`. That flag drops a valid payment only together with `--expected-total`.

### Workbooks

The stored amounts are paid, and a payee is the text that its number format gives. A workbook needs `--expected-total`, or a typed confirmation on a terminal, if a paid row's reference, payee or amount:

- is under a drawing, or has a conditional format
- has a number format that rounds or scales it
- is invisible, or may not fit its column

It is refused even with a total if such a cell is hidden, merged, struck through, formatted as a date or in another currency, or has a formula without a current result.
So is a format that would change a payee or a reference in a CSV export.
