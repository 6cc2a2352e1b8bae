# A `read` token stopped audits and backups (EX19)

- **Found by:** a model, by reading the code.
- **Showed as:** After 5 s of audit requests with the epoch 2^64 - 1 to one shard, `audit` exited with 4, and `backup create` hung.
- **Cause:** Any reader could raise a shard's audit epoch by 2^24 per request, and an auditor closed the gap no faster. A backup ignored that its raise was capped. A delegated audit query ran with the node's identity.
- **Fix:** A token without the `admin` scope raises a shard's epoch at most once per 100 ms, by at most 2^24, and a longer step raises nothing. Admins and nodes step by up to 2^40, which covers about two hours of such raises.
  A delegated audit keeps its caller. A backup raises until the shard is there, and leaves a wider margin after a cut was overtaken.
- **Not chosen:** Steps of 1 for readers, since their audits must also bring a lagging shard up. Letting the node run a reader's audit needs a new request, and old clients would keep the old one.
- **What failed:** The first version refused a raise that came too early. A tester ran 32 readers' audits at once, and up to 16 of 570 timed out (FX2). Such a raise now waits, and concurrent auditors share it.
- **Cost:** A reader's audit waits up to 100 ms for another's. A reader cannot close a gap of over 2^24 by itself; any receipt, admin's audit or status page does.
- **Tests:** `a_read_token_cannot_move_a_shard_out_of_the_reach_of_audits` and `one_bounded_raise_is_allowed_per_interval_and_shared_by_its_auditors`. The wider margin has none.
