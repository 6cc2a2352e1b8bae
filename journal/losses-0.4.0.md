# The losses and wrong answers of 0.3.0

The README of 0.3.0 listed 38 ways to lose data or pay wrongly (L1 to L38, in its order) and 6 wrong answers (A1 to A6). Patches had not converged: each added a
timer or a special case, and five were undone. The causes were few, so 0.4.0 replaces the designs.

| Cause | Replacement |
|---|---|
| A disk was trusted until evidence arrived | [Continuity](continuity.md) and [verification](verification.md), with a [model check](verification-model.md) |
| Wall clocks ordered histories | [Fences, and the operator's choice](epochs-without-clocks.md) |
| Nodes judged maps differently | [One map](one-map.md) |
| Payroll and `resend` guessed | [Plain workbooks](plain-workbooks.md) and [exact rules after a rewind](payroll-rewinds.md) |
| Nodes vouched for each other's archive | [Eviction](archive-eviction.md) and [moves](archive-moves.md) |

## Tests

| Id | Test |
|---|---|
| L1 | **A limit:** `known_issue_the_loss_of_two_disks_loses_what_only_they_held`. Its last 0.2 s: `a_recovery_from_a_killed_leader_keeps_what_it_has_just_confirmed` |
| L2 | `a_resend_returns_the_funds_that_the_recovery_account_replaced` |
| L3 | `a_disk_image_waits_for_the_only_other_holder_of_a_commit`. Several images count as L1 |
| L4 | `an_overwrite_after_a_power_loss_waits_for_the_only_other_holder_of_a_commit` |
| L5 | `a_resumed_original_does_not_vote_even_after_a_restart`. Two resumed originals count as L1 |
| L6 | `a_duplicate_does_not_serve_before_every_other_voter_has_registered_it` |
| L7 | `no_restarts_hide_a_rollback_even_on_a_full_disk` |
| L8 | `a_lost_bounds_file_hides_no_lost_append_after_a_restart_or_a_power_loss` |
| L9 | **A limit until contact:** `known_issue_a_majority_serves_until_it_hears_of_a_recovery`. Its clocks: `a_majority_that_a_recovery_missed_stops_the_shard_and_either_history_can_be_kept` |
| L10 | `two_recoveries_that_know_nothing_of_each_other_stop_the_shard` |
| L11 | `a_recovery_that_completes_after_its_majority_has_returned_replaces_nothing` |
| L12 | `a_written_recovery_replaces_nothing_when_its_node_resumes_or_restarts` |
| L13, L14 | `a_pending_recovery_does_not_replace_another_that_has_served` |
| L15 | `a_recovered_clone_replaces_nothing_whatever_its_clock_says`, and the two after it |
| L16 | `the_map_of_a_drill_is_ignored_although_a_voter_of_its_shard_is_down` |
| L17 | `the_map_of_a_drill_is_ignored_whichever_node_the_clone_replaces` |
| L18 | `the_map_of_a_drill_hides_no_shard_that_has_moved_to_added_nodes` |
| L19 | `the_map_of_a_drill_is_ignored_if_the_clone_and_all_other_nodes_restart_at_once`, `the_recovery_key_creates_an_admin_token_without_a_valid_one` |
| L20 | `a_majority_merges_the_revocation_of_a_recovery_whose_node_is_lost` |
| L21 | `an_idle_majority_does_not_replace_a_recovery_whose_clock_was_set_back_across_a_restart` |
| L22 | `a_recovery_from_a_follower_that_missed_an_election_pays_no_uncommitted_transfer` |
| L23 | `a_shard_whose_replicas_have_yet_to_repair_their_logs_needs_no_recovery` |
| L24 | `a_stopped_node_that_retains_a_history_is_removed_only_with_accept_data_loss` |
| L25 | `a_row_whose_cancel_was_lost_waits_for_the_release` |
| L26 | `resend_does_not_pay_a_row_of_another_history_whose_amount_was_corrected` |
| L27 | **A limit without a total:** `damage_that_gives_an_ordinary_file_is_refused_by_the_total_of_the_original` |
| L28 | `a_number_that_may_be_too_wide_for_its_column_needs_a_total` |
| L29 | `a_name_that_a_rule_and_its_number_format_hide_needs_a_total` |
| L30 | `the_payee_of_a_title_is_checked_whatever_its_amount_cell_holds` |
| L31 | `a_color_scale_that_hides_the_text_of_a_rule_needs_a_total` |
| L32 | `a_completion_does_not_apply_to_a_second_file_that_has_paid_nothing` |
| L33 | `a_rerun_during_a_retry_leaves_a_batch_with_other_paid_rows_complete` |
| L34 | `each_opening_of_a_retry_is_compared_with_every_other_batch` |
| L35 | `a_recovery_keeps_a_move_that_a_node_or_the_former_store_knows` |
| L36 | `a_write_that_is_in_flight_during_a_later_move_changes_no_record` |
| L37 | `an_export_follows_each_move_and_fails_if_it_cannot` |
| L38 | `nodes_that_share_a_wrong_copy_replace_no_voter_until_they_mount_the_store` |
| A1 | `cancel_is_committed_but_incomplete_while_a_dead_shard_has_the_receipt` |
| A2 | `cancel_finds_an_old_credit_whose_id_is_over_a_day_ahead` |
| A3 | `a_statement_is_final_only_once_its_shard_has_reached_the_end_of_the_period` |
| A4 | `a_recovery_of_the_map_shard_keeps_a_removal_and_a_revocation_that_a_witness_knows` |
| A5 | `the_revocation_of_an_admin_or_metrics_token_is_pending_until_every_node_refuses_it` |
| A6 | A refusal that names the flag: `cancel_of_a_payroll_id_that_two_payers_share_names_as_payer_and_cancels_the_row` |

## What was removed

The design estimated 2,700 lines deleted and 1,800 added. The deletions were larger, but **the product grew**: verification needed rules for membership changes and
damaged logs that the design lacked, and the archive's moves and the runtime record are new code. These counts of `src/` include unit tests and the other bug fixes.

| Crate | Deleted | Added |
|---|---|---|
| `replica` | 3,737 | 4,185 |
| `payroll` | 1,095 | 739 |
| `storage` | 407 | 996 |
| `server` | 153 | 971 |
| `protocol`, `ledger`, `backup`, `client`, `api`, `cli` | 1,635 | 3,455 |

These timing constants are gone. Each decided whom to believe, or whether a search was complete.

| Mechanism | Constants |
|---|---|
| Witnesses of a disk | `PHASE_TIMEOUT` 1 s, `CONFIRMATION_DELAY` 0.3 s, `CONTACT_TIMEOUT` 1 s, `QUERY_TIMEOUT` 5 s |
| Clones and recoveries | `LEADERLESS_TIMEOUT` 10 s, `REPORT_ANSWER_TIMEOUT` 3 s, `MAP_REFUSAL_TIMEOUT` 10 s, `PLAN_VALIDITY_DURATION` 1 s, and epochs of 32 ms |
| The identity check | `IDENTITY_CHECK_TIMEOUT` 1 s, after which it passed |
| The archive's sharing check | `CONFIRMATION_TIMEOUT` 10 s |
| Cancel | `OUTAGE_TIMEOUT_MIN` 1 s, `BACKLOG_POLL_INTERVAL` 20 ms |
| Payroll | The day before a cut, and the 7 days after a reopening |

`COMPARISON_TIMEOUT`, 3 s, remains as `FIRST_STATE_DELAY`. The new ones are `FLOOR_REVIEW_DELAY` and `CHECK_WAIT_TIMEOUT`, each 3 s. With at most one faulty disk per shard, they only postpone work.

## Cost

**Availability.** A reboot beside a voter that is down stops their shards until the operator starts that node or declares it lost. Other faults need no operator. A checker
that did not write the code recorded these pauses on 3 to 5 real nodes under load, with a development build on a busy machine. A pause is the longest time in which a shard answered no read.

| Fault | Samples | Median | Longest |
|---|---|---|---|
| One node reboots; is lost | 7; 7 | 0.37; 0.22 s | 0.69; 0.53 s |
| All processes restart | 7 | 1.05 s | 1.87 s |
| All nodes reboot | 21 | 1.03 s | 3.23 s |
| The same with one disk empty; rolled back | 7; 19 | 1.87; 2.02 s | 3.52; 4.46 s |
| The upgrade from 0.3.0, with its stop | 4 | 3.6 s | 8.18 s |

**Latency.** The leader's sync now precedes its followers'. The first measurement is of a build that also had [one sync per append](continuity.md#one-sync-per-append), which was taken out again: `5cada46` against 0.3.0 (`546154a`) on a quiet
machine with 32 cores, three alternated runs each, in their order. Each used its own load generator. No run had a violation.

| | 0.3.0 | `5cada46` |
|---|---|---|
| Unloaded credit across shards on 3 nodes, p50 | 6.1, 6.6, 7.6 ms | 6.1, 6.0, 6.0 ms |
| `normal.toml`, p50 | 12.9, 12.2, 11.8 ms | 10.9, 10.8, 11.1 ms |
| `normal.toml`, p99 | 36.4, 36.9, 34.3 ms | 28.9, 29.3, 29.8 ms |
| `normal.toml`, per CPU-second | 24,317, 30,865, 31,935 | 36,393, 36,295, 35,451 |
| `payday.toml --scale 16`, worst stream on time | 84.2%, 90.7%, 86.3% | 84.8%, 93.8%, 98.97% |
| The same, per CPU-second | 461,844, 457,158, 450,014 | 475,279, 469,359, 468,502 |
| The same, elections | 113, 71, 80 | 97, 106, 149 |

Neither commit sustained payday at that scale on that machine.

**Weaker than 0.3.0:** in a cluster of one shard, a node without a replica no longer notices that all three disks were rolled back. Only the server's check of addresses now keeps
a running drill's packets from the replicas.

Also, `resend` no longer withholds a row whose payee another batch has paid, since that search was a guess.
