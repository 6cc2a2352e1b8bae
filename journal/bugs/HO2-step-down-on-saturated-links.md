# HO2. Healthy leaders step down on saturated links (open)

- **Found by:** a model tester of handovers. 0.2.0 has no step-down.
- **Showed as:** With 800 kbit/s to each of three nodes and batches of 8,000 transfers, leaders stepped down 8 to 10 times in 120 s, in three runs. The cluster saved 32 to 44% less than 0.2.0. At 1,500 kbit/s, or with batches of 500, a run with a downloading node had no step-down.
- **Cause:** A leader sees only whole acknowledgements, so an entry that takes over 5 s to send looks like one that is lost. Before the fix of [CO6](CO6-snapshot-download-blocks-step-down.md), each run had one step-down and the same throughput.
- **Options:** Undoing CO6 brings back an outage without an end. Counting a download as blocked only after 5 s without a part does not help, since a part of 2 MiB takes 20 s on such a link. A fix needs the transport to report partly delivered frames, which was not built.
- **Test:** `known_issue_a_leader_steps_down_if_its_links_need_over_5_seconds_for_one_entry`.
