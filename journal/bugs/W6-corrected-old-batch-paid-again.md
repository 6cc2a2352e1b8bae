# W6. A corrected batch of 0.1.0 was paid again

- **Found by:** a model tester of payroll in 0.2.0.
- **Showed as:** With respelled references and one other amount, everyone was paid twice.
- **Cause:** The search of the statement required every row to match.
- **Fix:** W5's rule also applies to the payer's recent debits. See [payroll-repeats.md](../payroll-repeats.md).
- **Test:** `a_corrected_file_does_not_repeat_a_batch_of_version_0_1_0`.
