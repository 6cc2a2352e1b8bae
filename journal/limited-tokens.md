# What a limited token can read, and cancels that name the payee

## Cursors leaked amounts

A statement cursor was anchored on the CRC-32 of the event before its position, usually another account's. Every other field of
a payroll debit can be derived, and a CRC is linear, so the anchor gave away the amount. It was also in `next_cursor` over HTTP.

| Option | Why not |
|---|---|
| A cryptographic hash | Amounts are few enough to try them all |
| A keyed hash | The nodes share no secret that survives a restore |
| Let the shard answer only yes or no | Still an oracle, at one request per guess |
| Anchor on the account's own last event | A rewind between that event and the position would go unnoticed |
| **Anchor on the event's height and time** | Chosen. It tells when the shard's event count reached a value, which polling the shard tells too. |

Stored cursors of 0.2.0 hold the old anchor. Unlimited tokens still verify it. For a limited token that would be the oracle, so the
cursor is treated like one of 0.1.0, and refused only after a recovery.

## External ids

A `transfer` token must resolve any external id, because payroll files name payees that way, and paying one minor unit would
reveal the account anyway. Limited `read` and `mint` tokens now resolve only their own. The request cannot show that, so it is the one
check made on the response, with a recovery's total shortfall in the shard's status.

## A table that cannot miss a request

An exhaustive `match` in the test only forces a new arm, not a new case. The test instead asks serde for each request enum's
variants, and the node for its OpenAPI document, and fails for any that has no row.

## Cancel

Ids are scoped to the payer, so a cancel that names the payee succeeds. Only the command line looked for an incoming transfer; that
search is now in the client, which the HTTP gateway uses. It first waits for the shard's backlog, which is where a saved transfer
spends its time under congestion. A time-ordered id limits the search, so an old history is not read: see [CL6](bugs/CL6-cancel-search.md).

Every shard is also asked for its outbox and its open holds: see
[N74](bugs/N74-cancel-by-payee.md). An account that is neither payer nor payee still gets `cancelled`.
