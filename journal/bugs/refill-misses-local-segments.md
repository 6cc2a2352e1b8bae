# `repair-archive --all` reported lost history that two nodes held

**Found by** a model tester of the operator's tools.

**How it showed.** After one drain and the loss of the store, the command exited with 1 and advised `--accept-data-loss`. The third run succeeded.

**Cause.** A moved replica fetches no archived segment. `upload_cut` ended each of its three attempts at the first failure, and then avoided
that node for all shards, although every node lacked some. The command also kept its failure to copy an object that the nodes then supplied.

**Fix.** An attempt lets all uploads end, and the next one prefers another replica for each shard that failed. So three attempts try
all three. Objects that could not be copied are checked again at the end. `set-archive` and `backup create` use the same loop.

**A wrong guess.** The first test deleted segment files, and passed without the fix, presumably because a node fetches missing files again.

**Cost.** A failed attempt lasts until its slowest upload ends. The next attempt keeps what those wrote.

**Test.** `a_lost_archive_is_refilled_if_any_replica_has_each_segment` failed 3 of 3 runs without the fix. It does not cover the last check.

**An interrupted attempt.** That test then failed 5 of about 40 runs on starved cores. One run showed that an election can end an attempt. Of three attempts, too few then remained, and the only replica
with the segment was never asked. Attempts now continue until a shard has failed on all three replicas, or three of them have ruled out no further replica
(`an_interrupted_attempt_leaves_every_replica_its_turn`). A cluster of one or two nodes makes up to five attempts before it fails. The first guess, that a lagging replica had
never written its file, was wrong: a listing showed all 48 files.
