# HL7. Handovers to a node without a quorum

- **Found by:** a model tester of node health.
- **Showed as:** A shard with a connected majority had 40 terms in 20 s, and stalled for 94% of them.
- **Cause:** A leader handed over to any preferred voter that it heard itself, and a handover skips the pre-vote.
- **Fix:** Nodes tell their peers whom they cannot reach. A successor must reach a quorum, and a preferred one as many placed nodes as the leader. The case now has no new term.
- **Cost:** One more small message per tick and peer while a link is down. It needs cluster version 9.
- **Test:** `a_preferred_leader_without_a_quorum_is_handed_no_leadership`.
