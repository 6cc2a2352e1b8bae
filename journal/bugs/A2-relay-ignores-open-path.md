# A2. With relay routing, receipts waited although a two-hop path was open

- **Found by:** a model tester with a record of requests.
- **Showed as:** With four of the links of 7 nodes blocked, a saved transfer had no credit after 51 blocks.
- **Cause:** A relay always passed a detour on along the grid, even if it had a live connection to the target.
- **Fix:** A relay prefers its own connection.
- **Cost:** None: the path is shorter, and opens no connection.
- **Test:** `a_relay_uses_its_own_connection_to_the_target`.
