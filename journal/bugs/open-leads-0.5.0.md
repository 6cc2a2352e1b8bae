# Open leads in 0.5.0

None of the listed leads has been repeated, and none has a test.

## Memory and limits

- One token once got 928,000 holds on a node, where the limit is 917,504.
- On a discarded build that postponed checkpoints, `WalLayout::verify_appends` requested 1 GB after a restart, which aborted the node.
- A new snapshot export resets the [log allowance](HL5-large-shard-never-catches-up.md) of an earlier follower, so two staggered rebuilds may start over.
- Three or four tokens that each fill their share of request memory leave room only for small requests.
- An interrupted backup under contention may leave audit epochs over 2^24 apart, which only an admin's audit or a receipt closes.

## Operation

- With 1,024 shards on two shared cores, one run had 1,365 elections and a failover of 37 s.
- SIGTERM's handover once left a gap of 3.4 s, with syncs of 250 ms under overload.
- `drain-node` twice refused one end of a blocked link, since "the shard's majority depends on" it.
- `repair-archive --accept-data-loss` once recorded segments as lost that returned after a restart, so a backup in between lacked them.
- No command sends `ResumeSweeps` any longer. It should be deleted before cluster version 9 is released.

## Admission

- In auctions of over 2,048 bids, underfunded high bids may evict real ones.
- Demand counts one balance once per destination.

## Recovery

- An asset that is added just as a recovered shard 0 opens may race with the map's gossip.
- With one follower at 2 s per sync, the loss of the leader stopped a shard for 38 to 66 s, and for 38 s in 0.4.0.

## Leads that are no bugs

These verdicts come from the code and the tests that they name.

| Lead | Verdict |
|---|---|
| A cancel voids an open hold | Intended, since a cancelled id must never be paid. The manual now says so. |
| `refund_of: null` pays a plain transfer | Null means absent in this field, as the schema says. |
| A hold's payee sees legs to others in `captured_amount` | It is the hold's total, and names no other account. The manual now says so. |
| Reusing a token's name clears its pending revocation | Only the name is cleared. The digest stays revoked in the map, which every shard commits. |
| A changed resend does not bind its later new sources | Ids are scoped to the payer. A variant that shares no payer with the first use is paid with or without a conflict before it. |
| A transaction waits across `finalize-upgrade` | It is paid once: `a_transaction_that_waits_across_the_version_barriers_is_paid_once`. |
| A title `Currency=JPY` passes | It is refused: `a_header_or_a_note_that_names_another_unit_is_refused`. |
| A resend's loan leaves a debt if its repayment cannot be paid | Intended. The audit shows it, and a later command repays it: `a_loan_is_a_debt_until_its_withheld_repayment_is_paid`. |
| An account file is cut inside its last external id | It creates one unused account, moves no money, and the whole file then creates the right one. Refusing it would refuse every list without a last line break. |
| An old `removed_nodes` line excludes a restored cluster's node | It does, and fails safely. The line belongs to the old cluster, like `ca.pem` and the token. `restore` and the manual now say to delete it. |
