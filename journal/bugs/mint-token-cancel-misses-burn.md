# A `mint` token's cancel of `issuer` misses a burn (open)

- **Found by:** a model, in the API reference.
- **Shows as:** After `bursa burn --id ID`, `bursa cancel issuer ID` with a `mint` token exits with 0 and says `cancelled`. The burn stays. With an `admin` token, which the burn itself needs, the cancel names the payer.
- **Cause:** The search for a payment to the issuer reads its statement and the pending payments. A `mint` token may read neither, and the client takes the refusal for an empty search.
- **Options:** None was implemented.

  | Option | Verdict |
  |---|---|
  | Report the search as incomplete | Every cancel of an unused mint id would be a 503 for programs written for 0.2.0 |
  | Let a `mint` token read the issuer's statement | Every issued token would see all burns with their accounts and amounts, against its documented scope |
  | Let the HTTP node search with its own authority | The 409 would name the payer to a token that may not read it, and Rust and the command line would be unchanged |
  | An operation that only says whether the issuer has received an id | It would fix the bug, but extends the protocol and moves the resumable search into the shard |

- **Test:** `known_issue_cancel_with_a_mint_token_misses_a_burn`.
