# VN1. The repeated query withheld the watermarks that would have revealed a rollback

- **Found by:** a model tester of the fix of [VW2](VW2-image-without-inodes-passes-for-drill.md), on real nodes. No release had it.
- **Showed as:** A node restarted with no free inode, and got its inodes back while a witness was paused or could not send. It confirmed a payment, and was rolled back to an image from before it.
  The shard served the old balance and paid again, in 6 of 6 runs.
- **Cause:** The node sent that witness no report until it had answered the repeated query.
- **Fix:** The reports are sent regardless. The query precedes them on the same lane, which is all that the witness needs to recognize the start.
- **Cost:** None.
- **Test:** `a_witness_that_cannot_answer_detects_the_rollback_of_a_disk_that_was_full`. Without the fix it fails with `a rolled-back shard has a leader` and the initial balance.
