# EX11. Concurrent HTTP/2 uploads blocked each other

- **Found by:** a model tester of resource limits.
- **Showed as:** 100 payroll pages of 2 MB on one connection got no response. The node closed the connection as stalled.
- **Cause:** A body that waited for memory was not read. Its data filled the connection's window, so no other body could finish and free its memory. A batch that waited for its turn did the same.
- **Fix:** An HTTP/2 body never waits unread. Without memory it gets 503, and a batch is buffered while it waits for its turn. Large buffers leave room for the parsing of one body, so some always finish.
- **Cost:** Uploads beyond the token's share must be resent. Of the 100 pages, 52 were accepted at the first attempt.
- **Test:** `concurrent_uploads_on_one_connection_are_all_answered_and_some_are_accepted`.
