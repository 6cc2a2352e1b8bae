# Forked Python workers returned each other's results

**Found by** a model tester of the clients, on real nodes.

**Showed as.** A client made one request, and `multiprocessing` then forked four workers. Up to 24 of 400 results were wrong: `rejected` for a paid
transfer, or `saved` for a rejected one. Version 0.2.0 has the bug.

**Cause.** The children inherited the pooled socket, and each read whichever response came next.

**Options.** Comparing a result's id protects no read. `os.register_at_fork` misses a fork by C code that does not run Python's hooks.

**Fix.** The transport replaces its connection pool when the process id has changed. It leaves the inherited pool to the garbage collector, since closing it takes a lock
that a thread of the parent may have held.

**Cost.** One `getpid` per request, and new connections in each child.

**Test.** `python/tests/test_fork.py`.
