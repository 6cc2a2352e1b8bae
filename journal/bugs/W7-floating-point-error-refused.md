# W7. Floating-point error was refused

- **Found by:** a model tester of payroll in 0.2.0.
- **Showed as:** `=4250.10-4200` was not read as 50.10.
- **Cause:** Rounding to 15 digits keeps an error that is relative to the operands.
- **Fix:** Numbers of 12 or more digits have a tolerance of a millionth. See [payroll-workbooks.md](../payroll-workbooks.md).
- **Test:** `every_difference_of_two_amounts_is_exact`.
