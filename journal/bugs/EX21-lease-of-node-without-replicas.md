# A node without replicas never ended its lease (EX21)

- **Found by:** a model, by reading the code.
- **Showed as:** Such a node was cut off together with a peer, and served a revoked token its status for as long as the partition lasted.
- **Cause:** Any reachable member counted as contact, also one that was cut off as well.
- **Fix:** Contact is an answer to its report from the leader of shard 0. Without one, it asks the nodes of a random shard each second, and one that has a ready replica and no newer map answers with `Message::Contact`.
- **Cost:** That message needs cluster version 9. Before it, such a node serves its status only to `admin` and `metrics` tokens once shard 0 has been down for 10 s.
- **Test:** `a_node_without_replicas_keeps_its_lease_while_any_shard_works_and_no_longer`.
