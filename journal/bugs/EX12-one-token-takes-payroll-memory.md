# EX12: one token took a shard's payroll memory

- **Found by:** a model.
- **Showed as:** After one token had filled the drafts of 12 funded payers, another token's upload of 20,000 rows got 400.
- **Cause:** The limits counted by payer, and each further payer took half of the rest.
- **Fix:** From cluster version 9 on, a payer's memory counts for the token that last added to it. A token's drafts end at three quarters of the room that the others leave, and its commits at seven eighths. See [the limits of replicated state](../replicated-state-limits.md#tokens).
- **Cost:** One token gets 768 MiB of drafts instead of nearly 1 GiB.
- **Test:** `one_token_leaves_room_for_its_commits_and_for_other_tokens` and `the_memory_of_a_payer_counts_for_the_token_that_last_added_to_it`.
