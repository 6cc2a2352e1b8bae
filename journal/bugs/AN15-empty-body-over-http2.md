# AN15. An empty body got 400 over HTTP/2 or in chunks

- **Found by:** a model tester of the HTTP API.
- **Showed as:** A capture without a body failed from httpx over HTTP/2, and so did `/readyz` with an empty chunked body.
- **Cause:** Two places took a stream that had not ended yet for one with bytes.
- **Fix:** The capture reads its body, and takes an empty one as absent. A route without a token refuses only a declared length above 0. It ignores a body of unknown length, since waiting for one would let anonymous clients hold memory.
- **Cost:** None.
- **Test:** `a_body_that_ends_with_an_empty_frame_is_no_body`.
