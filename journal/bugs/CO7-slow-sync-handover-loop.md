# CO7. On slow disks, the handover to the preferred leader fails repeatedly

- **Found by:** a model tester of the core. 0.2.0 has it too.
- **Showed as:** Every sync took 200 ms, and one of three nodes restarted. Each failed handover left a shard without a leader for about 3.6 s, in 2 of 2 runs. In another run, a shard had no leader for about half of the time. Without the delay, the handover succeeds at once.
- **Cause:** The Raft library aborts a transfer after 0.7 s. The old leader then appends before the successor's vote request arrives, so the successor loses the election. `hand_over_if_needed` retries without backoff.
- **Fix:** Once the successor has the whole log, it has been told to campaign. The leader then resumes the aborted transfer, for up to 2.8 s in all, while that node is reachable.
- **Options:** A timeout that scales with the leader's append latency misses a slow disk on the successor alone. A backoff leaves each attempt failing. A longer timeout for every transfer would also wait for a successor that never catches up.
- **Regression (HO3):** A model tester found that the extension postponed the next attempt past the 3 s that a shutdown waits, if the successor's disk stalled. A shutdown now keeps its second attempt at 2 s.
- **Cost:** A reachable successor that never campaigns blocks proposals for 2.8 s instead of 0.7 s.
- **Test:** `a_handover_succeeds_while_every_disk_is_slow`, with WAL appends of 500 ms, and `a_shutdown_chooses_another_successor_if_the_first_cannot_persist_its_vote`.
