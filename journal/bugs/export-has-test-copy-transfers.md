# `restore --export` listed a test copy's transfers, and `resend` paid them

**Found by** a model tester of the operator's tools.

**How it showed.** A drill restored a later backup with the live archive, and sealed a segment. The restore of an earlier backup then exported the
drill's payment of 500,000.00.

**Cause.** Only the first segment after the cut was checked for a `recovered` event. Each later one counted if no other had its number.

**Fix.** Every segment is checked, and the continuation ends before one with that event.

**Options.** Taking no later segment once the store has several markers would also drop the own history of every cluster that inherited its archive.

**Cost.** `restore` reads all segments after the cut, also without `--export`. A real `recover-shard` after the cut ends that shard's export too.

**Test.** `restore_omits_the_segments_of_a_test_copy_of_a_later_backup`.
