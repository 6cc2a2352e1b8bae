# EX9, continued. A shard's queues were shared by connection, and most reads were never shed

- **Found by:** a model tester, and a model that read the code for the same mistake.
- **Showed as:** A token with thousands of connections filled a shard's admission queue, the core's queues and the history threads. One with many payers filled the gateway's queue, and another token's batches got `overloaded`.
  Only three read routes were shed, and the open streams of HTTP/2 were charged to nobody.
- **Cause:** The unit of fairness was a connection or a payer. The core's writes had one queue in order of arrival.
- **Fix:** Each queue divides first by token. A batch bypasses the gateway's queue if another token has over twice as much open there. Every read below `/v1/` can be shed, and streams beyond the first eight are charged in blocks.
- **Cost:** One token fills at most 89% of a shard's admission queue, and 80% of a queue of the core. With 2,048 flooding connections on one core, another token's median transfer still takes 0.36 s, against 0.5 s before.
- **Tests:** `a_token_with_thousands_of_connections_leaves_room_for_another`, `a_token_that_floods_a_queue_on_many_connections_neither_excludes_nor_delays_another`,
  `a_token_with_many_payers_does_not_take_the_gateway_s_whole_queue`, `exactly_the_routes_that_read_with_a_token_can_be_shed` and `open_requests_are_charged_to_their_token_until_they_end`.
