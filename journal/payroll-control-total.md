# What proves that a payroll file is complete

A text file that is cut at a line end is a valid file, so no check of its rows can notice the cut (PY1). The proof has to come from outside the rows.

| Option | Verdict |
|---|---|
| Always require `--expected-total` | Exact, but many exports already carry their total, and a person at a terminal can compare it. |
| Accept any row that matches the sum so far | A file that is cut after its first subtotal passes. |
| Accept a row that matches the whole sum and names no part of the file | Chosen, beside `--expected-total` and the confirmation. |

A total row counts if it has no label, or only words such as `Total`, `Grand total`, `Summe` or a currency. `Subtotal` and `Total Sales` are still checked, but prove
nothing. A total above the header counts too, since a cut cannot remove it. A total row does not settle a workbook that is not plain, because its formula sums the same hidden values.

A test cuts three files at every byte. It found that `2500,`, the start of a payment with its amount first, passed for an unlabelled total of the rows before it. So
such a total must reach past the reference column. The first version also took a payee named `Total Energies` above the header for a total, without looking it up; an older test caught that.

A total covers only the amounts. The first version let it stand for the last payee ([VP4](bugs/VP4-file-cut-inside-last-payee.md)) and the currency
([VP5](bugs/VP5-total-or-note-in-another-currency.md)) too. No comparison of lengths can show that an id is complete: after 998 and 999, a cut 1000 reads 100. The bytes of a cut
file and of a complete one without its last line break are the same, so only the ledger or a person can tell them apart.

| Option for a payee that ends the file | Verdict |
|---|---|
| Require the line break | Exact, and the first fix. It refused what some spreadsheet programs save. |
| Look up the id with one or two more characters | Misses `ann` cut from `annabelle`. |
| A search by prefix on the shards | No index has that order, and a limited token could list the ledger's ids with it. |
| Read the asset's accounts, and accept if at most one id starts with the cell | Chosen, for up to about 2 million accounts. With consecutive account ids, 9 in 10 pass. The rest need the terminal or the line break. |

It assumes that the whole file names an account that exists in the payer's asset. A file with a mistyped last payee that is also cut inside it can still pay another account.

A cut reference in the last column pays the right account and amount under another id. The guard against a repeated payee then stops the whole file from paying it again, so
the line break is required only with `--allow-repeated-payee`.

Two gaps remain without `--expected-total`, because the same bytes are also a correct file:

- A file whose first subtotal is unlabelled or reads `Total`, and that is cut right after it.
- In an asset with three decimals, a comma-separated file that writes 2,500 as `2.500`, in its total row too.

The tests of the command line set `BURSA_WITHOUT_TOTAL`, so that no total hides a defect of the reader. `payroll_files` and the tutorial test the default, and the promise check's files have a total row.

14 samples in assets of 0, 2, 3 and 8 decimals were rewritten as 802 variants, as spreadsheets and people save them. 620 gave the expected result, 182 were refused, and none was misread.
With the search for the last payee, 12 such samples gave 602 variants. 333 gave the expected result, 269 were refused, and none was misread.
