# HL13. A silent first nameserver stopped the Python and TypeScript clients

- **Found by:** a model.
- **Showed as:** No connection could be opened, although each lookup succeeded after 5 s.
- **Cause:** The connect timeout of 2 s included the lookup, and each attempt started another.
- **Fix:** A lookup is shared, and outside that timeout. After 100 ms a connection uses the host's previous addresses. All endpoints are looked up at the first request, so a failover waits for none.
- **Cost:** A process's first connection still takes the resolver's 5 s.
- **Test:** `test_a_silent_nameserver_delays_only_the_first_connection` in the clients' shared suite.
