# R2. `recover-shard` destroyed a working majority

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** The command exited with 4, and 50 confirmed transfers were gone.
- **Cause:** It overlooked a follower whose leader it could not reach.
- **Fix:** It refuses while any replica follows a working leader, and a losing history is retained. See [operator-recovery.md](../operator-recovery.md).
- **Test:** `a_recovery_is_refused_while_a_follower_has_a_leader_that_the_command_cannot_reach`.
