# Two holes in the median of the voters' clocks (RC1, RC2)

- **Found by:** a model tester of 0.5.0, on real nodes. RC1 came with the [fix of AN6](AN6-one-clock-moves-shard-time.md).
- **Showed as:** RC1: a follower's clock was 15 s behind, and a third node died. A capture succeeded 8 s after its expiry, and a later hold of 15 s expired after 4.
  RC2: a follower stopped while its clock was 30 days ahead. A later jump of the leader's clock by 2 days reset a daily limit.
- **Cause:** Of two live voters, the slower clock decided, even if the node had seen that it was the wrong one. And a report of any age counted as a time that its sender had reached, even one that had been ahead.
- **Fix:** A clock that went back, or that a majority of the node's peers has contradicted, keeps a correction, which never takes it past another node's clock. A report that was ahead counts only while it is recent.
- **What failed:** The first version kept an offset per clock. A tester stopped a follower with a wrong clock, corrected it, and started it while the leader's clock was ahead. The old offset then confirmed the leader (FX1).
  A correction is now a time that two clocks had reached, and a clock's jump advances it by 2 s at most: `nor_does_a_voter_that_returns_with_a_corrected_clock`.
  The next tester paused two of five right clocks beside two wrong ones, which then were the majority of the reachable (HE1), and paused the corrected node, which lost its correction (HE2). A majority is now of all peers that ever reported,
  and a gap counts if the monotonic clock measured it too: `two_of_five_clocks_correct_no_other_while_the_rest_are_silent` and `nor_does_a_pause_of_the_clock_that_is_behind_beside_a_dead_voter`.
- **Rejected:** Trusting the leader's clock while it agrees with its monotonic clock, since both can jump together. Stopping the shard while two voters disagree, since one wrong clock and one dead node would then stop payments.
- **Cost:** A sort of the peers' clocks per tick. No format changes.
- **Remains:** A clock that has been behind for as long as the node has known it, or drifts there, beside a dead voter. That run equals the one in which the other clock is ahead. And the majority is the node's, so wrong clocks on most of its peers move a shard whose own voters are right.
- **Tests:** `nor_does_a_clock_that_falls_behind_before_or_after_the_death_of_a_voter` and `nor_does_the_last_report_of_a_dead_voter_confirm_a_later_jump`. Expected to fail: `known_issue_a_clock_that_was_always_behind_beside_a_dead_voter_holds_the_time`.
