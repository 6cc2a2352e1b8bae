# VR2, VR3: a rolled-back shard 0 committed clients' changes of the cluster map

- **Found by** a model tester.
- **Symptom.** While shard 0 waited for its witness, a new asset took the id of a lost one, and 1,000 JPY on an intact shard read as 10.00 USD. During that wait, and after the witness had stopped the shard,
  an admin token whose revocation was rolled back created a successor, which the recovery kept.
- **Cause.** The [wait](../waiting-for-witnesses.md) held only ledger requests, and a stopped shard refused only new assets and nodes.
- **Fix.** In both states, a token may only revoke tokens and change the nodes' states and the placement. The recovery key may change anything but the assets and the number of nodes.
  Refusing every update would also have stopped `token revoke`, `remove-node` and `create-admin-token` during an outage.
- **Cost.** The other changes wait with the ledger's requests: up to 5 s after a restart beside a dead shard, and for the witness or `resume-shard --lost-nodes` after a majority's reboot. No format changes.
- **Still open.** Such a token can still revoke others, and drain or remove nodes, because the shard cannot tell it from a valid one. Refusing these too would take `token revoke` and `remove-node` from the operator in an outage.
- **After `recover-shard`,** the token had all its rights again. The same limits now hold until shard 0 has heard from every shard, whose nodes have then had some blocks to pass their maps on. That is no proof, since maps and
  reports travel separately. A drill whose shard 0 never reconciles can create tokens only with the key. A change of the archive is exempt: the first version refused it, and a shard that
  needed a lost archive URL to reconcile then stayed closed, which two existing tests showed.
- **Test.** `crates/simulator/tests/simulator/rolled_back_map.rs`, which also has the expected failure.
