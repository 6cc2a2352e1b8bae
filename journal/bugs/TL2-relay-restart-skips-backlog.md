# TL2. The relay's documented restart after a recovery skipped a backlog

- **Found by:** a model tester of the clients.
- **Showed as:** The operator deleted `cursor` and passed `--since` the time of the loss. A shard in which the relay was behind that time never got its earlier credits delivered.
- **Cause:** `--since` moved every shard to one time, also forward.
- **Fix:** The file `progress` keeps the accepted positions, and each shard starts at the earlier of that and `--since`. The documented steps are unchanged.
  Applying `--since` to a stored cursor would instead repeat events at each restart of a service that keeps the option.
- **Cost:** To skip a backlog up to a time, delete `progress` too.
- **Test:** `a_relay_that_restarts_at_a_time_still_delivers_its_earlier_backlog`.
