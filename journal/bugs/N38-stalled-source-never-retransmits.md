# N38: a source leader that could not commit never retransmitted

**Found by** a model tester that stressed the cluster.

**How it showed.** With one follower down and the other's disk stalled, ten saved transfers stayed uncredited for 60 blocks.

**Cause.** A leader transmits only after a commit, and standby delivery waited for a loss of contact. Heartbeats need no disk.

**Fix.** A leader that has applied nothing for a block and 0.3 s delivers as a standby. Every block has a seal, so a working one never does.

**Options.** Counting 0.3 s from any entry in flight would add duplicates to every overload. The same rule on followers would make each slow
follower repeat receipts that its leader has long delivered.

**Cost.** A stalled leader repeats receipts every 0.5 s.

**Test.** `a_leader_that_has_contact_but_cannot_commit_delivers` in `crates/simulator/tests/simulator/arrival.rs`.
