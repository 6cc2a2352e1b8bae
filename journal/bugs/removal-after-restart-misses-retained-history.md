# `remove-node` missed the retained history of a node that had just restarted

- **Found by:** a model tester of the operator's tools.
- **Showed as:** With 200 ms per sync, `remove-node` removed a drained node that answered its status, and `retained list` was then empty.
- **Cause:** The node listed its retained histories in a job after its boot, and reported an empty list until then.
- **Fix:** `Node::open` lists them, before any request is served. An "unknown" state in the status would have changed the protocol.
- **Limit:** A history that a running node retains enters its status one tick and one directory listing later.
- **Cost:** One more directory listing per start.
- **Test:** `the_first_status_after_a_restart_lists_the_retained_history`.
  `known_issue_the_status_omits_a_retained_history_until_the_next_listing` shows the limit.
