# W4. A formatted payee was read as its stored number

- **Found by:** a model tester of payroll in 0.2.0.
- **Showed as:** `EMP777` paid the external id `777`.
- **Cause:** The reader ignored the payee's format.
- **Fix:** A payee is the text that its format shows. See [payroll-workbooks.md](../payroll-workbooks.md).
- **Cost:** A sheet that means the number needs the General format.
- **Test:** `a_payee_is_the_text_that_its_format_shows`.
