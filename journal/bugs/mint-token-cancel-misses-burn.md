# A `mint` token's cancel of `issuer` missed a burn

- **Found by:** a model, in the API reference.
- **Showed as:** After `bursa burn --id ID`, `bursa cancel issuer ID` with a `mint` token exited with 0 and said `cancelled`. The burn stayed.
- **Cause:** The search for a payment to the issuer reads its statement and the pending payments. A `mint` token may read neither, and the client took the refusal for an empty search.
- **Fix:** On that refusal the client asks the issuer's leader to run the same search with the node's authority (`Query::FindBurn`). The answer is one bit.
  A burn is a 409, exit code 1 or `IssuerIsPayee`, none of which names its payer or amount.
- **Options:**

  | Option | Why not |
  |---|---|
  | Report the search as incomplete | Every cancel of an unused mint id would be a 503 for programs written for 0.2.0 |
  | Let a `mint` token read the issuer's statement | It would see all burns with their accounts and amounts |
  | Let only the HTTP node search with its own authority | Rust and the command line would be unchanged |
  | Let the shard's answer to the cancel say it | A shard indexes ids by payer, so it would need a second search, or a new stored index |

- **Cost:** A `mint` token's cancel now takes as long as an `admin` token's, and can be a 503 for the same reasons. The token learns whether an id that it already knows is a burn's.
  `Query` and `Response` each gain a last variant, so every earlier message keeps its encoding, and clients of `bursa/4` work unchanged. A node without the variant closes the connection, and the cancel is incomplete.
- **Risks:** The search only reads, so it cannot lose or repeat a payment. The likeliest harm is a wider token, or an unused mint id that can no longer be cancelled; the tests cover both.
- **Test:** `cancel_with_a_mint_token_reports_a_burn_without_its_payer_or_amount`, and the row of `FindBurn` in `crates/cli/tests/scopes.rs`.
  Without the node's search, the first fails because the cancel exits with 0 and `"reason":"cancelled"`, and without the scope check the row fails with all 8 tokens allowed instead of 2.
