# HO2. Healthy leaders stepped down on saturated links

- **Found by:** a model tester of handovers. 0.2.0 has no step-down.
- **Showed as:** With 800 kbit/s to each of three nodes and batches of 8,000 transfers, leaders stepped down 8 to 10 times in 120 s. The cluster saved 32 to 44% less than 0.2.0.
- **Causes:**
  1. A leader saw only whole acknowledgements, and a follower only whole appends. So an entry that took over 5 s looked lost, to the rules of [N36](N36-leader-that-cannot-commit.md) and [REC3](REC3-leader-cannot-receive-large-packets.md).
  2. A connection was closed if one write took 10 s, although it delivered. Its entries were lost, and Raft then sent a copy of them with every heartbeat, as a probe.
  3. A leader with an overdue entry repeated all its receipts every 0.5 s ([N38](N38-stalled-source-never-retransmits.md)).
  4. A node counted as congested for only 1 s after each slow commit. The controller took the others for idle, and moved leaders to them.
- **Fix:** The transport tells the core when a part of a packet arrives, and followers put that count into their heartbeat responses. TLS splits only writes above 16 KiB, so a path that loses large packets reports nothing. While the count grows, a leader neither steps down, for up to 60 s, nor repeats receipts. Entries have a write timeout of 300 s. A repeated probe of 4 KiB or more has no entries, and its acknowledgement shows that the first was lost. A sample of congestion lasts for twice its latency, up to 10 s.
- **The same mistake:** A request for a segment timed out after at most 8 s, so its copies filled the link. A wiped node with 3.7 MB to fetch at 800 kbit/s was not ready after 230 s. A request now waits for up to 300 s while parts arrive from its source, and the node was ready after 38 s.
- **Options:** The sender's TCP statistics count small packets too, exist only on Linux, and end at a proxy. A field in `Health` would change the peer protocol; earlier builds ignore the field that is used. Undoing [CO6](CO6-snapshot-download-blocks-step-down.md) brings back an outage without an end.
- **Wrong guess:** That a committed but unapplied entry always shows a local fault. A tick can fall between the commit and its application, which left one step-down per run.
- **Cost:** A leader whose outbound link alone is slow keeps its shards, and commits at that link's rate. The fix also caused [TK1](TK1-slow-inbound-link-delays-credits.md) and [TK3](TK3-leaderships-move-to-slow-node.md). A leader whose own disk stalls repeats receipts after up to 2 s instead of a block and 0.3 s, if its node sends large packets.
- **Test:** `crates/simulator/tests/simulator/slow_links.rs`, `only_new_bytes_of_an_incomplete_frame_are_reported`, `a_write_of_entries_completes_at_16_kb_per_second` and `congestion_lasts_between_commits_that_take_seconds`.

Three real nodes, each behind `tc` with 800 kbit/s and a queue of 30 KB, on a loaded machine. Each client sends one batch of 8,000 after another for 120 s.
A cell has the thousands of saved transfers, the step-downs and the new terms of one run.

| Build | 6 shards, local transfers | 3 shards with 4 clients each | 12 shards, transfers between them |
|---|---|---|---|
| 0.2.0 | 1,224, 0, 0 | 1,176, 0, 0 | 496, 0, 1 |
| Before | 896, 6, 13 | 739, 4, 9 | 32, 29, 42 |
| Cause 1 fixed | 1,016, 0, 2 | 1,132, 0, 0 | 48, 6, 10 |
| Causes 1 to 3 | 1,128, 0, 4 | 1,153, 0, 0 | 301, 0, 5 |
| All | 1,128, 0, 1 | 1,144, 0, 0 | 377, 0, 0 |

The remaining term followed neither a step-down nor a handover, so it was an election timeout. The remaining gap to 0.2.0 was not analyzed.
