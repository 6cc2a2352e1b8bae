# W5. A near copy of a batch was paid again

- **Found by:** a model tester of payroll in 0.2.0.
- **Showed as:** With one more row and another name, 200 rows were paid twice.
- **Cause:** The guard compared the digests of whole files.
- **Fix:** A run is refused if its pending rows match half of the smaller batch. See [payroll-repeats.md](../payroll-repeats.md).
- **Cost:** The shard stores each batch's rows for a day.
- **Test:** `a_file_that_repeats_half_of_the_smaller_batch_is_refused`.
