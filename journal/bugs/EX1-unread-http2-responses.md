# EX1. Unread HTTP/2 responses exhausted a node's memory

- **Found by:** a model tester of resource limits.
- **Showed as:** 500 connections that granted no window held 4 MiB each. Without a token, 7,860 connections with unread errors took a node to 4.4 GiB.
- **Cause:** A response below 16 KiB counted as one of the connection's fixed buffers, but an HTTP/2 connection has 256 streams. Uncharged bytes caused no shortage, so no connection was evicted. The tasks that discard the bodies of refused uploads were uncharged too.
- **Fix:** Each answered stream counts 2 KiB and its body, until the last byte has left. A connection has 32 KiB for free, so that a prompt reader takes no lock. The rest is charged to the memory for pages, and runs the stall timer. If that memory is full, the stream is reset, because a 503 would stay unread too.
- **Cost:** One more allocation per HTTP/2 response. During a shortage, a connection with over 32 KiB unsent can get a reset for a write that took effect, which a client treats as an unknown outcome and resends.
- **Without a body:** The value of `Cache-Control` carries the charge. It is marked sensitive, so that the HPACK table does not keep it. See `a_response_without_a_body_is_charged_as_long_as_its_headers_exist`.
- **Tests:** `clients_without_a_token_that_leave_small_responses_unread_are_evicted` and `clients_without_a_token_that_never_end_their_refused_uploads_are_evicted`.
