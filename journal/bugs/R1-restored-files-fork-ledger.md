# R1. Restored files forked the ledger

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** Restored former members formed a second `healthy` cluster, and a balance was spent twice.
- **Cause:** A majority of copies recovered by itself from its best log.
- **Fix:** Such a shard waits for an operator, and former members give way to the current ones. See [operator-recovery.md](../operator-recovery.md).
- **Cost:** Moving two or three replicas needs `resume-shard`.
- **Test:** `files_from_before_a_membership_change_do_not_fork_the_ledger`.
