# A request head above the limit was accepted

A lead from a model tester.

**Symptom.** A head of 40,000 bytes got 200, although the limit is 32 KiB.

**Cause.** hyper checks `max_buf_size` only when a head is incomplete after a read, and one read may exceed it.

**Fix.** `max_header_size` is set too.

**Cost.** Heads above the documented limit now always get 431.

**Test.** `test_request_head_is_limited_to_32_kib` in `python/tests/test_http_limits.py`.
