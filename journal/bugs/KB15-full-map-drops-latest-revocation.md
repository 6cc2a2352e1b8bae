# KB15: a full map dropped the latest revocation first

- **Found by** a model, from reading.
- **Showed as** a revoked token that is valid again after a recovery of shard 0, although a surviving node had seen its revocation. Only a unit test has shown it.
- **Cause.** At 16,384 tokens, a new one replaces the first digest of the list, which was in the order of creation. So one new token displaced an old token's revocation at once.
- **Fix.** Partial: a digest moves to the end of the list when its token's name is cleared. A revocation is now displaced only after all earlier ones, which takes 16,384 new tokens, less the
  valid ones, in the history that is lost. Closing that needs each token's creation version and the point where the two histories branched, which the map does not store. That was not built.
- **Cost.** None.
- **Test.** `a_full_map_keeps_the_latest_revocation_of_its_oldest_token`, and `known_issue_a_merge_misses_a_revocation_that_later_ones_have_displaced` for the rest.
