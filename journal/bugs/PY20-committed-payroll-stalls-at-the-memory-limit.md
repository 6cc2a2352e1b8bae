# PY20: a committed payroll stalled at the memory limit

- **Found by** a model tester.
- **Symptom.** After another draft had filled the payer's 256 MiB, a scheduled payroll paid some rows and stayed `paying`, without a reason.
- **Cause.** The set of paid payees grows as rows are paid. Past the payer's limit each row got `BatchNotOpen`, which the scheduler retried for ever.
- **Fix.** No memory limit applies to the rows of a run. The check remains for the rows that a client of 0.3.0 sends itself, which nothing has accepted before.
- **Cost.** A payer can pass its limit by the payee sets of its runs, which take 2 bytes per row or less unless the payees are far apart. Each run frees 22 bytes per row when it ends, and new writes are refused meanwhile.
- **Test.** `a_committed_run_pays_every_row_while_another_draft_fills_the_memory_of_its_payer`, in `crates/ledger/tests/ledger/payroll/runs/memory.rs`.
