# VW2. An image that started with no free inode passed for a drill's, and its resumed original lost a payment

- **Found by:** a model tester of `36dbaa3`, on real nodes. `3248659` has it too.
- **Shows as:** One of three nodes is paused, and its image starts with no free inode for 9 s. The image and a second voter then confirm a payment of 900 of 1,000, and stop.
  The original resumes beside the third voter. They served a balance of 1,000 and paid it again, in 3 of 3 runs.
- **Cause:** The image could not write its node file, so it ran and reported with the original's boot epoch. After 5 s those reports cancelled its own query.
  Once the write succeeded, the epoch rose without a query, which is how a witness [recognizes a drill](TS1-resumed-original-votes.md).
- **Fix:** A node whose raised epoch becomes durable while it is already running queries each witness again before each report, until it answers. No message or stored layout changes.
- **Options, not built:** Without reports from a full disk, the witnesses would miss a rollback of what that node acknowledges meanwhile. A query with every report
  would make its peers handle a restart at every tick, which resets their check of its leadership.
- **How it could do harm:** Nothing changes until the write succeeds, and nothing waits for the answer, so a restart on a full disk serves as before. The first version withheld the reports until then,
  which [lost a payment](VN1-requery-withholds-watermarks.md). A drill's image that gets its inodes back while it reaches the live nodes counts as real, which can cost the wait of [VW3](VW3-stray-query-stops-two-live-voters.md).
- **Cost:** One more query for each witness, after such a start only.
- **What remains:** An image that cannot write its node file for its whole run still confirms payments, under the original's boot epoch. The resumed original then votes, and the payment is lost, on real nodes too.
  No fix was tried. Denying such a node its vote would stop an ordinary restart on a full disk. End the original's process before you start the image.
- **Tests:** `the_resumed_original_of_an_image_that_started_on_a_full_disk_does_not_vote` fails without the fix with `a rolled-back shard has a leader` and the initial balance.
  `two_voters_that_restart_on_full_disks_serve_before_and_after_space_returns` covers the likeliest harm. On real nodes, the two stale voters now answer nothing, in 3 of 3 runs.
  Expected to fail: `known_issue_the_resumed_original_of_an_image_whose_disk_stayed_full_votes`.
