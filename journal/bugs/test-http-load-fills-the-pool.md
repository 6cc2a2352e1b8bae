# A test's HTTP load filled the generator's pool during a slow failover

- **Found by:** CI, at a load average of 270. The product was not at fault.
- **Showed as:** In `a_run_through_http_survives_a_killed_node`, 1,683 of 30,000 transfers ended `unsent`. Every transfer that was sent got its final answer.
- **Cause:** The load took 165 requests in 3 s, and the generator has 128 connections. When answers take about 3 s, all are busy, and it skips what is 0.5 s overdue, [as documented](../load-generator.md#details-as-of-6731f75a). On one core shared with 30 busy loops, `ae1edab` skipped 6,699 and `af9cd2a` 3,600.
- **Fix:** The same 30,000 transfers are sent in 2 s in batches of 300. That is about 110 requests, so the pool cannot fill before the last is sent. The assertions are unchanged. The drain timeout was raised to 120 s too, which allowed a slower recovery and was not needed, so it is 20 s again. The node is still down for 1 s, now during 15,000 transfers instead of 10,000, and 7,500 follow its restart instead of 10,000.
- **Rejected:** Allowing `unsent` would let a run pass that sent little. `--http-timeout-ms` has a larger pool, but is another kind of client.
- **Test:** It passed 10 of 10 runs on one core shared with 30 busy loops, with either drain timeout.
- **Cost:** None. No product code changed.
- **Left:** Every test of `bench` that requires all answers still fails if the generator itself gets no CPU for 5 s.
