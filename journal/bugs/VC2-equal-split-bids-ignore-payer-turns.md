# VC2. Splits with equal bids did not take turns by payer

- **Found by:** a model tester of the core.
- **Showed as:** Beside a payer of its shard with 8 Q splits per block, a payer with 2 per block got `congested` for 32 to 56 of 64.
- **Cause:** Waiting splits were ordered by bid, and then by arrival.
- **Fix:** Equal bids that wait for one destination take turns by payer, with the function that orders transfers.
- **Cost:** One hash table update per waiting split and pass. Once 4,096 legs wait for a congested destination, a new split is still [refused](../../docs/backpressure.md#overload) whoever its payer is.
- **Risks:** Only the order of decisions changes, and each still checks the id, the funds and the window. One payer's equal bids for one destination keep their order.
- **Test:** `splits_with_equal_bids_take_turns_by_payer` in the ledger's `steady_floods.rs`. Without the fix it failed with `requests that were charged or refused`, for 135 to 150 of 150. On real nodes, 64 of 64 are saved.
  `known_issue_one_payer_fills_the_waiting_legs_of_a_congested_destination` shows the refusal at 4,096 legs.
