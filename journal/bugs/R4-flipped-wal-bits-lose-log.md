# R4. One flipped WAL bit per node lost everything since the last snapshot

- **Found by:** a model tester, on real nodes of 0.2.0.
- **Showed as:** The ledger returned to genesis, although every append had two intact copies.
- **Cause:** A node deleted a damaged WAL, and only a leader could rebuild it.
- **Fix:** Nothing is deleted. Replicas repair each other's logs by entry, and the WAL is scrubbed. See [wal-repair.md](../wal-repair.md).
- **Cost:** 2 to 14 bytes per state record.
- **Test:** `a_flipped_bit_in_an_append_header_on_every_node_loses_nothing`, `replicas_fill_each_others_gaps`.
