# A shard served its old state after a rollback of disk images

A documented limit of 0.2.0, listed as a broken promise by a model's review.

**Symptom.** With three images, or two and the third replica down, the shard rejected paid ids, paid a reused id twice and issued account ids again.

**Cause.** Only the shard's own replicas stored a node's watermark. The other shards notice a rollback only if they hold a lost transfer or account.

**Fix.** Three nodes that share no shard with a node store its watermark too. Any one that answers takes the votes of the rolled-back replicas,
whatever was lost. With [N1](N1-original-of-moved-state-trusted.md) and [N2](N2-restart-hides-rollback.md), no move or restart erases that.

| Option | Verdict |
|---|---|
| Every node is a witness | 1,000 connections per node |
| Wait for the outside witnesses at start | One silent machine would delay more restarts. The shard already waits up to 5 s for the other shards. |
| Wait longer for the third replica | Moves the limit, and delays every resumption after a power loss |

**Cost.** Up to three more small messages per node every 0.1 s. A rollback of two or three images needs `recover-shard` even if it lost nothing.

**What cannot be fixed.** Take replicas A, B and C, and no other node up. C stops. An image of A is taken, and A and B commit a transfer. B stops,
A returns from the image, and C starts. Now take a second run, in which A and B lose power at the moment of the image and B never returns. A and C have the
same bytes and receive the same messages in both. In the second they are a majority with every commit, and must serve. So they serve in the first. Only
waiting for B tells the runs apart, and then one lost machine stops the shard after a power loss. The same holds if all witnesses were rolled back together, as in
a cluster of three, and for an image that is newer than the last watermark that a running witness has: 0.1 s, or 0.6 s if it has restarted.

**Wrong guess.** That the existing tests would keep their meaning. The witnesses exposed every rollback before the other shards could, and a planted bug
in that second check was found by 0 of 200 seeds. Three in four simulated rollbacks of a shard now run without outside witnesses (18 of 200), and two
real-node tests take the witnesses' node files back.

**Tests.** `a_node_outside_the_shard_exposes_a_rollback_of_its_disks`, and for what remains `known_issue_a_disk_image_serves_while_every_witness_is_down`.
