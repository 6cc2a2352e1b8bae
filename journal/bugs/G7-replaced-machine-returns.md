# G7. A replaced machine that returned kept the cluster `degraded`, with no cause in any log

- **Found by:** a model tester, as a lead.
- **Showed as:** While the old machine ran beside its replacement, `bursa status` stayed `degraded`. Transfers were saved, and the cluster was `healthy` again once it stopped.
- **Cause:** Both have the node's certificate. The old one asks to join, so leaders add its replicas as learners, but their messages go to the replacement.
- **Fix:** A node logs both addresses once a minute when control packets of one peer alternate between two connections for 5 s. The operator stops the old machine. Until then the cluster stays `degraded`: refusing one of the two needs a handshake that tells which process the host name reaches, and was not tried.
- **Cost:** One lock per control packet.
- **Test:** `connections_that_keep_alternating_are_reported_once_per_interval`, `reconnects_with_a_short_overlap_are_not_reported`.
