# A clock before 1970 aborted the node

Found by a model tester of the nodes, with libfaketime.

**Symptom.** A panic in the TLS library at the first handshake.

**Cause.** Its default time provider unwraps the time since 1970.

**Fix.** The node's TLS configurations read a clock that stops at 1970, when its certificates begin. Clients still use the default.

**Test.** `peers_connect_with_a_clock_before_1970`.
