# HO1. After a failover on slow disks, no client found the new leader

- **Found by:** a model tester of handovers. 0.2.0 has it too.
- **Showed as:** With syncs of 800 ms, a new leader committed blocks, but every request got `no_leader` for the 100 s of the run.
- **Cause:** The search for a leader sends a read, which waits for a commit. It discarded each probe after 3 s.
- **Fix:** If no leader is known, the search accepts a node whose probe has timed out, provided that another replica names it. Requests then verify it like any slow leader.
- **Options:** A longer probe timeout would delay every search whose probe is lost.
- **Cost:** A request can be sent to a named leader that is unreachable, as it already could after a redirect.
- **Test:** `a_new_leader_is_found_although_its_responses_outlast_a_probe`.
