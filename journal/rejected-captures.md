# Rejected captures

## Problem

A rejected capture left no record, since its hold must stay open for a corrected one under the same id. That is final if the reason lasts: `invalid_amount`, `same_account`, `asset_mismatch`,
`account_closed` and `amount_exceeds_hold` do, and a freeze gives `retry_later`. But `unknown_account` for a leg does not. Account ids are consecutive, so a model tester's identical resend paid the next new customer (TC2).

## Options

| Option | Why not |
|---|---|
| Answer `retry_later`, as for a freeze | A client would repeat a mistyped payee until the hold expires, or until a stranger gets that id |
| Void the hold | The manual promises that a refused capture leaves it unchanged |
| Pay only accounts that are older than the hold | A courier can sign up after the checkout, and a hold would need every shard's account count |
| A record in the history | An open hold is decided without the history, so that it can end while the archive is down. Consumers would also see a rejection of an id that is then paid. |
| A digest of the request in the open hold's state | Chosen |

The digest covers the legs and the memo, and not `max_fee`. Once the hold has ended, every other capture is rejected anyway, so the digests end with it. An admin's `resend` neither reads nor stores them.

## Cost

Not timed. A capture with legs searches a set that is usually empty, and computes the digest only if its hold has one. An entry with such a rejection is a barrier, like one that creates an account.
A hold stores at most 8 digests. A ninth such capture gets `retry_later`, and a valid one is still paid. It needs cluster version 9, for an `AccountUpdate` and a snapshot section, and a recovery can lose it like any rejection.
