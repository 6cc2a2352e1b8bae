# `recover-shard --all` skipped shards that had just lost their majority

- **Found by:** a model tester of the core.
- **Showed as:** Right after two of five nodes died, the command recovered one of three stopped shards and exited with 3, which says that repeating it only waits. The wait for unreached nodes hid this, except with `--lost-nodes`.
- **Cause:** A survivor names its leader for an election timeout after the leader or its quorum is gone, and the survey took any such replica for an open shard. A single shard was refused as open for the same reason.
- **Options:** Taking a leader without a reached majority for dead would rewind a working shard whose other nodes only the command cannot reach. Waiting only for such leaders would end in the elections of the shards that kept a majority, and any election refuses the command.
- **Fix:** The survey is repeated, within `--timeout`, while a selected shard holds an election or only a minority of its voters names a leader. `--all` names each shard that it then still skips.
- **Cost:** If that state lasts, the refusal comes after `--timeout`, and at least 10 s, instead of at once.
- **Test:** `a_recovery_of_all_shards_right_after_a_loss_includes_those_that_still_name_a_leader` and `a_leader_is_transient_unless_a_majority_of_voters_names_it`.
