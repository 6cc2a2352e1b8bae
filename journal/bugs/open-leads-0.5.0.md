# Open leads in 0.5.0

None of the listed leads has been reproduced, and none has a test.

## Payments and the API

- A trace of a payroll id scans its whole run, but is charged as one page. The code confirms that, but its cost was not measured.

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
