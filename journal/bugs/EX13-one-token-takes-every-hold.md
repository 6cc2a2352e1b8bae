# EX13: one token took every hold of a shard

- **Found by:** a model.
- **Showed as:** After one token had created 2 million holds from 65,552 payers, another token's first hold got `too_many_holds`.
- **Cause:** The limits counted by payer, and the reserve covered only as many payers as limited tokens can name.
- **Fix:** From cluster version 9 on, each hold has its token, which gets seven eighths of the room that the others leave, or a third of the rest with the reserve. See [the limits of replicated state](../replicated-state-limits.md#tokens).
- **Cost:** One token gets 917,504 holds instead of 2 million. A hold takes 8 more bytes of memory, and 2 in a snapshot.
- **Test:** `one_token_leaves_holds_for_the_others_also_after_a_failover`.
