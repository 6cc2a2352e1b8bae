# The relay never found the nodes that had replaced all others

- **Found by:** a model.
- **Showed as:** The receiver was down during a move to new machines. Afterwards the relay delivered nothing, and did not exit.
- **Cause:** The relay reads no feed while it retries a delivery, so its map got old. The client asked only the members of that map for a newer one.
- **Fix:** The probe of CT13 brings the latest map, from the endpoints or else from the known members. The Rust client, whose idle users had the same fault, now asks a random endpoint when a member gives no map.
- **Cost:** As for CT13.
- **Test:** `a_relay_follows_a_move_to_other_nodes_while_its_receiver_is_down` and `an_idle_client_finds_the_new_nodes_through_an_endpoint`.
