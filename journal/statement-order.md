# Newest-first statements

## Problem

The dashboard showed the oldest 20 of an account's 5,812 lines, and the latest was 290 clicks away.

## Options

| Option | Cost of the newest page | Verdict |
|---|---|---|
| Read forward and keep the tail | The account's whole history, archive included | Rejected |
| Guess a start index from the shard's event count, and widen | Repeated reads; no bound for a quiet account | Rejected |
| Search the same indexes backward | What the page returns, plus one index page per local segment that it passes | Built |

Records store no balances. A forward page starts from the genesis balance, and a backward one from the ledger's balance, taken
together with the history's view, and reverts each posting.

## The first version read too much

It reused the forward search's window of 64 manifest nodes per read. For three lines, the worst of three positions took 20
requests to the store at 64 archived segments and 97 at 4,096. The backward search now starts with one node per level and widens
fourfold per batch. The test requires that the older history costs at most twice as much.

## The cursor

A forward cursor is anchored on the event before its position, which takes a second read and is usually another account's. A
backward cursor is anchored on the oldest line that its reader has seen, and the next page reads that line again. So one request
verifies it, and a limited token learns nothing about others.

One cursor for both directions would work, since both are a position and a balance. It was rejected because a caller who forgets
`order=desc` on the second page would silently read the same lines again, forward.
