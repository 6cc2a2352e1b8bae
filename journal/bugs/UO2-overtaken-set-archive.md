# UO2. A `set-archive` that a move overtook exited with 0 and reactivated the retired store

- **Found by:** a model tester of the operator's tools, on real nodes.
- **Showed as:** A paused `set-archive OLD` resumed after a move to NEW, printed `History is archived to OLD`, and rewrote the marker of OLD. After a recovery that reverted the move, the nodes uploaded there.
- **Cause:** A node rewrote a marker on request, whatever its map said, because a move activated its destination before the switch. The marker of a first archive had the same flaw.
- **Fix:** A move activates its destination after the switch, and a node activates only the store that its map names. It writes no first marker if its map names another store. The command reads the map again at its end, and exits with 1 if that names another store.
- **Options:** A check in the command alone leaves the same race between the check and the request. A new field in the request would change the protocol.
- **How the fix could do harm:** A move back to a retired store that is interrupted after the switch leaves the archive retired. Nothing is evicted then, `status` names the command, and its repetition activates the store. The command of an earlier build also needs that repetition for a move back.
- **Remains:** A node's write of the marker that is already in flight to the store can still land after a later retirement.
- **Test:** `the_requests_of_an_overtaken_command_leave_the_former_store_retired`. `a_recovery_that_reverts_a_move_uploads_nothing_to_the_former_store` covers the move back.
  `known_issue_a_marker_write_that_is_in_flight_during_a_move_reactivates_the_retired_store` shows what remains.
