# G7. A replaced machine that returned kept the cluster `degraded`

- **Found by:** a model tester, as a lead.
- **Showed as:** While the old machine ran beside its replacement, `bursa status` stayed `degraded`. Transfers were saved, and the cluster was `healthy` again once it stopped.
- **Cause:** Both have the node's certificate. The old one asks to join, so leaders add its replicas as learners, but their messages go to the replacement.
- **Fix:** A node admits packets from one process per peer. The handshake carries a random process id. A new id is admitted. If the one that it displaced dials again, the node dials the peer's host name and asks whether that reaches this process. It refuses only on a definite no, so a fault cannot lock a restarted node out. On a real cluster, `status` was `degraded` in 14 of 15 polls before the fix, and in none after it.
- **Options:** A first attempt only logged that a peer's packets alternated between two addresses, and is removed. The old machine cannot check itself, since its host name may resolve locally. Preferring the newer process picks the old machine, which started last.
- **Cost:** Eight more bytes in the peer handshake. The old machine is admitted until its replacement has dialed again, and while that is down.
- **Test:** `a_replaced_machine_that_starts_again_is_refused`.
