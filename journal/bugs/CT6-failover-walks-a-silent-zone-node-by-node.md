# CT6. A silent zone was tried node by node

- **Found by:** a model.
- **Showed as:** With 8 of 24 nodes paused, a read took up to 10 s.
- **Cause:** The watchdog probed the next two endpoints in series, and neighbors in the list share a zone.
- **Fix:** Each client shuffles its endpoints. The watchdog probes eight at once, while its own node's probe is still open.
- **Cost:** While a node is silent or unready, a check takes up to nine probes instead of three.
- **Test:** `test_a_silent_zone_is_probed_at_once` in the clients' shared suite.
