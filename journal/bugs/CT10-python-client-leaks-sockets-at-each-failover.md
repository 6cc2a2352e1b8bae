# CT10. Each failover leaked sockets

- **Found by:** a model.
- **Showed as:** A rolling restart of 12 nodes used up a Python process's 1,024 descriptors.
- **Cause:** Idle connections were closed only when they were used again.
- **Fix:** Leaving a node closes its connections, and any connection closes after 4 idle seconds, as in undici.
- **Cost:** None. httpx already reconnected after 5 idle seconds.
- **Test:** `test_connections_that_are_no_longer_used_are_closed` in the clients' shared suite.
