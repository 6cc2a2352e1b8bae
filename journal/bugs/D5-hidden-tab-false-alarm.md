# D5. A hidden tab raised a false alarm

- **Found by:** a model tester of the interfaces of 0.2.0.
- **Showed as:** Its title reported a problem after 6 s.
- **Cause:** It stopped polling, and took its stale data for an outage.
- **Fix:** Staleness is the age of an unanswered poll. See [dashboard.md](../dashboard.md).
- **Cost:** A hidden tab polls every 10 s.
- **Test:** `test_title_of_a_hidden_tab_shows_only_real_problems`.
