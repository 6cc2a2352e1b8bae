# KA37. A transfer from a closed shard reported `no_leader`

- **Found by:** a model, as the open part of [UC3](UC3-closed-shard-reported-as-leaderless.md).
- **Showed as:** `unknown` with `no_leader`, while the shard's leader refused every attempt.
- **Cause:** The client retries after `Unavailable` as after a change of leader, and gave both the same reason.
- **Fix:** After a recent refusal the reason is `shard_unavailable`. It is not `shard_closed`, since the same refusal has other causes. Only a client creates it, so no encoding between nodes changes.
- **Cost:** One more reason, which programs must already accept.
- **Test:** `a_transfer_from_a_closed_shard_reports_shard_unavailable`.
