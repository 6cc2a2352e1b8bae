# With a wrong clock, each former replica stopped one recovery

- **Found by:** the simulator, as seed 9860209 at `d314955`.
- **Showed as:** `after 60s, shard 0 is Degraded`. Shard 0 kept its leader and three current voters. The stopped shard was shard 3, which kept node 5 from being ready.
- **Cause:** [S1](S1-clock-skew-stops-recovered-shard.md), three times. Node 3's clock jumped back to 1988, and shard 3 was recovered on it at 33.1 s, 34.2 s and 40.1 s. The former replicas' last commits seemed later than each of those epochs. `Disposal::record_late_events` lets each replica stop a successor once, and the shard stops before it has compared the next one. So nodes 2, 6 and 5 each stopped one recovery, although node 5 ran throughout. At that point the simulated operator recovers only once before it waits for a healthy cluster.
- **Fix:** the first stop must stay, but a second recovery accepts the loss of every event that precedes it. Two proofs of that order need no clock. A replica that has either one is retained without a stop.

  | Proof | Who has it | Why it holds |
  |---|---|---|
  | A replica id has answered in one recovery epoch, and is a member of a later one | A former replica that ran while the shard was stopped. It draws a new query nonce when it leaves consensus, so each answer follows its last event | Only the replica that a recovery runs on keeps its id, and it answers no query between the command and the new epoch |
  | The replica's tail is in the epoch of a tail that preceded the recovery, and is neither longer nor later | The recovered replica, for the tails that it was asked about, and a rebuilt one, for its own | One epoch has one history. The leader answers `Unknown` instead of `Missing` |

  No message or stored layout changed.
- **Options:**

  | Not built | Why not |
  |---|---|
  | Let the simulated operator recover once more | It would excuse a failed recovery with correct clocks too |
  | Draw the second epoch after the time of the events that stopped the shard | If their clock was the wrong one, the shard's epochs would stay in the future, and no later majority could stop a recovery |
  | Stop no recovery of a diverged shard | Another majority may confirm transfers after it |
  | Compare monotonic ages in the messages | It changes the peer protocol, and adds only a replica that was cut off throughout |
  | Store the accepted tails in the shard's state | It changes the stored format |
- **What remains:** [S1](S1-clock-skew-stops-recovered-shard.md), once more, for a replica that was down or cut off while the shard was stopped. It must have later events than those that stopped it,
  or return to a leader that has restarted or joined since. Correct the clock before the second recovery to avoid that.
- **Test:** `a_replica_with_no_later_events_than_an_accepted_loss_stops_no_recovery`, and `a_replica_with_later_events_stops_the_next_recovery_unless_it_has_seen_the_stopped_shard`, which also requires the stop that must stay. Expected to fail: `known_issue_a_replica_that_missed_a_stop_repeats_it_after_the_leader_has_restarted`.
