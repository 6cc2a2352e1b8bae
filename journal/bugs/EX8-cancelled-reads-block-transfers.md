# EX8. Cancelled reads lived on, and blocked all transfers

- **Found by:** a model tester of resource limits.
- **Showed as:** A token cancelled 13,000 statement reads per second. After 10 s, another token's transfers timed out, also once the reader had left.
- **Cause:** Nothing cancelled a read at its leader. Each waited there for memory, and at 65,536 the leader stopped reading the gateway's connection, which all tokens share.
- **Fix:** A client that drops a large read sends `Request::CancelRead`. A gateway's connection has no count limit any more, since the budget limits each token, and at most 4,096 reservations of a token wait. A waiter leaves at its timeout,
  and a delegated query ends with its connection.
- **Cost:** A new request, which is sent only from cluster version 9 on. The limits apply at once.
- **Tests:** `a_cancelled_read_stops_waiting_and_is_not_run` and `the_waiters_of_a_token_are_limited_and_leave_when_they_are_cancelled`.
