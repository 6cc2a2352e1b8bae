# What a recovery carries over about accounts and ids

A recovery copied back receipts and the first asset's accounts. Testers found four other things that survived somewhere, and were ignored.

## Accounts of later assets

A source knew its peers' accounts of later assets only from feedback, in memory. A hold or a closure then committed a payee that no recovery recreated.

| Option | Verdict |
|---|---|
| Report the payees of open holds and closures | Scans every hold per report, and must be extended for each feature that names an account |
| Check the target again at each sweep | Leaves the surviving hold without a payee, and the closure stuck |
| **Commit the ranges that feedback lists, as the first asset's count is** | Chosen. One update per new range and peer, which is no barrier |

The entry that takes the feedback commits it, so no request can rely on an account that a report would omit. A halted pair takes no more, since its
report is then final. The barrier to version 9 commits what the leader had heard before.

## Two restores of one backup

| Option | Verdict |
|---|---|
| The clock, as before | 400 ids per second for a later asset |
| A count N in the store, and N steps above the backup's ids | The restored cluster's backups contain the N steps, so the ids grow with the square of N. Two different backups can also meet |
| **The first id of each restore in the store** | Chosen. The next starts two steps above the highest of that id, the backup's ids and the clock's |

`restores/N` is created only if it is absent, so concurrent restores get different ranges. The clock is now only a lower bound, for the recoveries that the lost
cluster made after the backup. The distance to it stays a whole number of steps, so restores from two copies of a store still differ by the clock, as they did.
The first version read each checkpoint twice, to find one id above those of all shards. The test of a slow store showed that cost. A shard whose ids are too high for the
reservation now makes another.

15 digits hold about 420 such restores. Reusing the oldest range would never refuse, but would issue ids twice without a word. So `restore` refuses, and drills
pass `--without-reservation`, which a read-only store needs too.

A restored shard has the backup's format, which has no field for "the ids are chosen". Raising its version outside a barrier entry would have been a second way to
activate one. The skipped range is stored as the shard's own element of `peer_gaps` instead, until `FinishCopying`.

A recovery has no store. One that follows a lost recovery still relies on the clock, and keeps its expected failure.

## Ids in the cluster map

Shard 0 adds no asset until it is open, and no node until it has heard from every shard. Refusing nodes until it is open would deadlock a shard that needs a new
node as its second voter. By then every shard's leader is connected, and its node has had a few blocks to pass its map on. That is no proof, since maps and reports
travel separately. Comparing the map summaries of all reachable peers was rejected: in a large cluster they are stale for long, and would block `add-node`.

A node that is stopped brings nothing back. Its directory beside `ca.key` still shows that its id was issued, so `add-node` enters it as removed.

## Lost closures

| Option | Verdict |
|---|---|
| Copy the closure back to its shard | Peers do not know its sweep target. `resend` could also no longer pay the account's lost transfers |
| Clear the peer's accounts when its log is replaced | The account is payable until the last page has arrived, and a deposed leader's shorter log causes the same |
| **Track which accounts the new log has not repeated, and remove them when the pair resumes** | Chosen. The resume waits for the whole log, and the recovered shard for the resume |

So a lost closure is lost everywhere, like a lost freeze, and the operator repeats it after the resend.
