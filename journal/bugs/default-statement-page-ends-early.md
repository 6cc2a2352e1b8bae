# An archived statement page of the default length ended early

- **Found by:** the simulator's seeds 270, 322 and 848.
- **Showed as:** Pages with a limit of 1,000 had 378, 543 and 145 lines. Each cursor followed the last line, so the manual's rule to end only at an empty page still held.
- **Cause:** [KC20](KC20-archived-page-round-trips.md) let any page end after 100 lines. The checker requires a full page up to a limit of 1,000, which 0.4.0 also returned.
- **Fix:** Only a page with a limit above 1,000 ends early. The checker is unchanged, and the simulator asks for no such page.
- **Cost:** KC20's gain is left only to longer pages, such as those of exports and cancels. On a slow store, other readers need a lower or higher `limit`.
- **Test:** `an_archived_page_of_the_default_length_is_full`. Expected to fail: `known_issue_an_archived_page_of_the_default_length_times_out_at_a_store_latency_of_300_ms`.
