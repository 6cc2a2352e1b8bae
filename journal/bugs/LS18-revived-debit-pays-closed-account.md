# LS18 (KA27): a revived debit pays a closed account (open)

- **Found by** a model tester.
- **Symptom.** A recovery loses a saved debit, its payee is closed, and a second recovery from another replica brings the debit back. The account is credited, reads `closing` again, and is swept a few blocks later. No money is lost.
- **Cause.** The transfer was confirmed as `saved`, so it must be credited. The source confirmed the closure from a history without it.
- **Designs that were examined, and not built.**

  | Design | Why not |
  |---|---|
  | Drop the debit, or return it to the payer | Undoes a confirmed transfer, and the payer may be closed too |
  | Credit the sweep target instead | The two ends of the pair then hold different receipts |
  | Credit and sweep in one entry | Works for an open target on the same shard. Another shard's needs window, perhaps of the halted pair that waits for this credit. A closed target or a freeze leaves no account for the money, so the recovery would wait for an operator whom a closed shard refuses |
  | Report `closed` and 0 until the sweep | A wrong balance |

- **Test.** `known_issue_a_revived_debit_pays_a_closed_account`, in `crates/ledger/tests/ledger/closures.rs`.
