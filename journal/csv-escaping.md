# Users' text in CSV files

## Problem

A payer chooses the reference in its payee's statement. Version 0.3.0 put an apostrophe before a leading `=`, `+`, `-` or `@`. LibreOffice drops NUL before it
classifies a cell, so `\0=1+1` was a formula. Spreadsheets also split on semicolons and tabs, so `a;=1+1` was one too.

## Options

| Option | Verdict |
|---|---|
| Quote cells that have a semicolon or a tab | Needed, or the later columns shift where all three separators apply. Not enough: where only the semicolon separates, the quote is in the middle of a cell and means nothing. |
| Quote every cell | The same gap, and it breaks scripts that cut lines at commas |
| Drop or replace the characters | `resend` and payroll read these files again, and need the exact text |
| A `sep=,` line | Other readers take it for the header |
| **Those quotes, and an apostrophe after each separator that precedes a formula** | Chosen. It is reversible, and changes no other text. |

The `csv` crate cannot be told to quote on two more characters, so `format_csv_cell` adds the quotes and the writers add none.

Payroll removes the inner apostrophes only from a results file. In any other file they are part of the reference, and removing them would change the ids of
rows that 0.3.0 has paid.

## Details as of `6731f75a`

### References

`"reference": "order 1042"` is your own text, of up to 64 bytes in UTF-8, and `"code": 5411` your own category, from 0 to 65,535. Null, and `""`, mean none.
Neither need be unique, and statements filter by both. Every movement takes them, mints and holds too, but a payroll row does not.

- Both statements show them, and so do the `debit`, `credit` and `rejected` events, the trace and the export.
  JSON has it exactly as sent, and omits the field if there is none.
- A reference can hold any character, so escape it where you show it. No log has it. The command line escapes control characters, except in CSV that goes to a file or a pipe.
- Every CSV file has an apostrophe before what a spreadsheet could take for a formula: `=`, `+`, `-` or `@`, also behind spaces, apostrophes or control
  characters. That applies at the start of a reference or an external id, where a tab or a carriage return counts too, and after each semicolon, tab or line break
  in it, since Excel splits there in some locales. So `a;=1` is written as `"a;'=1"`.
- They are fields of the transfer. **A resend with another reference or code, or without it, is `id_conflict`,** and the first use stands.
