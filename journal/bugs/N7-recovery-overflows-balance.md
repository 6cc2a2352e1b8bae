# A recovery overflowed a balance, and stopped the last replica

Found by a model tester of the clients' records, on real nodes.

**Symptom.** Two accounts had passed 4e18 back and forth five times. The recovery committed an entry that overflowed one of them, so the
only replica stopped at every start.

**Cause.** All lost credits were replayed before any lost debit, and only applying checked the sum.

**Fix.** The leader plans a credit only if it fits. When every pair's next credit does not, it restores the debits that are funded, and only
without any such debit an unfunded one. Each pair keeps its order. Choosing just that account's debits would have changed their sequences.

**Cost.** One map of balances per entry of a reconciliation.

**What remains.** If the account's outflows were transfers within the shard, they are lost, and its true balance after the recovery exceeds 2^64. The shard then
keeps its state but stays closed. Opening it needs a new kind of event that pays the excess to the recovery account, which was not built. The expected failure is
`known_issue_a_shard_stays_closed_if_lost_local_transfers_leave_over_64_bits_in_one_account`.

**Test.** `lost_credits_whose_sum_overflows_a_balance_are_interleaved_with_its_debits`, in the ledger.
