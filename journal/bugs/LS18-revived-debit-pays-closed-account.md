# LS18 (KA27): a revived debit paid a closed account

- **Found by** a model tester.
- **Symptom.** A recovery lost a saved debit, its payee was closed, and a second recovery from another replica brought the debit back. The account was credited, read `closing` again, and was swept a few blocks later. No money was lost.
- **Cause.** The transfer was confirmed as `saved`, so it must be credited. The source confirmed the closure from a history without it.
- **Designs.** Only the last was built.

  | Design | Why not |
  |---|---|
  | Drop the debit, or return it to the payer | Undoes a confirmed transfer, and the payer may be closed too |
  | Credit the sweep target instead | The two ends of the pair then hold different receipts |
  | Credit and sweep in one entry | Works only for a target on the same shard. Another shard's needs window, perhaps of the halted pair that waits for this credit |
  | Report `closed` and 0 until the sweep | A wrong balance |
  | **Keep the money in the recovery account until the sweep** | Chosen |

- **Fix.** The step that replays the credit also pays it to the recovery account. The first seal that can sweep it posts a shortfall and the sweep together, so no read finds a balance.
  Any shortfall of that account first uses up these credits. So a sweep that a further recovery restores is no debt, and is not repeated.
- **Cost.** Two more statement lines, a negative `recovery_adjustment` until the sweep, and a snapshot section from cluster version 9.
- **Remains.** If the account is frozen or limited, or its target has closed too, only the operator can say where the money goes. The account then gets it, and reads `closing` with `blocked_by`, as before. An account in debt repays that first.
- **Tests.** The four about a revived debit in `crates/ledger/tests/ledger/closures/recoveries.rs`, one of which is the expected failure. The simulator's checker allows these events, but no scripted run of it reaches them.
