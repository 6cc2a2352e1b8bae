# W3. Two currencies were paid as one

- **Found by:** a model tester of payroll in 0.2.0.
- **Showed as:** Amounts formatted `[$USD]` and `[$JPY]` were added up.
- **Cause:** The reader did not tell those formats' currencies apart.
- **Fix:** A file with two is refused. See [payroll-workbooks.md](../payroll-workbooks.md).
- **Test:** `formats_of_two_currencies_are_refused`.
