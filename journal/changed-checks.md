# Checks that changed since 0.2.0

A model that wrote none of these changes read the changes to existing tests, checkers and harnesses since `af38788`, and judged whether
each is as strict as before. Renames, new fields and new tests are not listed. A check has the name that it had before its change, which may no longer exist. A second model read its own four changes, under "Tightened".

## Weakened in 0.2.0, and restored

| Check | Now |
|---|---|
| The archive outage used ids dated 9 s ahead | The ids have the current time |
| No fault exercised the peers' watermarks | `RollBackImage` does, and fails if the node notices the image by itself |
| Damage to a file excused its name on every node | Only on the damaged node, or while a node marks its download as incomplete. Archived objects have no excuse. |
| CI skipped `ArchivedRewinds`, five copy tools, two model checks and the 200 erases | `.ci/run` selects them all |

## Tightened

| Check | Weakness | Now |
|---|---|---|
| A recovery keeps the whole log | After [N6](bugs/N6-recovery-executes-cancelled-transfer.md) it held only for a lossless plan or a committed log, although a follower keeps its log too | It also holds for a follower of the last leader |
| The exemption of a clone | It covered any replica in the clone's epoch, even a live one that adopted it | Only the clone's node. The fixed seeds must reach that fault. |
| A simulated rollback without outside witnesses | They stayed off for every later start of the run | Off only for the start from the image |
| A cancel's 409 in the promise check | It counted as `cancelled`, whether or not the account was a payee | The account needs a credit with that id, or after a rewind an attempt that can have made one |
| A cancel's 409 for a hold | Since `60e4906`, any hold for the account justified it | Not a hold that a void or a read had shown as voided or expired before the cancel started |

The second reading of `2f94a85` found that each check still rejects all that it rejected before:

| Check | Reason |
|---|---|
| A recovery keeps the whole log | The old condition is one alternative of the new one, and the whole log has at least the applied events. The exception for candidates has since gone too. |
| The exemption of a clone | Its key gained the node, so it matches a subset. `observed_leaders` feeds only the check above. |
| The rollback | No assertion or random draw changed, and the start from the image is the same. Later starts now have the default witnesses, so later faults of such a run no longer test the other shards alone. |
| A cancel's 409 | The old `Cancel` is still recorded and checked, and `RefuseCancel` only adds a violation. It does not require that the credit preceded the refusal. |

A sweep of the seeds 0 to 7,999, at `4f9e857` with these changes, failed twice. [The first bug](bugs/losing-candidate-omits-entries.md) is fixed, and so is [the second](bugs/clone-of-moved-replica.md), unless the node restarts before the drill.

| Seed | Bug | Test |
|---|---|---|
| 1555 | A recovery took a replica that voted for itself for the leader. A follower that lost the election therefore omitted its last entries, which may be confirmed. | `a_recovery_from_a_follower_that_lost_the_election_keeps_its_last_entry` |
| 2890, also without these changes | A replica was moved off its node between the copy and the drill. Nothing then proved that the recovery ran on a clone, and the live shard stopped. | `a_clone_of_a_replica_that_was_moved_before_the_drill_is_refused` |

## Second reading of `d823eba`, `0e9dc16` and `3e6b023`

A model that wrote none of them read these commits, and the other changes to existing test files and checkers since `2f94a85`. It ran each
mutation below. Two checks had become weaker than they needed to be, and are tightened.

| Check | Mutation | At `3e6b023` | Now |
|---|---|---|---|
| A recovery that is earlier by the clocks | Epochs decrease with time, and every clock is correct | **Accepted**, but rejected without the exemption | Rejected |
| | The plan's time is 60 s behind its node's correct clock | **Accepted**, but rejected without the exemption | Rejected. This is `the_checker_rejects_a_later_recovery_that_loses_although_every_clock_is_correct`. |
| | The loser is discarded instead of retained | As now | Rejected by the directed test. The last-copy check samples once a second, and rejects it only if a sample has seen the entry. |
| `an_unfreeze_reports_a_state_…` | An unfreeze that has lost its freeze version reports the status from after the entry | **Accepted**, since no case got such an answer any more | Rejected |
| | Every unfreeze reports that status, or one behind a freeze is no conflict | Rejected | Rejected |
| A cancel's 409 for a hold | In the checker: any hold or any event justifies it, the first refusal counts, or a concurrent void does | Each fails the checker's test. One that takes any released hold for this one does not, but it can only add violations. | Unchanged |

- **The exemption** inferred a wrong clock from two epochs that the product had chosen. It now asks the simulated machines. It remains wider than
  the known issue in one way: any machine's wrong clock enables it, since a recovery inherits a wrong epoch from every term that it sees. It also trusts the plan's highest term.
- **A cancel's 409** accepts a subset of what it accepted after `60e4906`, which added open holds because the promise names them. It still does not require that the credit or
  the hold preceded the refusal.
- **The wait for a leader's ledger** replaces a panic, precedes the same checks, and reports a liveness violation at its timeout. This was read, not mutated.

## Second reading of `ae058e2`

A model that did not write it read its changed tests, and found these gaps.

| Gap | Now |
|---|---|
| The simulator stripped `is_non_payroll` from every event, so a wrong or missing mark passed | It checks the mark of each event that settles an id. It sends no payroll rows, so it never checks that a row has none. |
| Nothing tested the expiry of `guarded_since_unix_ms` | `a_rewind_guards_new_batches_for_the_claim_retention_time_despite_a_clock_jump` for the shard, and `a_new_batch_is_checked_for_replaced_rows_until_the_rewind_expires` for the client |
| Nothing replayed `AddRestoredDebits`, or a recovery entry of format 3 | `only_an_entry_of_format_4_restores_a_payroll_debit_with_its_id`. Its entries come from the current encoder with the earlier version byte; no fixture has them. |
| The fixtures of 0.1.0 have no batches within 200 ms of each other | `an_unrecorded_batch_is_guarded_if_the_next_one_follows_without_a_pause`, against a mock shard. The fixtures still lack the case. |

## Tied recoveries and late witnesses

