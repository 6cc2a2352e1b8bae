# A recovered shard stayed closed if its reports always arrived during a peer's seal

Found by a model that traced [simulator seed 9788663](../rare-seeds.md#three-liveness-failures).

**Symptom.** A recovered shard changed leaders while it was `reconciling`, and never opened, although all nodes ran and its peer was open.

**Cause.** A new leader trusts only a report that confirms its nonce, and the peer confirms a nonce when it builds its next entry. With `seal_only`, the two shards
sealed 2 ms apart, so each report arrived while the peer's seal was in flight. The peer answered without the nonce, and at its next seal dropped the pair as idle, before confirming it.

**Fix.** A pair is not idle while the peer's nonce is unconfirmed. The other option, delaying the answer by an entry, could make two open shards answer each other forever.

**Cost.** An open shard can pipeline its entries one block later after a peer's recovery.

**Test.** `an_open_shard_confirms_a_peer_whose_reports_all_arrive_during_seals`, in the ledger. It was not run on real processes.
