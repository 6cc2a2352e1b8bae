# W12. A small workbook took gigabytes

- **Found by:** a model tester of payroll in 0.2.0.
- **Showed as:** A file of 1.7 MB aborted under a limit of 4 GiB.
- **Cause:** Strings and rows had no limit, and a zip data descriptor skipped the check of sizes.
- **Fix:** Everything that is kept counts against one budget. See [payroll-workbooks.md](../payroll-workbooks.md).
- **Cost:** A workbook with over 512 MiB of cells is refused.
- **Test:** `a_workbook_past_a_limit_is_refused`.
