# Tests assumed that a load leaves the preferred leader unchanged

- **Found by:** CI, at a load average of 200. The product was not at fault.
- **Showed as:** `a_replica_without_its_id_index_does_not_lead_while_a_peer_has_one` waited in vain for the preferred node to lead.
- **Cause:** The test took the preferred node from the map that its client had cached at the start. If commits are slow under load, the controller prefers another node. It had done so after 3 of 30 runs of the test's setup, at a load average of 150.
- **Wrong guesses:** A stall backoff, a stale id index state in the leader's view of its peer, and a rebuild that was paced to its floor. The logs and `healthy` ruled out each.
- **Same mistake:** The other test of that file, and the two tests of a segment that the followers have yet to write. With another node as leader, those two failed 3 of 3 times.
- **Fix:** The tests pause the leader after the load until another is elected, and then read the map. The new controller has seen no load, so it moves nothing. Reading the map alone would leave a race, since the load's average decays over 10 s.
- **Failed attempt:** Restarting the leader. It rebuilt the evicted segments from its log, and uploaded the object that one test had removed. That test failed if the restarted node was not the preferred one.
- **Cost:** One election per test.
