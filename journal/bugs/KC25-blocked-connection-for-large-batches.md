# KC25. A blocked connection for large batches was kept for 10 s

- **Found by:** a model, as the open part of [N55](N55-gateway-blocked-link.md).
- **Showed as:** Batches of 1,024 or more transfers timed out, although the leader answered every probe.
- **Cause:** Probes used only the connection for small requests.
- **Fix:** A probe also goes to the shard's connection for large batches, if that has been silent for 250 ms. It is closed if it still delivers nothing 1 s after the other has answered.
- **Cost:** A slow path, or a node that has stopped reading, looks the same. So this happens at most once a minute for each connection, and then costs one resend. A second failure within that minute takes 10 s.
- **Test:** `a_blocked_connection_for_large_batches_is_replaced_although_the_other_one_works`, `a_slow_connection_for_large_batches_is_replaced_only_once`.
