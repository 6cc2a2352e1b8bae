# HL11. A silent first nameserver stopped forwarding, the Rust client and the command line

- **Found by:** a model.
- **Showed as:** Requests for the shards of other nodes ended as `unknown` while the cluster was `healthy`, and no command could connect.
- **Cause:** Connect timeouts included a lookup of 5 s, and each attempt started another. So did those of the operator's key, the version check, the archive and the relay's webhook.
- **Fix:** All use the crate `dial`, whose lookups are shared, outlive their callers, and fall back to the previous addresses ([design](../dialing.md)).
- **Cost:** A process's first connection to a host still takes the resolver's 5 s. A dial can use an address that is one lookup out of date. One new dependency.
- **Test:** `a_slow_lookup_outlives_its_caller_and_delays_only_the_first_dial`, `the_timeout_of_an_exchange_starts_after_the_first_lookup`.
