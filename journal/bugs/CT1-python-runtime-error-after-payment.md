# CT1. A paid transfer raised `RuntimeError` on a second event loop

- **Found by:** a model.
- **Showed as:** With one `AsyncClient` and an `asyncio.run` per job, every second job paid and then raised "Event loop is closed".
- **Cause:** The client kept connections that belonged to the first caller's loop.
- **Fix:** Both Python clients do all I/O on the process's background loop. Only the merging of transfers stays on the caller's loop.
- **Cost:** A change of threads per request. See [the measurements](../client-failover-behind-a-balancer.md#measurements).
- **Test:** `test_an_async_client_serves_successive_and_concurrent_event_loops`.