Both checks rejected [correct runs](rare-seeds.md#a-tie-and-a-late-witness). Each test has a run that the old check rejects, and one that the new check must reject.

| Check | Before | Now | Test |
|---|---|---|---|
| Last copy | A snapshot holds the earlier epochs' entries below the lowest index that any disk has shown in its epoch | For the replica that ran the recovery, and for that epoch's retained histories on its disk, the bound is the index of that recovery's snapshot. Without a tie it is at most the old bound. Other replicas keep the old one. | `the_longer_of_two_recoveries_in_one_epoch_holds_…` |
| Recovery report | Every node that runs when a recovered shard opens is a witness | A node that was down at the recovery's first entry, and so missed its announcement, is one once it has heard of the epoch, or if any node still knows of the epoch 1 s after the opening. The check is weaker only for such a node, if all knowledge of the epoch ends within that second. | `a_node_that_starts_after_a_recovery_is_its_witness_…` |

## Bit flips in a damaged segment

No check changed, but a fault did. Only one node at a time may lose state, until its damaged files are repaired. `flip_bit` did not record a segment that `damage_all_replicas` had
already damaged, so in [seed 9792698](rare-seeds.md#three-liveness-failures) the next flip hit another node 5 ms later, and destroyed a page's last copy. It now records every segment.
That node stays the target until it has repaired the file, as after a flip in an intact segment.

## Weaker, for a reason

| Check | Change | Reason |
|---|---|---|
| The whole log of a surviving leader | Only its applied events are required | The old rule required the bug N6 |
| `a_recovery_needs_a_key_…` | Waits for the stored map and for four more entries before the kill | The second wait is the cost of N6. The assertions are the same. |
| Clones in random runs | Skipped if the clock is outside 2025 to 2059 | It avoids an open bug, which has a `known_issue_` test |
| `receipts_are_credited_after_their_source_loses_…` | Waits until the survivor has applied the debits | It avoids [K7](bugs/K7-lone-source-replica-missed-the-commit.md), which has one too |
| A credit has its debit's sequence | Not required of a debit that a rewind may have lost | The manual allows it. Sequences must still be consecutive. |
| Old files on a majority | Skipped if the shard would have no state left | Only a backup covers that |
| Two model checks with two leader changes and reordering | Start after the first probes | [The search exceeded 17 GB](model-check.md#probes-at-genesis) |
| Seven planted bugs | Searched in directed runs | They show that the checker detects each bug, but no longer that an undirected run reaches it |
| Concurrent recoveries in the checker | The one commanded later may replace the other | Documented. It is allowed once, on the commanded node. |
| A recovery that is later in fact, but earlier by the clocks | An earlier recovery may replace it | [Documented](bugs/K5-recoveries-ordered-by-clock.md). Only if a machine's clock is wrong, and only an epoch that had taken effect before the command and exceeds both the command's clock and every term that it saw. That epoch's history must then survive, as its first running replica has it, and the last-copy check still requires the loser's. |
| Maps of one version are equal, in the simulator | After a recovery of shard 0, one may lack the other's archive, if a map of a lower version had that archive | Nodes [merge it](bugs/recovery-reverts-map-changes.md) from a superseded map. All archives of one version, and all other fields, must be equal. A model tester gave the first version a second reading: it accepted two different archives, the removal of an assigned node, and an archive or removal that no earlier map had. A unit test now requires a violation for two archives, an unknown archive and a removal. No second model has read the tightened check. |
| Maps of one version are equal, in the simulator | One may be the other plus exactly the revocations of an observed map of an earlier recovery epoch | The product has always merged those, and no run had reached it. The check computes the merge itself. A unit test requires a violation for an extra revocation, and for a source of the same or a later epoch. The looser form of `cc365a7` is [undone](bugs/UM2-majority-ignores-recovered-revocation.md). A second model found it slightly looser, and justified. It noted that a refused drill's map of an earlier epoch passes as a source too. On its advice, `678febf` also requires that a running node's map revision never decreases. |
| A frozen payer is never debited | A closing account may be swept | The closure rules require an admin's request |
| Schemathesis | Three more patterns of 400 are accepted | The schema cannot express these rules of new fields |

## As strict

| Check | Change |
|---|---|
| `a_losing_history_is_retained_…` | Forces a lossless plan, which builds the same two histories. The assertions are the same. |
| `catch_up_slows_to_its_floor_…` | Each measurement starts after a read. The limits and durations are the same. |
| The end of a recovery's verification | Waits in steps of 1 ms until no job has a leader's ledger, where it used to panic. Other runs take no extra step. |
| Four tests that need the preferred leader after a load | [Force an election first](bugs/tests-assume-a-fixed-preferred-leader.md). The assertions are the same. |
| `a_reference_is_shown_as_text_…` | [Reads the feed until it is caught up](bugs/test-reads-one-feed-page.md). The assertion is the same. |
| The tests of the id index | [Their random ids are seeded](bugs/test-ids-collide-with-archived-ones.md). The assertions are the same. |
| `start_node` | Waits until the node listens or exits. The kills during a first start, and the benchmark's faults, do not use it. |
| `add_node` | Uses reserved ports. `concurrent_commands_add_distinct_nodes_…` covers the default ones. |
| `a_client_ignores_the_map_of_a_removed_node_…` | Waits for `healthy`, which alone could hide a stale map, but also checks the map's version 12 times |
| `a_rolled_back_shard_…`, and the tests of ids reused across a rewind | Remove the new witnesses or raise the round trip limit, and one uses the default block interval, so that the rollback still goes unnoticed |
| `a_peer_that_was_replaced_while_absent_…` | Also stops the fourth node, which is a witness |
| The random rollback of one disk | Three runs in four let an election pass before the absent peer restarts |
| Restored majorities, in all three harnesses | Need an operator's command, and must not serve before it |
| A damaged last record or snapshot does not elect | Such damage is now repaired. Forty positions must lose no commit, and erased appends still must not elect. |
| WAL damage is reported | By range, or as an unknown end, and again at the second start |
| `a_removed_replica_votes_until_…` | No longer answers a probe before the deletion. The simulator checks that no last copy is deleted. |
| A second backup is refused | Abandoned backups must neither block nor displace one that is polled |
| `the_first_response_returns_the_transfer_budget` | Removed with that budget. Admission control has its own tests. |
| `the_runbook_works_as_written`, `a_file_has_one_currency`, the dashboard's search | Moved and extended |
| `a_node_of_another_cluster_is_refused` | A command dials with the foreign key, since the node no longer starts |
| The expiry of payroll state | Runs the time, plus up to 11 minutes of sampling, since a clock jump must expire nothing |
| A freeze stops a sweep | An admin's resend no longer lifts it |
| Exit code 4 of `trace` and `hold show`, one connection per shard, rows of zero | Follow changed behavior, with exact values |
| The simulator's `is_healthy` | Accepts the new verdict for a cluster without redundancy, which used to be `healthy` |
| `insufficient_funds` and `overloaded` in the promise check | Stricter |
| `an_unfreeze_reports_a_state_that_its_account_has_had` | An unfreeze behind a freeze in one entry is now a [conflict](bugs/freeze-in-entry-of-unfreeze.md). The reported state is checked without that freeze, and behind another unfreeze. |
| `a_results_file_gives_the_same_rows_under_any_options` | Since `a53f488`, an edited file whose amounts have two readings must be refused. That is one combination of its options, and the others must still give the same rows. |
| The simulator's `is_answered` | A freeze version conflict is a final answer, like a map's |
| `an_added_node_deletes_nothing_while_its_store_is_a_private_copy` | Gets its archive from `init` instead of `set-archive`, and waits until the drain is accepted. Its assertions are the same, and also run with two added nodes. |
| The three tests of batches of 0.1.0 | They imitated it with plain transfers, which now carry a [mark](bugs/N83-version-8-id-counts-as-payroll.md). They run on data that 0.1.0 wrote, with the same assertions. |
| `two_claims_in_one_entry_release_one_restored_debit`, `a_restored_debit_counts_for_every_batch_until_its_own_claims_it` | Claim by id. Their assertions on a claim by payee, which earlier formats still need, are in `each_later_batch_releases_one_debit_that_has_no_id`. |
| The pinned checksum and version of `wal-bounds` | Follow format 6 |
| `an_earlier_rewind_counts_for_the_claim_retention_time` | Required the [bug](bugs/resend-pays-a-row-after-an-old-rewind.md). The rewind must now stay listed. |
| The simulator's check of an event's details | Compares the client's fields, and separately requires the shard's mark on exactly the debits that resemble payroll rows |
| `an_external_id_on_a_dead_shard_delays_only_its_own_row` | Required the mechanism that [paid twice](bugs/TP3-dead-shard-splits-guards.md). Its case is now `known_issue_a_dead_shard_stops_a_run_with_external_ids`. A second reader found that the one for numeric ids had to stay; see below. |
| `known_issue_resend_pays_two_listed_ids_of_one_lost_row` | [Fixed](bugs/CL9-resend-pays-twice-after-hidden-rewind.md), and now a regression test with exact balances |
| `resend_pays_ordinary_transfers_and_mints_with_version_8_ids`, `resent_rows_are_guarded_until_their_own_batch_claims_them` | Since CL9, `resend` withholds two lost rows to one payee. The first gives one transfer another payee. The second requires that refusal, and sends its second batch through the client. Both still check exact balances. |
| `a_run_that_exceeds_the_memory_limit_after_its_first_chunk_exits_as_bad_input` | Since CL4 the run stops before its first chunk, so the name omits that. It also asserts that a chunk is no write. A second reader found that slightly weaker: it no longer shows exit code 2 end to end after a stored chunk, which now takes a concurrent run. |
| `a_recovery_waits_for_a_node_that_fails_immediately_until_its_port_refuses_connections` | Required that a refused connection ends the wait, which was [the bug](bugs/recovery-skips-cut-off-node.md). Two tests replace its three cases. Other tests and the promise check pass their stopped nodes as `--lost-nodes`, which keeps their timing. |
| `a_merged_change_survives_the_late_refusal_of_a_drills_map` | A voter that is down [no longer delays a refusal](bugs/clone-map-adopted.md), so an unrecognized clone and a later one cause it. It also runs with a witness that returns after the adoption. |
| `a_replica_outside_the_placement_is_retained_and_removed_after_its_recovery_is_interrupted` | Restarts its node with `--recover`, since a plain start now [completes the recovery](bugs/recovery-not-durable.md). Its assertions are the same. |
| `cancel_succeeds_for_a_payer_whose_statement_outlasts_the_timeout`, `cancel_by_a_payer_reads_short_pages_concurrently` | They required `cancelled` from an incomplete search, which was [the wrong answer](bugs/cancel-skips-statement-lines.md) for a payee. The first now takes exactly two calls, and the second is replaced by a test of `cancel_as_payer` and a known issue. Other cancel tests expect `PayeeCheckIncomplete` for a timeout, and may retry to find a credit in short pages. A second model has read both replacements, and found the gaps of the next row. |
| The `known_issue_cancel_*` tests of `slow_shards.rs`, `assert_check_is_incomplete` | The first passed on any unexpected result, even a false `NotPayer`, and the second ignored the cause. Each now requires its own result or cause. New tests cover the checkpoints, and the field `as_payer` of a real node's 503. |
| The mock S3 server | Shortens a range that extends beyond its object, as S3 does, instead of panicking. Nodes now read the [whole marker](bugs/recovery-reverts-map-changes.md). No assertion changed. |
| The bulk loads of the backup and statement tests | They resend transfers that get `destination_unavailable`, [as a client must](bugs/test-bulk-load-meets-silent-destination.md). Every transfer must still be credited. |
| `a_rollback_is_detected_after_running_clones_have_reached_the_cluster` | Removed with an [undone fix](bugs/clone-marks-original-as-replaced.md), and restored unchanged with the second one. |
| `known_issue_the_resumed_original_of_a_moved_node_votes_until_it_restarts` | Became `the_resumed_original_of_a_moved_node_does_not_vote`, which is stricter: it moves each voter in turn, keeps the outside witness down, and needs the original's vote at the end. |
| `a_vote_counts_unless_a_copy_has_taken_over_the_voter` | It expected a vote to count after a higher boot epoch in a witness's first report, which [lost a payment](bugs/UW5-rebuilt-witness-takes-image-for-clone.md). That vote must now be ignored, and the drill cases include the running original's report. |

## Second readings of the later changes

A model that did not write `131e5a6` read it. Two things that still hold had lost their tests:

| Lost check | Now |
|---|---|
| A numeric id on an available shard stops a run, since the check for look-alike ids needs every shard. The new known issue has an id on the dead shard, so it never reaches that check. | `known_issue_a_dead_shard_stops_a_run_with_numeric_external_ids` is restored |
| After the shard's return, a rerun with external ids pays each row once. If the shard dies again, the paid rows are no conflict, and the run exits with 4. | `a_run_that_a_dead_shard_has_stopped_pays_each_row_once_after_its_return` |

The other assertions of the removed test required the removed mechanism.

Another model read these rows:

| Change | Verdict |
|---|---|
| `990122d`, the wait for a node that refuses connections | Nearly as strict. Exit code 4 is tested only with every node in `--lost-nodes`, and the promise check no longer waits for stopped nodes. |
| `e87e586`, the interrupted recovery | As strict |
| `09a17dd`, the late refusal of a drill's map | Nearly as strict. Nothing asserts that the merge preceded the drill. It also made `a_recovery_survives_a_power_loss_at_the_moment_of_its_answer` stricter. |
| The mock S3 server | Slightly weaker, but it matches S3 |
| The bulk loads | Weaker, since a spurious `destination_unavailable` passes there |

These checks were then made stricter:

| Change | Now |
|---|---|
| `990122d` | `a_recovery_exits_as_unavailable_after_its_wait_if_every_node_stays_down` requires exit code 4 with none or two of three stopped nodes in `--lost-nodes`. The promise check still lists its stopped nodes. |
| `09a17dd` | The merge had not preceded the drill: the witness needed over 10 s to reach a peer. The test now waits for the merge, and its later limits and conditions are the same. |
| The mock S3 server | Shortens only the range of a marker, and panics for any other object |
| The bulk loads | `destination_unavailable` fails unless [probes show the silence](bugs/test-bulk-load-meets-silent-destination.md). The simulator runs the same load and permits none. |

## Changes since `af9cd2a`

A model that wrote none of them read every removed or altered line of an existing test. It ran only the ledger's tests of splits.

| Commit | Check | Change | Verdict |
|---|---|---|---|
| `6b55ad8` | `cancel_succeeds_while_another_shard_is_dead_closed_or_stalled` | Its stalled case had been changed to expect a 503, which was weaker. [That fix was undone](bugs/CL6-cancel-search.md), and the case and the slow shard's expected failure are back. Two cases of leaderless shards are new. | Stricter |
| `25116bd` | The expected failure of a wide split | Restored unchanged when [that fix was undone](bugs/wide-split-starves.md). The tests of its reserve went with it. | As strict |
| `fab392e`, `f54cf00` | The two expected failures of [TP4](bugs/TP4-replaced-row-after-0.2.0-recovery.md) | They mocked a `guarded_since_unix_ms` that such a shard no longer reports. One test has both cuts with the new value, and a ledger test checks that value. | As strict. The ledger test has one cut, but the value does not depend on the cut. `a_new_batch_is_checked_for_replaced_rows_until_the_rewind_expires` covers the removed control of a recent reopening. |
| `73cdf46` | `resend_withholds_a_row_whose_payee_was_paid_long_before_the_rewind` | Removed with the [undone fix](bugs/resend-pays-a-row-after-an-old-rewind.md) that it came with. The two expected failures are back. | As strict as in the last release |
| `d21fffe` | The expected failure of two accounts that lost one external id | [Fixed](bugs/UL3-resend-pays-former-account.md), and now a regression test with an exact balance | Stricter |
| `17789e2` | `a_run_through_http_survives_a_killed_node` | The 30,000 transfers take about 110 requests instead of 165, so that they [fit the generator's pool](bugs/test-http-load-fills-the-pool.md). It also raised the drain timeout to 120 s, which was weaker and is undone. | As strict: the same assertions, transfers, outage and timeout, by the author of `35618e8` |
| `17789e2` | `an_overload_is_shed_and_checked_with_each_kind_of_client` | The HTTP client's timeout is 10 s instead of 1 s, its pause 14 s instead of 3 s, and its drain timeout 120 s. The run with 1 s is a test of its own, which only forbids violations. The binary runs have their original limits again. | **Weaker, and replaced in parts:** three tests [require what ends that overload](bugs/test-requires-a-resend-storm-to-end.md) at any speed. None requires it end to end with 1 s, which a starved generator alone fails. A second model agreed that the original depended on the machine's speed, but noted that it exposed a real defect, and found the replacement **less strict:** the run with 1 s passes with nothing credited, the run with 10 s has a tenth of the resend rate, and no test shows that the HTTP route uses `BatchGate` or that a disconnect releases its permit. |
| `edbdd6f` | `two_recoveries_that_share_an_epoch_stop_the_shard_although_one_is_outside_the_placement` | The stalled node is also cut off until its write is done, since it would now [abort its recovery](bugs/UO1-pending-recovery-rewinds-later.md) | As strict. The assertions still require two recoveries in one epoch and a stopped shard. The former schedule has no test: those of an abort use a returning majority, and not a second recovery. |
| `4b81876` | `restore_does_not_choose_between_a_cluster_and_a_copy_of_its_files` | Converts each of three manifests in turn, instead of one | Stricter |
| `c8af7b3` | The expected failure of a truncated export | `an_export_over_http_1_0_declares_its_length_while_the_account_is_paid` | Stricter |
| `a9d7ddf` | The expected failure of a drill's split map, and `a_merged_change_survives_the_late_refusal_of_a_drills_map` | The first is an ordinary test with the same body. The second has its limits of 25 s and 10 s again. | Stricter |
| `1662fec`, the revert of `a9d7ddf` | Its four tests of the [undone fix](bugs/drill-map-splits-cluster.md) | The expected failure is back, and the two tests of one map after a drill are removed. The test of a real recovery no longer requires the voters to adopt its map before its node returns, or a later token to reach every node. The limits of 25 s and 10 s stay. | As strict as `af9cd2a`. A second model read the diffs and ran nothing: only tests that were added after `af9cd2a` are removed or weakened, and `epochs.rs` and `clone_detector.rs` are identical to it. |
| `a2c3507`, `6b55ad8`, `cac372e`, `f62733c` | The expected failures of the retired store, the burn's cancel, the barely too wide number and the foreign cursor | Ordinary tests with more cases and exact results | Stricter |
| `400ca3a` | The two expected failures of a closed shard 0 in `recovered_map.rs`, and their control | They required a closed shard to answer an audit, which `set-archive` no longer needs. The two `a_closed_map_shard_*` tests run the steps without a cut, and `crates/cli/tests/backup/recovery.rs` runs the command. | As strict, by another reader; see below |
| `36dbaa3`, `6540b1b`, `ef6f3fb` | `a_vote_counts_unless_a_copy_has_taken_over_the_voter` | Its case "an image in a drill, after a stray query" required a vote to count after a query, the original's report and a higher boot epoch with no time between them. That sequence lost a payment on real nodes, so the vote must now be ignored. `a_vote_counts_after_a_drills_report_if_the_voters_last_query_has_ended` requires it to count once 5 s have passed. Three expected failures (UX1, UX3, UX4) became tests with the same steps and further assertions. That of UX3 is an expected failure again, since `032050e` undid its fix. | A model tester read it. That test is weaker by exactly this case, which is the outage [VW3](bugs/VW3-stray-query-stops-two-live-voters.md) and now an expected failure. The three former expected failures are stricter. |
| `032050e` | `a_resumed_original_of_two_voters_catches_up_while_the_other_still_leads`, `one_of_two_voters_that_lacks_a_commit_resumes_only_beside_an_intact_one` | The fix of UX3 lost a payment ([VW1](bugs/VW1-voter-serves-without-announced-commit.md)) and was undone. The first is again the expected failure that it was before `ef6f3fb`. The second was removed with `mark_suspect`, which it tested. | A second model found it as strict as before `ef6f3fb`. It no longer requires the catch-up of UX3, which is open. |
| The fix of [VP1](bugs/VP1-reopening-hides-later-batch-from-retry.md) | `an_interrupted_retry_is_resumed_without_its_override` | No assertion changed. It waits for the shard's clock to advance between its two files, since files of the same millisecond are compared. | A second model found it slightly narrower: it leaves out equal timestamps, which is the cost VZ2. |
| The fix of [VR2](bugs/VR2-leader-wait-too-short.md) | `two_recoveries_that_share_an_epoch_stop_the_shard_although_one_is_outside_the_placement` | It kept a node isolated for 1 s, so that its delayed recovery would complete before it heard a leader. That recovery now waits 2 s, so the node stays isolated until it has completed. | As strict, by a second model, which saw it fail without the fix of tied recoveries. |
| `35618e8` | Three runs of the benchmark's tests | Their drain timeout is 20 s again, instead of 120 s. | Stricter, by a second model |
| `7ed7850` | The promise check's required end of the events | If only that case is missing a minute after the faults, [the other clients stop](bugs/test-never-reads-the-end-of-the-events.md). | A second model found it **slightly weaker,** in that fallback alone: it no longer requires an empty page while writers run. The old check depended on the machine's speed. |
| `bc6654c` | The benchmark's check of P4 from event stamps | A source that seals late [is allowed as much longer](bugs/checker-counts-delay-before-the-commit.md). | A second model found the old check wrong, since it counted from before the save, and the new one **weaker:** it misses any late receipt that coincides with a late seal of its source. The simulator's check is unchanged. |

Another model, which wrote none of them, read these:

| Change | Verdict |
|---|---|
| `9dd01dd`, the mock S3 server | Stricter. Only a marker's range is shortened. |
| `9dd01dd`, exit code 4 | Stricter. A test was added, and none changed. |
| `9dd01dd`, the bulk loads | Stricter. The same results are resent, but now only after a measured silence. The simulator permits none. |
| `9dd01dd`, `a_merged_change_survives_the_late_refusal_of_a_drills_map` | Was looser in time: 120 s for each of two steps after the drill, instead of 25 s and 10 s. Repaired: both limits are back, and the new wait for the merge before the drill stays. |
| `400ca3a`, `recovered_map.rs` | As strict. Both expected failures became checks of the store while the shard is closed. The audit is still required wherever it was answered before, or the whole recovery. Opening through the new store is tested on real nodes, by `a_closed_map_shard_moves_the_archive_only_to_a_complete_store_and_then_opens`. |
| `ae1edab`, `witnesses.rs` | Stricter. The resumed original must give no answer, then the right balance, and then vote again, as each of three voters and for a disk image too. Two expected failures became tests with the same bodies. The test of a restart keeps its steps and times. |
| `ae1edab`, `protocol_tests.rs` | As strict. Packets carry a watermark, and no assertion changed. |
| `c61a0ad`, `a_vote_counts_unless_a_copy_has_taken_over_the_voter` | Stricter overall, as a second model read it. It dropped the case of an image and then its original, which is back, with two new cases in which a copy or an image follows a drill's clone. |
| `c61a0ad`, `the_vote_of_an_original_does_not_count_after_its_reports_have_stopped` | Removed with the rule that it tested: a witness admitted an original until its reports had stopped for 1 s. No release had that test. |

## 0.4.0

A second model, which wrote none of them, compared the changed tests, checkers and fault injectors of starts, storage and verification with those at `546154a`.

### Weaker, and repaired

| Check | Weakness | Now |
|---|---|---|
| `no_restarts_make_old_copies_pass_for_moved_ones` | Dropped, which hid a regression: `resume-shard` took three old copies for moved ones, although a witness shard had heard a later height | The survey compares the best log with that height. The test is back, on two shards, and another requires that current copies pass at any time after a report. |
| `a_node_outside_the_shard_exposes_a_rollback_of_its_disks` | Its successor allowed answers before the shard stopped | `a_rolled_back_shard_answers_no_read_before_its_witness_stops_it` |
| A witness that returns after the recovery; a drill's disk on a node without replicas | Dropped, or no longer followed by a commit and a restart | `witness_shards.rs` and `drills.rs`, which also cover two former known issues |
| A moved node forms a majority as soon as the cluster is healthy | A kill replaced the power loss, and keeps the unsynced record that the test is about | Both; the power loss with trusted disks |
| `a_disk_image_that_lost_commits_stops_the_shard_…` | It was the only real-node test of the status of a diverged shard | Back, with trusted disks |
| `leaderships_stay_while_every_disk_is_slow` | Its 600 ms case warmed up with delays of 1,100 ms | The original workload, which passes on 16 of 16 seeds |
| WAL damage on every node | The injector read each WAL without its runtime record. It took killed nodes for rolled back, and undid damage that the product must survive. | It reads the record too |

### Weaker by design

| Check | What it no longer requires |
|---|---|
| Silent loss in a WAL, and the seeds' WAL damage | Restored. With [one sync per append](continuity.md#one-sync-per-append), the seeds had been changed to count damage to the last append as a rollback, after seed 1799 elected two leaders in a term. The second sync is back, and that exclusion is gone. |
| The files of an abandoned or a longer log | That the node itself knows them to be stale. They are unproven, and its peers verify them. |
| A redeployed first state, or old copies, on every voter | That a node without a replica objects. Only another shard can, so the tests have two shards, the seeds allow an unnoticed loss, and one shard is a known issue. |
| `images_from_before_a_membership_change_…` | That no operator is needed, if one of the three images is a current voter. The transfers are still required. |
| Two images of three voters | That the shard stops. They wait for the third, and must then have its transfers. |
| The commit probe, `a_wiped_voter`, a source replica's commit after a power loss | That they hold with the default settings. They trust rebooted disks, since the verification otherwise comes first. |
| Any two nodes serve after a power loss; the seeds' progress with one node down | That the third stays silent. It answers empty or is declared lost, and the seeds first require every verification within the same timeout. |
| Three tests of a running drill's packets | That replicas ignore them. Ported, all three fail with no leader. The server now refuses such a process, which only its own tests and real nodes cover. |
| A recovered clone in the seeds | That nothing is lost. The shard must stop, and then keep every event from before the last second. |

### As strict or stricter

| Check | Reason |
|---|---|
| Storage's other tests of restores, crashes and formats | Each old case has a verdict of at least its strength, most now after both a kill and a power loss. The old append is still pinned and read. |
| Resumed originals, the originals of moved files, restarts after a rollback | The same steps or more, now under the checker. Expected failures of lost commits and outages became ordinary tests. The overwrite runs 200 seeds instead of 2,000, which searched for surviving markers. |
| The replica's tests of watermarks and comparisons; the server's test of displaced processes | Their mechanisms are gone. Each rule that replaces them has a test, and the server's use real connections. |
| Planted bugs | Three of the witnesses became four of the verification. None is a restart that forgets an unproven start; `no_restarts_hide_a_rollback_even_on_a_full_disk` covers that. |
| The checker's exemptions | That for wrong clocks is gone. An intact replica may be `Recovering` only while it is unverified and its log is intact. An audit's shortfall is compared per shard, within the versions around its cut. |
| The seeds' faults | Rollbacks no longer wait for a healthy cluster or for marks to spread, and restores use every copy mode at any time |
| The promise check's image | It requires the start's verdict instead of a peer's log line, with and without a reboot. The record's check is unchanged. |
| `a_recovery_survives_a_power_loss_at_the_moment_of_its_answer`; `a_lost_payer_that_no_peer_had_counted_is_recreated` | The first starts the empty nodes earlier, and requires the recovery's epoch instead of its leader. The second also checks the remaining debt. |
| `a_leader_steps_down_after_a_minute_…` | A pause of 5 ms puts both batches into one entry, as its comment assumed. The limits are the same. |
| `known_issue_near_peak_load_…` | It stopped failing at its one quota, and takes the worst of three. The limit is the same, so a fix must do more. |
| The benchmark's delay check and its HTTP overload | Stricter: a stall excuses a delay only during a fault and for 5 s, and the overload must end |

### Payroll, the archive, the API and files

Another model, which wrote none of them, read these.

| Check | Verdict |
|---|---|
| The mock shard's two tests of `resend`, and those of a listed rerun and of two ids | Weaker: they also covered a payee that was paid under another reference beyond the claims. Repaired for expired claims. After a second rewind, or under another batch name, that is a stated limit. |
| `restore_exports_from_a_retired_store_…` | Weaker: nothing checked the text report's "has moved to". Repaired. |
| `a_concurrent_run_and_resend_pay_a_payee_once` | Narrower alone, and as strict with two real-node tests |
| Lost rejections, withheld rows, retries, and the tests that now release payroll first | As strict. None passes only on the refusal after a rewind. After a release, a replaced row is paid unless it was cancelled. |
| Moves, retired stores, trust anchors and wrong copies | As strict. A wrongly mounted node may evict, but the real store must have the history. |
| Cancels, statements and holds | As strict. A hung archive gives 503 where 0.3.0 gave 409, and never `cancelled`. The retries allow 300 calls for 260,000 lines, instead of 200 for 180,000. |
| Titles, conditional formats, drawings and widths | As strict: each hidden case is refused without a total, and with a wrong one |

### Recoveries, the cluster map and tokens

A third model, which wrote none of them, read these.

| Check | Verdict |
|---|---|
| Recovered clones | Weaker: no test had several shards with cross-shard transfers and a later token, and none required the clone's replica to leave an unplaced node. Repaired. |
| A retention through a crash at any write | Weaker: both starts used `--recover`. Repaired by a test in which the replica gives up its epoch by itself. |
| Missed majorities, returning replicas, two recoveries | As strict on data. They expect a stop where the old ones expected service. |
| Aborted recoveries, now interrupted ones | As strict on data. A failed command now leaves no voter, and a stalled recovery stops a returned majority. |
| Drills' and recovered maps | As strict, and they require one map. The clone's own map gets 20 s instead of 12 s. A new node with a removed one's id has the opposite outcome, without loss. |
| The checker's maps | Stricter for verified maps. For unverified ones it requires only that the version does not fall. |
| Tokens and the operator's commands on real nodes | As strict or stricter |

That model reversed one test itself: a merge no longer takes the successor of the last admin token. The second model read the checker's part of that change, which removes an exemption.

### Rounds, node health, placement, the gateway and upgrades

A model that wrote none of them compared these with their versions at `ad76348`.

| Check | Verdict |
|---|---|
| Four known issues of `health.rs` and `slow_links.rs`, and `an_overload_by_resends_ends_if_16_batches_exceed_the_timeout` | Stricter: the same loads and assertions, which must now hold. `a_slow_inbound_link_delays_no_credit_after_3_seconds` says nothing about the first 3 s, and no test shows that delay any more. |
| `a_flood_on_slow_disks_moves_only_the_leadership_of_an_outlier` | As strict: it requires exact terms. With one slow disk, it expects one election where it expected none. |
| `a_surge_ends_if_clients_resend_without_waiting` | The same bound, but behind the gateway's admission. A client of the binary protocol that never backs off still keeps a shard overloaded, and `without_the_gate_such_a_surge_lasts` requires that, although its name has no `known_issue_`. |
| `near_peak_load_transfers_are_on_time_beside_a_long_catch_up` | Stricter in form, but no evidence of a fix: it passes because index builds slow the catch-up. The issue stays in docs/known-issues.md. |
| `any_two_hot_shards_…`, `an_outage_moves_no_cold_leader`, `the_followers_of_hot_shards_…` | Weaker by design ([placement.md](placement.md)): nothing bounds the busiest node at 115% of the mean, or requires that an outage's load is spread. The 85% bound applies only to congested nodes. They now require that no cold leader moves. |
| `a_slow_node_gives_up_leaderships_only_under_load` | Deleted with its mechanism. Its successor requires that the map does not change, and the simulator's `node_health.rs` that the leaderships move. |
| `a_leader_does_not_move_on_the_first_report_of_a_burst` | As strict: the burst is ten times larger, and the control still shows that it would cause a move |
| `a_slow_shard_still_takes_one_batch_and_a_quiet_one_a_burst` | As strict at the least capacity. That takes 8 slow answers instead of 1, and a new test requires that one stall sheds nothing. |
| The pacer's intervals, and `run_contested_election` | As strict: exact values of the new curve, and a change of the setup alone |
| The workload's drain | As strict: it waits for queued inputs too, with the same timeout and checks |
| `the_feed_is_fair_waits_for_events_and_refuses_bad_input` | As strict for the promise: the same events in each shard's order. Shards have no order among them. |
| Fixtures of formats 3, 4 and 5 | The wallet's assertions are unchanged, on format 6. Nothing tests formats 3 to 5, which no release stored. |
| `every_answer_matches_the_model` | Slightly weaker: an old view may keep cached tables. The cache must still be empty after the last view. |
| `a_malformed_frame_closes_only_its_connection`, `errors_name_the_field` | As strict: each removed input is now valid or answered, and has its own test |
| `reads_continue_while_another_program_takes_every_freed_byte` | Stricter: a former known issue, with the same body |
| `a_failover_at_any_step_credits_each_receipt_once`, `a_dead_destination_costs_bounded_memory_…` | As strict on credits, balances and the outbox's bound. They no longer require an empty outbox at the moment of `credited`, which now precedes the acknowledgement's commit. |
| The fixed seeds no longer have to reach `faults/redeployed first state` | Stricter: `a_redeployed_first_state_keeps_every_promise` requires it three times in 80 seeds |

Not compared: the load shedder's first three tests, which were added and replaced within this release, and the simulator's delay of a split append.

### A setup that did not always evict

`a_closed_map_shard_moves_the_archive_only_to_a_complete_store_and_then_opens` failed in 6 of 7 runs on a busy machine: `set-archive` accepted a store that had only a marker.
No history was at risk. In three failed runs, that store then had the segment with the original's SHA-256. The setup assumed that its load causes a snapshot after the segment's write.
But snapshots take priority over that write, which is also staggered. From an earlier snapshot, a restart has the segment's events in memory, and the copy encodes them again.
The setup now waits for the eviction, sends the rest of the load, and waits for a later snapshot on each node. It then passed 5 of 5 runs. The assertions are unchanged. Another reader found it as strict: it only adds a precondition that the tests had assumed.

### A hold that expires within a recovery

`87e5e9e8` lets the promise check accept a late expiry if a recovery ends after it, with no event between that only an open shard writes. A second reader found it slightly weaker: a
late expiry on an open shard now passes if only cross-shard transfers follow it until a recovery. The log has no event for a recovery's start, which an exact check would need.

### Three failures after overlapping entries and version 8

These changes have had no second reader.

| Check | Cause | Change |
|---|---|---|
| `promises_hold_while_nodes_fail` left two shards without a leader, in two of three runs | Its fault flips a bit in an entry and one in that append's directory, which costs the whole append. It kept only the chosen entries distinct. An append now holds several entries of a shard, so it destroyed both copies of five entries that the third replica had not received, and the shards rightly stopped. In the other run, all three appends held the same entry | The appends share no entry, as the fault always claimed. The same bits are flipped |
| `nodes_that_share_a_wrong_copy_replace_no_voter_until_they_mount_the_store` timed out in its setup, twice | Its second `drain-node` had to come before the first drain placed a replica. Afterwards the command rightly refuses, since that replica never votes | One change of the map starts both drains. No assertion changed |
| `fixed_seeds_keep_every_promise` had no violation, but reached no shortfall | 24 of 3,000 seeds reach one, so 600 seeds miss it after about one change in 120 | Seeds 0..1200, which include the former ones |

### Paced probes, the finalization, the overload test and five replicas

A model that wrote none of them read these.

| Check | Verdict |
|---|---|
| `5b5dce11`: the warm-up of `an_uncongested_transfer_takes_three_entries_and_two_messages` is 8 blocks instead of 2 | As strict, and justified. 1,024 shards now probe 16 peers per entry. The test still requires six ticks and exactly two messages, so a probe that is left fails it. It no longer bounds the first contact at 2 blocks, which the pacing gave up on purpose, and `sparse_links.rs` bounds it instead. |
| `d2c6557c`: `version-7-types.txt` names `SealedBlocks` in place of `VecDeque<BlockSummary>` | As strict together with `version_7.rs`. The type converts to and from `Vec<BlockSummary>`, which encodes like the deque. The list of types no longer pins that conversion, but the recorded snapshots, which are unchanged, compare its bytes. |
| `6731f75a`: the refusal of a finalization is `Unavailable` instead of `Invalid` | As strict, and justified: the same exact message, and the version must still stay at 7. The command refuses an old binary with exit code 1 before it asks, and the rolling test requires that. No test sends the finalization within a second of the restart. |
| `1518d706`: `test_overload.py` repeats one batch from 18 senders, with one entry per block | Slightly weaker. No assertion changed, but the gateways' shedding now satisfies each, and the metric's pattern matches theirs too. No test on real nodes still requires a leader's own shedding in the status and the metrics. Unit tests cover its count and the sum. |
| `6da232dc`: five replicas exclude two images from before the change to five | No check changed: `two_images_from_before_the_higher_count_lose_nothing` stands, and the seeds still draw such images. The promise is weaker, and the commit gives no reason or failing case. By the code it is justified for images that include memory: two of those are a verified majority of the former three voters. |

### Sparse ids, seizures, retained transactions, the state version and the overload fault

A model that wrote none of them read these. It judged them from the code, and ran only what a verdict names.

| Check | Verdict |
|---|---|
| `6214a2f5`: the promise check's overload stalls all replicas instead of the leader | As strict, and justified. No assertion or required case changed, and a replaced leader no longer overloads its shard. The scenario has lost a combination that it never intended: a stalled leader that is replaced under the large burst. It still kills leaders under the smaller one. |
| `403320da`: the simulator's checker exempts seizures from freezes and limits, and one asset has monthly limits | Stricter. The exemption trusts an event's `is_seizure`, but `check_event_origin` requires that a client sent that flag. A seizure that a freeze or a limit rejects is now a violation. Daily limits keep one of their two assets, and no counter requires a rejection by a daily limit alone. |
| `aae6d2b2`: a retained posting is matched under its first payer, and payments and captures count as attempts | Stricter for postings of other payers, whose keys had no writes, so `missing` always passed. A payment that was sent with different legs may now be `missing` although one attempt was paid, as a transfer already could. `dedup` leaves one element exactly if the former set had one. |
| `c27755f5`: the storage test's refused state version is 8 instead of 7 | As strict: it is still the first unknown number, and the files must stay unchanged. On real nodes under load, the binary of `.ci/rolling-base` started on directories that the new one had opened, rebuilt, copied, recovered and added, and was refused after the finalization. |
| `9fb553f3`: `long_ids.rs` accepts files of a later asset whose ids end with 0 | Stricter for the first asset, where one such id now refuses the file. For later assets the check has moved: a rounded id names no account, which the protocol, ledger and command tests require. On real nodes with 1, 7, 10 and 30 shards, every payment to an unassigned id within 12 of an account was rejected, also after restores and a recovery. |
| `b8104d1a`: the retention test restarts the node 25 times with write errors | Stricter. Each start that opens must read its segments, and the final comparison is unchanged. The loop's first successful start now does the relinking that the last start did. No test covers the branch for a full disk. |
| `c0039041`: the simulator's test of assets adds 160 seeds with `LoseRecoveredHistory` | As strict or stricter. Seeds 0..240 run as before, every seed must keep every promise, and the required counters are unchanged. A counter may now be reached by the added seeds alone, which is the purpose for `paths/shortfalls`. |

`transfers_that_only_the_leader_sheds_appear_in_the_status_and_the_metrics` closes the gap that `1518d706` left. Its binary requests have a timeout of 0, which a leader always sheds,
and it requires the exact counts, with 0 for the gateway.

### The wait after a bootstrap

A model that did not write it read this, and did not run it.

| Check | Verdict |
|---|---|
| `da7daea5`: `nodes_that_start_without_their_volumes_after_a_bootstrap_serve_no_second_ledger` runs `status --wait 60s` before its first transfer | As strict, and justified. The command prints that step, the transfer only sets the test up, and the assertions about a second ledger are unchanged. The test now also requires a healthy cluster. It no longer sends a transfer while the nodes restart, which can fail despite `--timeout` and was never promised. |

### The deleted file of an unfinished statement-index build

A model that did not write it read this, and did not run it.

| Check | Verdict |
|---|---|
| `c9e868b7`: `run_all_jobs` in `statement_index.rs` accepts one `NotFound` error if a run's file was deleted and a build is unfinished | The test was wrong, and the new one is as strict in effect. On Linux the writes to the unlinked file succeed and the build finishes. The first read opens the run by name and marks it as damaged, queries read the segments or the archive, and the index is rebuilt. The in-memory disk fails the write instead, and the build is retried, as after any I/O error. Only the first failure is exempt, the backlog must still become empty, the pages must still match the scan, and the failing seed is saved. The exemption is slightly wider than needed: `has_lost_run` is set by any deleted run and never cleared. A missing input that was reported as `NotFound` would fail again, and so fail the test. The Linux sequence is covered only by its equivalent, the deletion of a finished run. |

### Required versions

| Check | Change |
|---|---|
| The HTTP helpers of the command line's tests, and the promise check's `Session::send_request` | After a 428 they repeat the write with `current_version`, and start again if that gets 409 for the same parameter. A route that has its own version is sent once. No assertion changed. |
| `check_progress` in the promise check's `drafts.rs` | Stricter: a cancelled draft may no longer read `draft` again, which a delayed opening used to cause. |

A second model read these changes, and ran nothing. The helpers are as strict: they repeat only after a 428, or after a 409 for the version that they added, and the tests of the 428
and of delayed copies bypass them. `check_progress` is stricter.

### One id is one request

A second model read these changes, and ran no mutations. Its verdicts follow the table.

| Check | Change |
|---|---|
| `the_id_stays_free_for_a_later_payer_who_can_be_refunded_its_part` | It required the behavior behind AN2. It now requires `id_conflict`, and has a new name. The refunds are unchanged. |
| `a_resend_that_completes_a_capture_cannot_exceed_its_hold` | It runs at cluster version 8, with the same assertions. A new test requires at version 9 that no amount can change. |
| `only_committed_savepoints_change_records_ids_and_balances` | It also expects a later payer's first record under that payer. |
| The simulator's checks of holds and transfers | Another lifetime, and a transfer with the id of a rejected hold, must now conflict. |
| The simulator's check of transactions | A third to a half of the load's resends, which were unchanged, now change a source, a leg or a lifetime. Their refusals are judged by `changed_resends.rs`. A later payer's cancel may be refused. |

1. Justified, since the old test required the bug. It was the only one with a transfer and a posting under one id, which 0.4.0's data can still have, and where [a refund failed](bugs/TC3-refund-misses-indexed-posting.md). That has a test again.
2. As strict. The bound by the hold matters only without a digest, and the new test is stricter with one.
3. As strict. The expectation is still exact, for the first payer and for each later one.
4. Stricter. Both read the lifetime from the product's own digest, so a missing digest passes there. The ledger's tests require it.
5. Weaker in three ways. Any invalid-request error excused a later payer's cancel; it must now name that payer's first payer. A conflict is accepted whenever some other request has the id, and must agree with the other
   answers only on a shard that has not recovered, for records with a digest. And the model accepts any `id_reserved` event. Only the ledger's tests cover these two.

A second model read the following changes, and ran nothing. Both are as strict: the error is compared whole, and the outcomes and amounts are the same.

| Check | Change |
|---|---|
| `a_cancel_by_a_later_payer_stops_…` | It requires the typed error instead of its text. A new test requires the text at cluster version 8. |
| `two_customers_of_one_shard_cannot_pay_together_…` and `a_restored_payment_recreates_the_lost_account_…` | They used a genesis account as a house account, which is [AN14](bugs/AN14-genesis-accounts-pay-with-any-group.md). They now create one, and require the same outcomes and amounts. |

### A payroll row of 0

`a_report_with_its_own_headers_is_paid_and_its_skipped_rows_are_listed` expected a row of 0 for an existing account to be skipped unconfirmed, which was PY16. That row now
names no account. The tests of the command line also set `BURSA_WITHOUT_TOTAL`, which keeps their earlier behavior.

A second model read these changes, and ran nothing. Justified, since the old row required the bug. `the_payee_of_a_zero_amount_is_checked` covers that row, and `payroll_files.rs` the default.

## Waiting for witnesses, and revocations across two recoveries

A second model read these changes, and ran nothing. Its verdicts follow the table.

| Check | Change | Reason |
|---|---|---|
| `only_the_shards_of_a_dead_node_wait_after_a_power_loss_and_resume_without_a_rewind` | The other shards must be `refusing`, and must pay once the dead node's shards are resumed. They had to pay before that. | [LS13](bugs/LS13-shard-serves-without-its-witness.md): they wait for their witnesses |
| Four tests in `simulator/tests/simulator/rewinds.rs` in which a rolled-back shard serves, and one in `cli/tests/cli/rewinds/mod.rs` | The setup declares the witness lost. The checks are the same. | The shard no longer serves otherwise |
| `assert_drill_map_ignored` | If the clone held shard 0, a recovered map may have the drill's revocation. Its token and archive stay forbidden. | [LS16](bugs/LS16-second-recovery-revives-token.md): the promise about revocations requires that |
| `an_unverified_map_keeps_its_revocation_only_if_a_recovery_can_have_lost_it` | Two rows now keep the revocation | The same |
| The format number of a new or rebuilt WAL | 7 instead of 6. The pinned checksum is the same, and is compared with the number set back. | [LS26](bugs/LS26-old-binary-writes-to-rebuilt-node.md) |

1. Weaker in availability, which is the cost of the fix. The state is required exactly, and all four shards must now pay after the resume.
2. As strict. The rolled-back shard must also be `refusing` first.
3. Weaker, and justified by that promise. It allows exactly one other list of tokens, and only in a recovered map.
4. Justified in the same way. Each row is still exact, and a cluster that was never recovered still ignores the revocation.
5. As strict. The deleted `a_raised_state_version_survives_…` tested the delayed raise, which is gone.

### Snapshots with parity

`a_damaged_snapshot_costs_only_its_own_shard` changed two bits, which parity now repairs (LS23). It overwrites the whole file instead.
`a_flipped_bit_in_the_only_snapshot_loses_nothing` takes its offset from the payload's length, since three quarters of the file now lie in the parity. The assertions of both are unchanged.

A second model read these changes, and ran nothing. Both are as strict: the first still has an unreadable snapshot, and the second a flipped bit in the payload.

## Clocks and closing accounts

| Check | Change | Reason |
|---|---|---|
| Two tests in `simulator/tests/simulator/retention.rs`, and one in `checker.rs`, in which timestamps stand still | The setup moves every clock, and waits 200 ms for the reports. The checks are the same. | [AN6](bugs/AN6-one-clock-moves-shard-time.md): one clock no longer moves a shard's time |
| The closure rules of the simulator and of the promise check | A closing account may be seized, and a limit may block its sweep | [AN7](bugs/AN7-closing-account-cannot-be-seized.md) |

A second model read these changes, and ran nothing. The first is as strict. The second is weaker, as the new rules require, and a closed account still pays nothing. Only the simulator
excuses a limit, and it does so even for an admin's closure. No seed reaches that, since the load closes accounts of the first asset and limits those of the others.

## Prices

| Check | Change | Reason |
|---|---|---|
| `a_resend_that_sets_the_price` in the simulator's `injected_bugs.rs` | The resends come in every third block, behind higher bids that fill one auction. The assertions are the same. | [AN4](bugs/AN4-waiting-bid-sets-the-fee.md): only a bid's last auction takes a price from it, so the injected bug had no effect on the old script |
| The expected failure of seed 72073130 | Replaced by a scripted test of the ledger | [KA15](bugs/KA15-uncommitted-base-fee.md): the fix and the new load change that seed's run |
| The simulator's check of fees | Stricter: the bid that explains a price must fit its payer's balance and limit after the winners, and must not be saved or rejected later | [AN3](bugs/AN3-bids-beyond-a-limit-set-the-fee.md), AN4 |

A second model read these changes, and ran nothing.

1. The workload changed, with reason. The test is as strict: the checker must still find the injected bug, and nothing without it.
2. Justified. The script tries every tick, and requires that some result has a base fee. That the seed had this cause rests on reading.
3. Stricter, and the seeds with assets must now reach an auction that a bid prices.

## Node ids after a recovery of the map

`add_node_reuses_the_id_of_a_reverted_addition_and_keeps_the_former_directory` required [KA33](bugs/LS11-recovered-map-reissues-asset-and-node-ids.md). It is now
`add_node_removes_the_node_of_a_reverted_addition_and_issues_a_new_id`. The former directory is no longer renamed, so the refusal while a node runs in it is gone.

A second model read this change, and ran nothing. Justified, and as strict: the ids, the membership, the endpoint and the untouched directory are all required.

## The ledger decides each row of `resend`

A second model read these changes, and ran nothing. Its verdicts follow the table. See [the design](resend-order.md).

| Check | Change | Reason |
|---|---|---|
| `resend_uses_no_id_that_the_ledger_would_reject` | Two rows of one payer are now listed in their original order. The assertions are the same. | The command no longer reorders a payer's rows |
| `a_missing_permission_after_a_payment_exits_as_unknown` | Replaced by `only_an_admin_token_may_resend`, which requires exit code 2 and no payment | Other tokens are refused before the first payment. No test now has `resend` fail after a payment. |
| The expected failures of KA23 and KA25 | Ordinary tests, which also require the payment | Fixed |

1. Weaker, and justified: reordering a payer's rows was the cause of [LS2](bugs/LS2-later-row-spends-funds-of-earlier-one.md). A row that a later row of another payer funds is still covered.
2. The replacement is justified, but [F1](bugs/F1-resend-exits-as-bad-input-after-paying.md) has lost its test. Its fix, the `has_unrefused_request` branch of `qualify_error` in `cli/src/exit.rs`, serves
   every command, and no test requires its message. One should require exit code 4 for a refusal that follows a write.
3. Stricter.

## Payroll outcomes in 0.5.0

| Check | Change | Reason |
|---|---|---|
| The tests of retried rows, and of a rewritten external id | A spending limit of 0 rejects their rows, instead of a freeze | A freeze now delays every run ([PY10](bugs/PY10-freeze-rejects-unreserved-payroll.md)) |
| A committed draft expires a week after its run | It requires the run's summary to remain, instead of to be absent | [PY17](bugs/PY17-complete-payroll-reads-cancelled.md) |
| The simulator allowed no record of `payee_already_paid` | It allows one for a payroll id, and checks its replay like that of any rejection | [PY4](bugs/PY4-rejected-row-is-paid-later.md) |

A second model read these changes, and ran nothing.

1. As strict. The rows are rejected for another reason, and the other assertions are the same.
2. Justified, since the old assertion required the bug.
3. Weaker than the fix needs. `checker/model.rs` accepts the record for any payroll id, at any cluster version, and nothing requires that the batch has paid that payee.
   The unrecorded refusal was not justified either, but a record is final.

### The reason of a refusal

Two tests in `client/tests/failover.rs` and `test_no_later_answer_hides_a_transfer_whose_response_was_lost` expected `unknown` with `timeout` after a refusal, which was
[AN9](bugs/AN9-refusal-reported-as-timeout.md). They expect `unknown` with `refused`.

A second model read these changes, and ran nothing. As strict: each case still expects one reason, and only a refusal's has changed.

## Other changes of tests in 0.5.0

A second model read every removed or changed line of test code from `defd1aad` to `baea1c5a`, and ran nothing. The sections above omit these changes.

| Check | Verdict |
|---|---|
| `rolling_upgrade.rs` starts from 0.4.0, and requires that wallet requests are served instead of refused | Right for that base, but **weaker**. The binary still runs at cluster version 7, and no test now requires the refusal there of `set-receipt-quota`, `set-fee-ceiling`, `rotate-ca`, `set-replica-count`, `set-leader-zone`, `asset create` or a wallet command. They belong on a fixture of version 7. Nor does a test require that `resend` is refused at version 8. |
| `test_a_later_asset_is_minted_limited_and_seized` compares two reads of an account by id, asset and group | The test was wrong, since the heights can differ. It is **weaker** than needed: every field but `height` should still be equal. |
| `validate_version_change` may go from 7 to 9 | Justified: the binary supports three versions, and shard 0 checks that every member has the target. |
| A runtime directory inside the node's directory is no longer refused | Justified by [LS14](bugs/LS14-runtime-directory-on-disk.md). No record is on a disk, which a new test requires. |
| The tests of `payroll/usage.rs` | Stricter: exact totals for 20,000 payers replace two upper bounds. |
| The test of `resend/payments.rs` | Deleted with the code. The ledger now decides each row. |
| `an_export_fails_on_a_gap` | As strict. The former assertions run on an archive without owner records. |
| The simulator's load has floods, and half of its upgrade seeds start at version 8. The promise check has delayed copies, more reads and waits for `credited`. | These add cases, and change the runs of the fixed seeds. No range of seeds, limit or required counter was reduced. |
| Eight `known_issue_` tests are gone | Six are ordinary tests with at least their former assertion, one is the scripted test of KA15, and one was renamed for the part of [LS9](bugs/LS9-second-restore-reissues-account-ids.md) that is open. A [delayed cancel](bugs/PY6-delayed-cancel.md) can still stop a later run before the finalization, which no test shows. |

Three of these were then made as strict as the second model asked: the refusals at cluster version 7 have a test in `format.rs`, the two reads are compared in every field but
`height`, and the simulator requires an earlier payroll payment to the payee of a `payee_already_paid` record. F1 still has no test.

`schemathesis_hooks.py` accepts the new 400 of a quote for two assets, as it does the other refusals that JSON Schema cannot express. A second model found this justified.
`an_export_fails_on_a_gap` also requires the segment after the gap. [The copies of the WAL's bounds](bounds-copies.md) lists two tests that changed with format 8, which a second model found as strict.

## Later payers at version 8

`the_records_of_version_8_replay_and_are_not_paid_again` required `id_conflict` for a later payer at version 8, which is [VP2](bugs/VP2-rejected-id-is-paid-during-upgrade.md).
It now requires that conflict only after the activation of version 9, for the same records. A second model found this justified, and noted that no expected failure shows the second payment at version 8.

## A payee at the end of a file

Two tests required that a file which ends with an unquoted payee is accepted. [VP4](bugs/VP4-file-cut-inside-last-payee.md) describes their change, which a second model found justified.

## A loan for an unlisted debit

`resend_pays_a_payment_and_its_refund_after_a_restored_debit` required `insufficient_funds` if the list omitted the restored debit, which is [VR1](bugs/VR1-unlisted-debit-blocks-resend.md).
That list must now give the balances from before the loss, and leave no debt. A list without the repayment is still refused, now also if it omits the debit.
A second model read this change, and found the check as strict.

## Closures that a recovery pauses

Since [VR4](bugs/VR4-closure-sweeps-lost-capture.md), a closure that a recovery finds unfinished waits for `release-payroll`. The simulator's convergence check now sends that release to the shards that have such a closure,
and the promise check waits for the closures after its release instead of before. `a_restored_cluster_keeps_closed_accounts_and_completes_its_closures` sends it too; without it, that test failed whenever the backup caught a closure unfinished. All still require every closure to complete. `resend::histories` also closes accounts with open holds, which changes
what its seeds draw, and accepts `closing` for those. A second model read the simulator's change, and found it as strict.
It also read the others. They are as strict: the final balances are exact, and `closing` is accepted only while funds are held. `resend::histories` now also waits for each sweep.

## Three tests that failed on a starved machine

A second model read the table's changes. It found the bound on the pauses as strict, and the allowance sound but weaker, as stated.

| Change | Why it is as strict |
|---|---|
| The benchmark's checker allows for a source's stall outside an injected fault too, and beyond 5 s. Two cases of `a_stalled_source_excuses_a_delay_...` now pass, and three new ones must fail. | P4 counts from the save, and [those receipts were not saved yet](bugs/demo-reports-false-delay-violations.md). The allowance is the stall that the source's seals prove, and no more. The simulator has none. It is **weaker** as a check of speed: a shard that commits nothing for over 7 s without a fault now shows as `Excused` and in the latencies, and not as a violation. |
| The pipeline scenario tries 100 pauses for each fault, instead of 120 s. | That [bounds its setup](bugs/pipeline-scenario-finds-no-entries-in-flight.md). Each fault still needs two entries in flight, and the run 2,000 pipelined entries. The load, the faults and the checks are the same. |
| `five_replicas_survive_two_killed_and_two_erased_nodes_under_load` | Unchanged. [`bursa status` was wrong](bugs/status-calls-a-handover-unavailable.md). |

`BadSectorStore` now fails with `InvalidData` instead of EIO, since the store itself classifies the error. `an_object_is_unreadable_only_if_the_server_breaks_off_two_downloads`
tests that for S3. No test in the project makes a directory's read fail. A second model found that **weaker** by exactly this case, which is still untested.

## The id of a restored transaction

`a_lost_posting_is_not_paid_after_its_payer_has_replaced_or_cancelled_it` needed a later payer to reuse the id after the recovery, which is [now refused](bugs/AN2-other-uses-of-a-later-payer.md). The payer now does so on the
rolled-back shard before the recovery, and the checks are the same. `the_stored_digests_are_pinned` has another lowest bit in one digest, which no release has stored. A second model found both as strict.

`a_recovered_map_shard_accepts_no_new_token_before_it_has_heard_from_every_shard` at first also required the refusal of a new archive, which [kept a shard closed](bugs/VR2-map-changes-on-rolled-back-shard.md). It then checked only the new token.
A second model found that weaker than it need be, since it had also dropped the refusals of a new asset and node, and two updates that must succeed. Those are back, and the archive has an expected failure.

## The model of the load shedder

Its thread now serves connections [in turns](client-turns.md) instead of requests in order. A second model read these, and agrees that two are weaker. They are the price of refusing nothing during a stall.

| Change | Reason |
|---|---|
| A threefold surge keeps 99% of the writes within 100 ms only from its third second. In the first two, 98% take at most 500 ms | **Weaker.** Nothing is refused for 500 ms, so that a stall causes no refusal, which a new test requires |
| Two storms get equal times instead of equal rates | A token now pays for its own refusals |
| `writes_are_refused_last_and_large_batches_never` floods with the sole token, and allows 400 ms instead of 100 | **Weaker** for the flooding token, whose writes now wait 300 ms. A new test requires 99% of another token's writes and also of its reads, which used to be refused |
| The limits that slow replicas must not prolong come from an overload instead of a stall | A stall no longer causes any |

## Equal payments of two first payers

The simulator reported "is repeated" for [the double payment that remains before the finalization](bugs/AN2-other-uses-of-a-later-payer.md), but only if both payments were equal. Seeds 199 and 799 reached that with the new pacer.
It now accepts equal payments of different first payers if no record of the id has a digest. A second model read this. From cluster version 9 on, the source's debits are checked as before.

## The failover of the Python and TypeScript clients

A second model found these as strict. The expected counts and the three delayed requests are the same.

| Change | Reason |
|---|---|
| `test_the_call_after_a_timed_out_cancel_leaves_only_a_silent_node` answers `/readyz`, waits for that check, and counts only the hosts of cancels. Its expected failure is an ordinary case | [A probe](bugs/KC24-short-timeout-restarts-cancel-search.md) now tells a slow search from a silent node. The expected counts are the same |
| The shared suite's HTTP proxy keeps connections alive | Without that, no test could show a client that stays on a failed connection |
| The proxy of `test_delayed_requests_neither_change_nor_commit_a_corrected_payroll` answers `/readyz` with 503 | On a slow machine, [a copy](client-failover-behind-a-balancer.md) of a write would be recorded as a fourth |
| Scripted nodes replace the connection instead of the HTTP client | That client is gone |

## What `resend` resumes

A second model found these as strict. Both still require exact values.

| Change | Reason |
|---|---|
| `a_restored_closure_is_swept_only_after_its_lost_capture_is_paid` expects two accounts to keep 40 and 30 until the release, instead of 0. The final balances are the same | Their early sweep was [OP3](bugs/OP3-resend-sweeps-before-lost-freeze.md) |
| `details_survive_the_archive_a_restore_and_a_resend` expects the same two reasons in the other order | A split with a missing leg is [reported in the order of the list](bugs/OP2-resend-resumes-closure-of-withheld-capture.md) |

## `resend` resumes no closure

A second model read both, and found them as strict. Both required the sweep that was [TM2](bugs/TM2-resend-sweeps-in-place-of-lost-closure.md), and still require exact values.

| Check | Now |
|---|---|
| `a_restored_closure_is_swept_only_after_its_lost_capture_is_paid` | The sweep target's row is withheld, and paid by a `resend` after the release. The final balances are the same. |
| `a_closure_is_resumed_only_if_its_target_provably_needs_it_and_it_has_no_unpaid_row` | It is `a_row_that_a_paused_closure_could_fund_is_withheld_until_the_release`: no list sweeps an account, and every row is paid after the release. |

## Shares by token

The [shares of client memory](client-memory.md) changed these checks. A second model found them as strict, but for one gap: no test filled a class with several tokens, or required that all of it returns.
`many_tokens_together_stay_within_the_capacity_and_return_all_of_it` now does.

| Check | Change |
|---|---|
| The unit tests of `MemoryBudget` | They fill one token's share instead of the whole class, so their exact counts differ. The heavy token's waiters compete with a class that three tokens have filled. |
| `an_event_does_not_wait_behind_a_full_queue` | Its one token is refused at 80% of the queue, instead of 100% |
| `each_binary_request_is_allowed_to_exactly_the_tokens_of_its_row` | The new `CancelRead` has no row, since it has no response |
| `a_bad_file_is_refused_without_quoting_the_token` expects the line and the known fields, instead of the unknown one | Errors of `client.toml` quote nothing of the file, since the token may stand anywhere in it |
| The expected failures of [KC25](bugs/KC25-blocked-connection-for-large-batches.md) and [KA37](bugs/KA37-closed-shard-reports-no-leader.md) are ordinary tests. The second requires the exact reason | Both are fixed |

## Restored keys

| Change | Reason |
|---|---|
| `a_payment_to_the_new_owner_of_an_external_id_renumbers_no_account` creates the second account before the first `resend`, instead of after it. Its assertions are the same | `resend` now [restores the key](restored-keys.md), so a later creation returns the first account |

A second model found it as strict: the key still has a new owner when the last payment is resent.

## Changes that had no entry

A second model read these, and made the changes in the last column. No other model has read those.

| Commit | Change | Verdict |
|---|---|---|
| `a9d0c41b` | `a_refused_run_leaves_its_restored_rows_guarded` and `a_retry_does_not_store_the_unchanged_file_again` count streamed chunks | As strict |
| `a9d0c41b` | The two tests of `payroll/src/rows.rs` compare counts instead of the decoded rows | Weaker: the counts end at the length of the compared list, so a surplus row could pass. Both now also compare a longer list. |
| `851cb8d8`, `cc81a9ab` | The ledger's harness passes a token | As strict. No assertion changed. |
| `59c013b9` | The search of a busy account gets its end from a statement page. `E1,6,anna,12` needs a line break | As strict. That row may be [cut](bugs/OP1-cut-account-of-another-group.md), and a new test on real nodes requires that a complete one is paid. |
| `8db04995` | The expected failure of a wide split became three tests, which all accepted `fee_too_low` | Weaker for the highest bid, which must again be `saved` or `congested`. Otherwise stricter. |

## Fault tests that were made milder, and are restored

The model of the last section made these changes too. Its runs were on a machine with a load average of 35 to 270 on 32 cores.

| Commit | Now | Result |
|---|---|---|
| `59d7fa74` | The power loss hits every step of a count change again | Passes, in 31 s |
| `a7242b32`, `6c91e149` | The seeds' WAL damage no longer excuses stale replicas | 3,000 directed seeds from 21100000 pass. In their 5,410 faults, the old and the new rule never differed: since `63e12e78`, lost appends show as a gap, and make no voter stale. |
| `3f6362dc` | The promise check cancels transactions in runs with a rewind. A 404 is checked like a lookup that finds nothing. | `wallet-rewinds` passed with four seeds of five; see below |
| `ddbe9425` | The scenario `divergence` returns both old disks without `--recover`, requires that the shards stop, and keeps the recovered histories | Passed with seven seeds of seven. That they stop is KC11, which now has an expected failure. |
| `cc3dd560` | `workloads/faults.py` runs `cut-link` at the full rate | Not run, since a loaded machine sustains no rate. Its last run missed, and the known issues say so. |
| `3e696cc1` | Unchanged, since [a later fix](bulk-transfer.md#queued-requests) made it a regression test | Without that fix, 96.7%, 95.0% and 98.3% are on time, so all three lengths fail. With it, four lengths from 1 to 3,000 were wholly on time even at 97% of the leader's CPU. The serving side of KD6 still has no test. |

KA42, KB7, KB10, KC31 and KE10 still occur, and have expected failures again. KB10's shows an admin token beside a partition, and not a restored image. The ordinary tests that had replaced them stay, except
`without_the_gate_such_a_surge_lasts`, which is now the expected failure. KA16 is [fixed](known-bugs-0.5.0.md).

My first replacement for the WAL damage kept what the old rule refused, and let the operator recover. None of 400 seeds produced such damage, even when it erased the WAL's end on purpose. That damage leaves a replica's state unknown
instead, which the seeds have always excluded for a majority. The guarantees do not, so `known_issue_two_wals_that_lost_their_last_appends_stop_the_shard_beside_an_intact_one` shows it.

The failure of `wallet-rewinds` involved no cancel of a transaction. A recovery had kept one leg of a split, and later payments used 969 of the payer's limit of 1,000 before the resend of the other leg, which was 62. So the split stayed
`incomplete`, and the check found no final outcome. That is [fixed](bugs/limit-refuses-completion-of-restored-split.md), and its expected failure became `a_completion_counts_toward_the_limit_and_is_not_refused_by_it`. The CI does not run the scenario.

| Check | Change | Why |
|---|---|---|
| `settle_transfers` of the promise check | After a rewind, it resends every mint of the second asset, and not only a sample. The load, the faults and the checks are unchanged. | The first run of `wallet-rewinds` after that fix failed on a split whose payer had lost its only mint, and had a balance of 0 and a debt. Such a completion is rightly refused. With the change, seeds 0 to 2 passed. A second model read it: it adds resends to the final phase, and removes no check. |

## The archive

| Check | Now |
|---|---|
| The expected failures of [TO6](bugs/TO6-no-backup-after-accepted-archive-loss.md), [KC20](bugs/KC20-archived-page-round-trips.md) and [KC22](bugs/KC22-node-not-rebuilt-from-memory.md) are ordinary tests | KC20's now covers a first page in both orders. KC22's compares the store's objects instead of the copy's count, since the rebuild uploads some itself. |

## A changed resend of a partly restored split, in the simulator

Seed 319 of `each_asset_is_conserved_and_each_limit_is_exact_through_faults` failed. A recovery had restored only the first leg of a split, and a resend with another amount in its lost third leg got `id_conflict`.
That is right since [AN11](bugs/AN11-changed-hold-or-source-replays.md), because the restored leg has the request's digest, but the checker compared only the legs. It now accepts that conflict if the restored legs
have a digest, and an attempt with other amounts fits them that was sent before any payment, was not refused and has never conflicted. The seeds are unchanged.
A second model agreed that the checker was wrong, and asked for the conditions on amounts, order and refusal. As before, the checker would accept the payment of such a changed resend.
