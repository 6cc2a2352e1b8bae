# One token's connections take a client thread (EX9, KB6)

**Found by** a model tester. A node runs on one core, and one token keeps four batches open on each of 2,048 binary connections. Another token's single transfers took a median of 5.7 s.
A flood of HTTP requests that the thread could not refuse in time did the same, and starved payroll.

**Cause.** The runtime polled every ready connection in turn, so a token got time by its connection count, and each step of an admitted request waited for all of them.

**Fix.** Connections [take turns by token](../client-turns.md). The median is now 0.5 s, which is the shard's queue, and 0.07 s with one flooding connection.

**Cost.** About 1% of a client thread. No format changes. A small batch that the gateway sheds gets `overloaded` rows instead of a 503.

**Tests.** `admitted_work_another_token_and_a_batch_overtake_the_waiting_connections`, `tokens_get_equal_times_whatever_their_connection_counts` and
`a_storm_that_cannot_be_refused_in_time_spares_a_light_token`. They test the policy, and none runs a real node under this flood.
