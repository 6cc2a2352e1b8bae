# CT5 in Rust. Calls with short deadlines never left a silent leader

- **Found by:** a model, in a test of the Python client's case against the Rust client.
- **Showed as:** Calls that timed out or were dropped within 250 ms kept going to a silent leader. A client whose first runtime had ended could find no leader again.
- **Cause:** A request started the search only after 250 ms, and the search ended with the last request. A search or a connection whose task was dropped still counted as running.
- **Fix:** A request that ends unanswered starts the search if its node has been silent since, and a search lasts at least 1 s. Dropping its task ends it.
- **Cost:** Up to four probes a second for a shard whose callers give up on an otherwise idle connection.
- **Test:** `calls_with_short_deadlines_leave_a_silent_leader`, `a_client_outlives_the_runtime_of_its_connections_and_searches`.
