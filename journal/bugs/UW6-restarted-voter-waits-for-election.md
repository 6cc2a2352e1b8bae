# UW6. After a slow voter had restarted on a fast disk, its shards stayed leaderless for up to a minute

- **Found by:** a model tester of the fix of [UC1](UC1-no-election-on-slow-disks.md), on real nodes. That fix caused it, and no release had it.
- **Showed as:** With one node dead, a voter with 6 s syncs and a shorter log was repaired and restarted. Its shards committed nothing for another 25 to 56 s, against 3 to 5 s before.
- **Cause:** The restart lost the request for its vote, and the candidate still allowed for the stalls that it remembered of that voter.
- **Wrong guess:** That only a third voter's return had to end the wait.
- **Fix:** A candidate repeats its vote request to a voter that has restarted in its term, and for that term no replica counts the voter's earlier stalls.
- **First fix:** A restart reset the count of failed elections. A voter that kept restarting then [prevented an election](UX1-restarting-voter-prevents-election.md).
- **Cost:** If the disk is still slow, that term can end too early. The next one waits long enough.
- **Test:** `a_slow_voter_that_restarts_on_a_fast_disk_is_asked_for_its_vote_again`, which fails without the fix.
