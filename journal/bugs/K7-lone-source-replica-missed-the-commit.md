# K7. A receipt waits if the only surviving source replica missed its commit

Open, and not fixable within the promises. It was documented as a limit before any tester showed it.

P1 saves a transfer once two of three replicas have it, and P4 bounds its delay while the destination has a majority. If those
two then fail, the third may not have the entry at all, and no design can deliver what no running node holds. If it has the entry
without the commit, it cannot tell it from one that a later leader has replaced; delivering that would create money.

| Option | Why not |
|---|---|
| Answer `saved` only when all three replicas know of the commit | One dead node would stop the shard. |
| Answer `saved` only when the destination has the receipt | A dead destination would block `saved`, and the transfer would be debited with the same delay. |

What could be narrowed has its own entries: N38, N39 and A2. The receipt is never lost: it is credited when either replica returns.

Test: `known_issue_a_lone_source_replica_that_missed_the_commit_delivers_nothing`.
