# SP4. A proxy's requests were charged to its connection's last token

- **Found by:** a model tester of the speed work.
- **Showed as:** An idle node refused a read-only token's reads, because another token wrote on the same HTTP/2 connection. Idle long polls had the same effect.
- **Cause:** A stream's task ran after the connection had parsed later requests, and took the token from the connection. Every open stream counted as a queue.
- **Fix:** Once a connection has presented a second token, each request keeps its own. Neither long polls nor the streams of such a connection count as a queue.
- **Cost:** One allocation per request on a connection with several tokens.
- **Tests:** `each_request_of_a_proxy_is_charged_to_its_own_token` and `permits_are_limited_per_token_and_per_node_until_dropped`.
