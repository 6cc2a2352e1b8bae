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
