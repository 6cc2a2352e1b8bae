# VQ1. A second file whose rows were all rejected shows as `complete` (open)

- **Found by:** a model tester of the fix of [VZ1](VZ1-completion-marks-unpaid-second-file-complete.md), on real nodes. It is a regression of `990629c`.
- **Shows as:** Two overlapping runs of one batch have the same payees and amounts under other references, and only the first is funded. The batch is then `complete` with the second's digest, and its retry
  two days later needs `--reopen`, in 3 of 3 runs. It needs `--allow-repeated-payee` and `--allow-partial`. Nothing is lost or paid twice.
- **Cause:** VZ1's remainder: the first file's payments equal the second's row count.
- **Fix:** None was tried. `990629c` stays, since the bug that it fixes needs no override, and disables a guard.
- **Test:** `known_issue_a_completion_applies_to_a_second_file_that_has_paid_nothing` covers the cause.
