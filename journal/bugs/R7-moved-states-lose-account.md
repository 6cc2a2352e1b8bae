# R7. Moving all three states lost an acknowledged account

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** Creating `alice` again gave a second account.
- **Cause:** The recovery treated the last entry as uncertain, although a majority held it.
- **Fix:** `resume-shard` takes the whole best log as committed. See [operator-recovery.md](../operator-recovery.md).
- **Cost:** Two replicas are rebuilt.
- **Test:** `moved_copies_wait_for_one_command_and_keep_an_acknowledged_sign_up`.
