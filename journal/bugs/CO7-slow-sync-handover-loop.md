# CO7. On slow disks, the handover to the preferred leader fails repeatedly

- **Found by:** a model tester of the core. 0.2.0 has it too.
- **Showed as:** Every sync took 200 ms, and one of three nodes restarted. Each failed handover left a shard without a leader for about 3.6 s, in 2 of 2 runs. In another run, a shard had no leader for about half of the time. Without the delay, the handover succeeds at once.
- **Probable cause:** The old leader aborts the transfer and appends before the successor's vote request arrives, so the successor loses the election. `hand_over_if_needed` retries without backoff. No trace has confirmed this order.
- **Options:** Scale the transfer's timeout with the disk's latency, or back off after a failed handover. Neither has been tried.
- **Open:** It was found too late to change the timing of elections safely.
- **Test:** `known_issue_a_handover_fails_repeatedly_while_every_disk_is_slow`, with WAL appends of 500 ms.
