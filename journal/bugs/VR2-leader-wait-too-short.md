# VR2, VR3. A written recovery stopped waiting for a leader too early

- **Found by:** a model tester of the fix of [UR4](UR4-repeat-refuses-committed-recovery.md#the-rewind).
- **Showed as:** A node was paused while its recovery was pending, and the majority returned. The node then completed the recovery, and 20 of 20 payments gave 404.
- **Cause:** The wait for a leader was 0.5 s of elapsed time. A pause used it up (VR2). It was also shorter than the leader's reconnect, whose pending attempt takes up to 1 s to time out (VR3).
- **Fix:** The wait lasts 20 ticks, or 2 s. A pause of any length counts as one tick.
- **On real nodes,** 0 of 20 payments were missing: after a pause in the wait (one run), with packets dropped during the pause (10 attempts), and with round trips of 160 and 200 ms (one run each).
- **How the fix could do harm:** A node that gets no ticks would never complete, but it polls no replica either. The wait happens once, so a slow disk cannot prolong it.
  A leader of an earlier recovery has longer to abort a later one, which [VR1](VR1-containment-check-ignores-other-changes.md) restricts.
- **Cost:** A recovery whose write takes over 1 s takes 2 s more, instead of 0.5 s. With the default `--timeout` of 10 s, a write of over 8 s makes `recover-shard` exit with 4, and the recovery still completes.
- **Test:** `a_pause_does_not_end_the_wait_of_a_written_recovery_for_a_leader` and `a_written_recovery_waits_for_a_leader_whose_connection_attempt_times_out`.
  Without the fix, both fail with the checker's violation of `replica equality` at index 5 of shard 0.
- **Remains:** A node that hears no leader for those 2 s is [cut off](UR4-repeat-refuses-committed-recovery.md#open-a-restart-or-a-node-that-hears-no-leader), and completes the recovery.
