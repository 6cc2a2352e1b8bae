# CT9. A forked worker hung

- **Found by:** a model.
- **Showed as:** A fork during the process's first request left the workers' first call waiting for ever.
- **Cause:** The background thread was importing httpcore, so the child inherited an import lock without its owner.
- **Fix:** A fork waits until the I/O loop is idle. Importing in advance would cover only the modules that today's httpx and anyio load lazily.
- **Cost:** A lock per iteration of the loop.
- **Test:** `test_a_fork_waits_for_the_io_loop` and `test_forks_beside_open_transfers_disturb_neither_process`.
