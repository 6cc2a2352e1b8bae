# Request digests and later payers

## Problem

0.4.0 stored no request. A resend was a replay if the records were one way to pay it, and an id was looked up only under the first payer. Model testers showed four results:
a transaction without its emptied first source was paid twice (AN2), changed lifetimes and sources got a replay (AN11), so did corrected rejections (AN12), and a resent capture paid 940 from a lost hold of 100 (LS10).
This replaces "The scope of the id" and "Resends and recoveries" in [transactions](transactions.md).

## What is stored

| Request | Its records lack | Stored in `Details::request_digest` |
|---|---|---|
| Transfer, mint, burn, refund, seizure, capture without legs | Nothing | Nothing |
| Paid split, transaction or capture with legs | Unused sources, each `max`, lost legs | 63 bits of SHA-256 over the legs' amounts and the sources, and one for whether it names several payers, on every payment, since any may be the only one that a recovery restores |
| Rejected split or transaction | Also the later payees | The same, hashed again with the legs |
| New hold, or its rejection | The lifetime | The lifetime itself. An open hold also has it in memory, because it is answered without the history. |

The rule was "compare everything that the caller sent". It has two exceptions:

- **The digest of a payment omits the payees.** The records have them, except for lost legs, and the manual lets a lost leg go to another payee if its own is closed or lost.
- **`resend` neither compares nor stores a digest,** except for a capture. It rebuilds a request from statement lines, which do not show the sources. If it stored its digest, the application's
  own resend would get `id_conflict` for money that is paid. Splitting the digest and ignoring the sources on any shard that has ever recovered would have left AN11 there forever.

A record without a digest is matched as before. If it is the leg of a capture whose hold is lost, nothing bounds the missing legs, so they are paid as an ordinary transaction, within the spending limit.

## Binding every payer

| Option | Why not |
|---|---|
| Look the id up under the payers that have paid | The first source may pay everything, and the resend name only the second |
| Index a transaction under its group or shard | A plain transfer would need a second lookup, and house accounts have no group |
| List the sources in the details | Details have a fixed size, and a transaction has up to 64 sources |
| Store a rejection for each unused source | Consumers of events would see `rejected` for a paid id |
| A record `IdReserved` for each later payer without a payment | Chosen |

The indexes already listed a later payer's payment under that payer, for refunds. Deduplication now matches those too, so the payments of 0.4.0 are protected without a new index.
A transaction looks its id up under each payer that it names. A plain transfer still makes one lookup, and has one more predictable branch.

These lookups start at cluster version 9. They were not gated at first, since they change no format, but [their refusals were then not final](bugs/VP2-rejected-id-is-paid-during-upgrade.md).
A recovery loses reservations as it loses rejections, and `resend` cannot repeat them.
A second reading found [gaps in this binding](bugs/AN2-other-uses-of-a-later-payer.md), which are closed.

## A wrong guess

AN11 still failed with all of this. A new shard starts at version 7, and its first entry is the barrier, which also decided the waiting requests, at the old version. A barrier now takes no transfers.

## Cost

Not timed. Each payment of a transaction takes up to 13 more bytes in the entry, the receipt and both histories. Each new hold has details, and each unused later source an event.
