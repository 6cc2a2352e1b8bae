# Bugs

Each file says who found the bug, its cause, its fix and its test. K, R, W, D and N ids were found in 0.2.0 (`af38788`), and the others while
0.3.0 was tested. The statuses are those of 0.3.0; [losses](../losses-0.4.0.md) says what 0.4.0 has ended. *Narrowed* means that a case remains, which the file describes. The [known issues](../../README.md#open-losses-and-wrong-answers) list
what is left for users, and [limits](../limits-0.3.0.md) covers what 0.2.0 had documented.

The status of a bug that is not wholly fixed says which of these holds for what remains, or for each part of it:

| Term | Meaning |
|---|---|
| Tried and failed | A fix for the remainder was implemented and run. It did not work, or caused a worse bug. |
| Shown unfixable | The file argues that no fix can keep the other promises, usually by two runs that the nodes cannot tell apart. |
| Not reached | Neither. Options were only weighed, or nothing was done. A fix may exist. |

| Id | Bug | Status |
|---|---|---|
| K1 | [A late resend was paid twice](K1-late-resend-paid-twice.md) | Fixed |
| K2 | [The cluster stayed late after a surge](K2-overload-outlasts-surge.md) | Narrowed. Resends without a wait: **tried and failed**. Starved payroll shards: **not reached**. |
| K2 | [TLS handshakes of HTTP resends kept a node overloaded](K2-handshakes-sustain-overload.md) | Narrowed; the rest: **tried and failed** |
| VT1 | [Clients without X25519 still sustained the overload](VT1-nist-clients-sustain-overload.md) | Fixed |
| VT2 | [A client with a P-256 key share needed a second `ClientHello`](VT2-new-hello-retries.md) | Fixed; the retry after a P-384 key share and the missing alerts remain as costs |
| K3 | [Congestion or a catch-up delayed transfers to other shards](K3-congestion-and-catch-up-delay-others.md) | Narrowed; the rest: **not reached** |
| K4 | [A shard served its old state after a rollback of disk images](K4-image-rollback-serves-old-state.md) | Narrowed; the rest: **shown unfixable** |
| K5 | [A recovery silently replaced what another history confirmed after it](K5-recoveries-ordered-by-clock.md) | Narrowed; the rest: **shown unfixable** |
| K6 | [An overwrite in place went unnoticed on a full disk, or after a power loss](K6-overwrite-in-place-undetected.md) | Narrowed; the rest: **not reached** |
| K7 | [A receipt waits if the only surviving source replica missed its commit](K7-lone-source-replica-missed-the-commit.md) | Open: **shown unfixable** |
| K8 | [A node that was cut off obeyed a revoked admin token](K8-cut-off-node-accepts-revoked-admin.md) | Narrowed; the rest: **shown unfixable** |
| K9 | [Cut-off files, split cents and lost line breaks were paid](K9-damaged-payroll-files.md) | Narrowed; the rest: **shown unfixable** |
| K10 | [Leaderships kept moving while every disk was slow](K10-leaderships-move-while-all-disks-are-slow.md) | Fixed |
| K11 | [`drain-node` was refused during a handover](K11-drain-refused-during-handover.md) | Fixed |
| K12 | [The test of page repair timed out now and then](K12-repair-test-times-out.md) | Fixed |
| K13 | [The promise check reported refusals after a restore](K13-promise-check-uses-stale-token.md) | Fixed |
| K14 | [Four seeds failed in 0.2.0](K14-four-seeds-of-0.2.0.md) | Fixed |
| K14 | [A repaired log did not apply its membership changes](K14-repaired-log-stays-leaderless.md) | Narrowed; the rest: **not reached** |
| R1 | [Restored files forked the ledger](R1-restored-files-fork-ledger.md) | Fixed |
| R2 | [`recover-shard` destroyed a working majority](R2-recovery-destroys-working-majority.md) | Fixed |
| R3 | [A revoked token erased commits and revived itself](R3-revoked-token-recovers-shard.md) | Fixed |
| R4 | [One flipped WAL bit per node lost everything since the last snapshot](R4-flipped-wal-bits-lose-log.md) | Fixed |
| R5 | [The recovery report hid the loss](R5-recovery-report-hides-loss.md) | Fixed |
| R6 | [A rolled-back shard served before its peers answered](R6-rolled-back-shard-serves-early.md) | Fixed |
| R7 | [Moving all three states lost an acknowledged account](R7-moved-states-lose-account.md) | Fixed |
| R8 | [`resume-pair` started a recovery](R8-resume-pair-starts-recovery.md) | Fixed |
| R9 | [`restore` picked another cluster's backup](R9-restore-picks-other-cluster.md) | Fixed |
| R10 | [A backup that could not be restored reported success](R10-unrestorable-backup-succeeds.md) | Fixed |
| R11 | [Missing archived objects went unnoticed](R11-missing-objects-unnoticed.md) | Fixed |
| R12 | [The documented resend after a restore rejected paid transfers](R12-resend-after-restore-rejects.md) | Fixed |
| R13 | [A token for one account read others' payments](R13-limited-token-reads-other-accounts.md) | Fixed |
| R14 | [Secrets leaked, and a restore revived revoked tokens](R14-secrets-leak.md) | Fixed |
| R15 | [A token for an empty account exhausted every replica's memory](R15-payroll-claims-exhaust-memory.md) | Narrowed; the rest: **not reached** |
| R16 | [The cluster was `healthy` while new random ids failed](R16-healthy-without-id-index.md) | Fixed |
| R17 | [A wiped node never rejoined](R17-wiped-node-never-rejoins.md) | Fixed |
| R18 | [An archive outage showed as working](R18-archive-outage-not-shown.md) | Fixed |
| R19 | [Lost redundancy was invisible](R19-lost-redundancy-not-shown.md) | Fixed |
| R20 | [Backups and restores stalled](R20-backups-stall.md) | Fixed |
| R21 | [An HTTP cancel that named the payee answered `cancelled`](R21-http-cancel-by-payee.md) | Narrowed; the rest is [N74](N74-cancel-by-payee.md): **shown unfixable** |
| W1 | [A formula's stale result was paid](W1-stale-formula-paid.md) | Fixed |
| W2 | [A number that a workbook shows as `####` was paid](W2-number-too-wide-for-its-column.md) | Narrowed. The standard width: **tried and failed**. Letters and other fonts: **not reached**. |
| W2 | [Values that a workbook does not show were paid](W2-hidden-cells-paid.md) | Fixed |
| W3 | [Two currencies were paid as one](W3-mixed-currencies-paid.md) | Fixed |
| W4 | [A formatted payee was read as its stored number](W4-formatted-payee-misread.md) | Fixed |
| W5 | [A near copy of a batch was paid again](W5-near-copy-paid-again.md) | Fixed |
| W6 | [A corrected batch of 0.1.0 was paid again](W6-corrected-old-batch-paid-again.md) | Fixed |
| W7 | [Floating-point error was refused](W7-floating-point-error-refused.md) | Fixed |
| W8 | [Other headers were refused](../payroll-workbooks.md) | Fixed (a missing feature) |
| W9 | [A total row was refused](../payroll-workbooks.md) | Fixed (a missing feature) |
| W10 | [Headings, footers and rows of zero pay were refused](../payroll-workbooks.md) | Fixed (a missing feature) |
| W11 | [A refusal did not name its cause](W11-refusal-omits-cause.md) | Fixed |
| W12 | [A small workbook took gigabytes](W12-small-workbook-exhausts-memory.md) | Fixed |
| D1 | [Search failed while an unrelated shard was down](D1-search-needs-other-shards.md) | Fixed |
| D2 | [A search by payee called a credited transfer in progress](D2-transfer-not-found-by-payee.md) | Fixed |
| D3 | [A trace opened off screen](D3-trace-opens-off-screen.md) | Fixed |
| D4 | [Amounts were clipped on a phone](D4-clipped-amounts.md) | Fixed |
| D5 | [A hidden tab raised a false alarm](D5-hidden-tab-false-alarm.md) | Fixed |
| D6 | [The Python client failed on an unknown scope](D6-python-refuses-unknown-scope.md) | Fixed |
| D7 | Certificates could not name a load balancer | Fixed (a missing feature) |
| D8 | [Search results outlived their token](D8-data-outlived-its-token.md) | Fixed |
| D9 | [Replies stayed in the browser's disk cache](D9-replies-in-the-disk-cache.md) | Fixed |
| D10 | [A majority without disk space read as degraded](D10-majority-without-disk-space.md) | Fixed |
| D11 | [The token stayed in the browser's profile](D11-token-in-the-browser-profile.md) | Fixed |
| D12 | [Search trimmed external ids](D12-search-trimmed-external-ids.md) | Fixed |
| D13 | [A large account id was rounded](D13-rounded-account-id.md) | Fixed |
| D14 | [A link was also read as an external id](D14-link-read-as-external-id.md) | Fixed |
| D15 | [A balance disagreed with its statement](D15-balance-and-statement-disagreed.md) | Fixed |
| D16 | [A removed node reported an outage](D16-removed-node-reported-an-outage.md) | Fixed |
| D17 | [The page kept a replaced cluster's decimals](D17-decimals-of-a-replaced-cluster.md) | Fixed |
| D18 | [Abandoned searches used up the browser's connections](D18-abandoned-searches.md) | Fixed |
| D19 | [An idle shard was shown as congested](N26-stale-demand.md) | Fixed |
| D20 | [An audit from before a recovery was shown as current](D20-audit-from-before-a-recovery.md) | Fixed |
| D21 | [An unknown payer got the advice to name a payer](D21-unknown-payer-advice.md) | Fixed |
| D22 | [No balance was shown while the archive was down](D22-no-balance-without-the-archive.md) | Fixed |
| N1 | [The original of moved files was trusted](N1-original-of-moved-state-trusted.md) | Fixed |
| N2 | [A restart hid a rollback](N2-restart-hides-rollback.md) | Narrowed; the rest: **not reached** |
| N3 | [A redeployed first state served as `healthy`](N3-redeployed-first-state.md) | Narrowed; the rest: **shown unfixable** |
| N4 | [One unreadable sector deleted the WAL](N4-unused-bad-sector-deletes-wal.md) | Fixed |
| N5 | [A bad sector under direct I/O was not treated as damage](N5-medium-error-is-not-damage.md) | Fixed |
| N6 | [A recovery paid a transfer that was never saved](N6-recovery-executes-cancelled-transfer.md) | Narrowed. A follower's uncommitted entry: **tried and failed**. A killed leader's last 0.2 s: **not reached**. |
| N7 | [A recovery overflowed a balance, and stopped the last replica](N7-recovery-overflows-balance.md) | Narrowed; the rest: **not reached** |
| N8 | [The audit failed after a recovery had lost a mint](N8-audit-fails-after-recovered-burn.md) | Fixed |
| N9 | [One node on another cluster's state stopped every shard](N9-foreign-state-directory.md) | Narrowed; the rest: **not reached** |
| N10 | [Two removals took a majority away for good](N10-concurrent-remove-node.md) | Fixed |
| N11 | ["Drained" while the node was still a voter](N11-drain-reports-drained-too-early.md) | Fixed |
| N12 | [A backup to an unmounted volume exited with 0](N12-backup-unmounted-volume.md) | Fixed |
| N13 | [A clock that was ahead hid later backups](N13-backups-ordered-by-clock.md) | Fixed |
| N14 | [A damaged object was not repaired from the followers, and a drain deleted their copies](N14-follower-copy-never-uploaded.md) | Fixed |
| N15 | [An archive move lost a manifest node](N15-archive-move-loses-manifest-node.md) | Fixed |
| N16 | [`repair-archive --all` exited with 0 although an object was missing](N16-repair-archive-empty-source.md) | Fixed |
| N17 | [The gateway's abandoned copy of an unfreeze undid a later freeze](N17-late-unfreeze.md) | Fixed |
| N18 | [The Python client's first copy of an unfreeze undid a later freeze](N18-late-unfreeze-over-http.md) | Fixed |
| N19 | [A 401 or exit code 2 for money that had moved](N19-refusal-after-moved-money.md) | Fixed |
| N20 | [A node that had missed a token's creation refused it as final](N20-stale-node-refuses-token.md) | Fixed |
| N21 | [Exit code 2 after paying, if the result could not be written](N21-output-error-after-payment.md) | Fixed |
| N22 | [`trace` called a missing transfer final](N22-trace-not-final.md) | Fixed |
| N23 | [Over HTTP/1.0, a cut-off statement looked complete](N23-truncated-csv.md) | Fixed |
| N24 | [A resend bid against its own transfer](N24-resend-bids-against-itself.md) | Fixed |
| N25 | [Catching up after a failover of the source was charged](N25-catch-up-is-charged.md) | Fixed |
| N26 | [A new destination leader counted old offers](N26-stale-demand.md) | Fixed |
| N27 | [A source within its share was charged after a change of leader](N27-light-source-charged.md) | Fixed |
| N28 | [A rerun after a recovery paid retried rows twice](N28-retried-rows-after-recovery.md) | Fixed |
| N29 | [A wrong clock paid a payroll twice](N29-clock-jump-ends-repeat-guard.md) | Fixed |
| N30 | [The same file was paid twice once its unknown payee existed](N30-same-file-after-allow-partial.md) | Fixed |
| N31 | [`202701` was not similar to `2027-01`](N31-batch-name-without-separators.md) | Fixed |
| N32 | [A payroll paid another account when an external id ended in a space](N32-trimmed-external-id.md) | Fixed |
| N33 | [Ids with one hash took quadratic memory and time](N33-colliding-ids.md) | Fixed |
| N34 | [An erased node trusted its first map after a restart](N34-erased-node-trusts-first-map.md) | Fixed |
| N35 | [Duplicate appends kept a restarted node from catching up](N35-restarted-node-never-catches-up.md) | Fixed |
| N36 | [A leader that could send heartbeats but no appends never stepped down](N36-leader-that-cannot-commit.md) | Narrowed; the rest: **not reached** |
| N37 | [A leader that could not create files stopped its shard, and was `healthy`](N37-leader-that-cannot-write-segments.md) | Fixed |
| N38 | [A source leader that could not commit never retransmitted](N38-stalled-source-never-retransmits.md) | Fixed |
| N39 | [A source without a majority never delivered more than 64 MiB](N39-standby-delivery-is-truncated.md) | Fixed |
| N40 | [With full disks, moves to an added node deadlocked](N40-full-disks-block-replica-moves.md) | Narrowed; the rest: **not reached** |
| N41 | [Nodes that restarted on a full disk never served](N41-restart-on-full-disk.md) | Fixed |
|  | [Reads stop while another program takes every freed byte](reads-stop-without-snapshot-space.md) | Open: **not reached** |
| N42 | [Token changes stopped every replica move](N42-token-changes-stall-placement.md) | Fixed |
| N43 | [A dead node was not replaced while an added node had never started](N43-dead-node-never-replaced.md) | Fixed |
| N44 | [The first node of a grown cluster did not rejoin](N44-first-node-never-rejoins.md) | Fixed |
| N45 | [Two concurrent drains never ended](N45-concurrent-drains-hang.md) | Fixed |
| N46 | [A damaged manifest node was never rebuilt](N46-manifest-node-never-rebuilt.md) | Narrowed; the rest: **not reached** |
| N47 | [No command refilled a lost archive from a backup](N47-lost-archive-cannot-be-repaired.md) | Fixed |
| N48 | [`backup create` waited forever for a cut-off follower](N48-backup-hangs-on-cut-off-follower.md) | Fixed |
| N49 | [`set-archive` accepted a store that took no upload](N49-set-archive-unusable-store.md) | Fixed |
| N50 | [A long archived statement failed every time](N50-archived-statement-never-completes.md) | Narrowed; the rest: **not reached** |
| N51 | [One late resend delayed other connections by 4 s](N51-hung-archive-delays-other-batches.md) | Narrowed; the rest: **not reached** |
| N52 | [Reads of intact blocks failed near damage](N52-intact-pages-fail-near-damage.md) | Fixed |
| N53 | [`/readyz` was 200 on a node that was far behind](N53-lagging-node-is-ready.md) | Fixed |
| N54 | [A removed node answered `/readyz` with 200](N54-removed-node-is-ready.md) | Fixed |
| N55 | [A node could not serve a shard while its link to that leader was blocked](N55-gateway-blocked-link.md) | Narrowed; the rest: **not reached** |
| N56 | [Transfers to a long-silent shard were saved](N56-silent-destination-debits.md) | Fixed |
| N56b | [Quotes for a dead shard displaced other operations](N56b-quotes-shrink-the-intake.md) | Fixed |
| N57 | [A node could not start on a new ext4 volume](N57-lost-and-found-blocks-start.md) | Fixed |
| N58 | [`status` reported an outage to a token that may not read it](N58-status-with-limited-token.md) | Fixed |
| N59 | [`backup create` left no audit record](N59-backup-not-logged.md) | Fixed |
| N60 | [A payer who could not afford the fee got `congested`](N60-unaffordable-fee.md) | Fixed |
| N61 | [The Python client stayed with a node that answered `unknown`](N61-python-stays-on-cut-off-node.md) | Fixed |
| N62 | [`iterate_statement` never ended on a busy account](N62-python-statement-never-ends.md) | Fixed |
| N63 | [One transfer to a dead shard kept the rest of a long list from being sent](N63-list-blocked-by-dead-shard.md) | Fixed |
| N64 | [Two unfinished batches blocked each other after a recovery](N64-batches-block-each-other.md) | Fixed |
| N65 | [An interrupted run panicked and left an empty results file](N65-interrupted-run-loses-results.md) | Fixed |
| N66 | [Concurrent runs corrupted their results file](N66-concurrent-results-file.md) | Fixed |
| N67 | [A lost replica released its shard's only log](N67-lost-replica-discards-only-log.md) | Fixed |
| N68 | [A recovered clone stopped or rewound the live cluster](N68-recovered-clone-fences-live-cluster.md) | Narrowed; the rest: **not reached** |
| N69 | [`set-archive` accepted a different directory on each node](N69-per-node-archive-directories.md) | Narrowed; the rest is [a shared wrong copy](nodes-confirm-a-shared-wrong-copy.md): **not reached** |
| N70 | [Concurrent commands registered one port twice and lost lines of `client.toml`](N70-concurrent-add-node.md) | Fixed |
| N71 | [A results file paid 1,000 times each amount](N71-results-file-pays-thousandfold.md) | Fixed |
| N72 | [A clock jump dropped the guard on restored debits](N72-clock-jump-drops-restored-debits.md) | Fixed |
| N73 | [Cancelled or unfunded bids set the fee](N73-void-bids-set-the-price.md) | Fixed |
| N74 | [A cancel that named the payee missed a receipt in flight](N74-cancel-by-payee.md) | Narrowed; the rest: **shown unfixable** |
| N75 | [A 401 after a freeze, a cancel or a bulk creation had changed the ledger](N75-refusal-after-other-writes.md) | Fixed |
| N76 | [A removed node answered 401 to a valid token](N76-removed-node-refuses-token.md) | Fixed |
| N77 | [A delayed opening reverted a completed batch](N77-late-open.md) | Fixed |
| N77b | [A token creation landed after `token revoke` had found no such token](N77b-late-token-creation.md) | Fixed |
| N78 | [A revocation that was never recorded looked like one that completes by itself](N78-revocation-without-shard-0.md) | Fixed |
| N79 | [Payroll requests built an entry that could not be sent](N79-oversized-entry.md) | Fixed |
| N80 | [After a restart, new random ids needed the archive](N80-restart-needs-archive-for-id-index.md) | Fixed |
| N81 | [A node without its id index took the leadership](N81-leader-without-id-index.md) | Fixed |
| N82 | [One damaged object stopped every later upload](N82-damaged-segment-blocks-uploads.md) | Fixed |
| N83 | [An ordinary transfer with a version 8 id counted as a payroll debit](N83-version-8-id-counts-as-payroll.md) | Fixed, except in `resend`: **not reached** |
| N84 | [A clock before 1970 aborted the node](N84-clock-before-1970.md) | Fixed |
| N85 | [`bursa up` started removed nodes, and reported the nodes of another command as ready](N85-up-reports-wrong-nodes-as-ready.md) | Fixed |
| A1 | [A batch that repeated a much-refunded id exhausted memory](A1-refunded-id-exhausts-memory.md) | Fixed |
| A2 | [With relay routing, receipts waited although a two-hop path was open](A2-relay-ignores-open-path.md) | Fixed |
| A3 | [A burst of splits below the quota got `congested`](A3-split-burst-refused-below-quota.md) | Fixed |
| A4 | [One batch of refunds took every archive read](A4-refunds-take-every-archive-read.md) | Fixed |
| A5 | [A resent batch of archived transfers stayed `unknown`](A5-archived-resends-never-finish.md) | Fixed |
| C15 | [Statement cursors did not survive a restore](C15-cursors-after-restore.md) | Fixed |
| E2 | [A frozen account was swept to a target that no admin had named](E2-frozen-account-swept.md) | Fixed |
| E4 | [A refund to an unknown account had the wrong reason](E4-refund-to-unknown-account.md) | Fixed |
| E5 | [An export claimed a period that it lacked](E5-export-claims-missing-period.md) | Fixed |
| E6 | [Payroll skipped an employee whose amount was an error value](E6-payroll-skips-payee-with-error-amount.md) | Fixed |
| E7 | [A resent close request overrode a later freeze](E7-resent-close-overrides-freeze.md) | Fixed |
| E8 | [The statement of a past period changed under a slow clock](E8-past-period-changes.md) | Narrowed; the rest: **shown unfixable** |
| G1 | [A split paid more than `fee_ceiling`](G1-split-fee-exceeds-ceiling.md) | Fixed |
| G7 | [A replaced machine that returned kept the cluster `degraded`, with no cause in any log](G7-replaced-machine-returns.md) | Fixed |
| O1 | [`resend` refused an export that had a closure](O1-resend-refuses-export.md) | Fixed |
| O2 | [`resend` got a confirmed refund rejected for good](O2-resend-rejects-refund-of-lost-leg.md) | Fixed |
| O3 | [A recovery created money for a payer whose hold had expired](O3-shortfall-beside-expired-hold.md) | Narrowed; the rest is [K5](K5-recoveries-ordered-by-clock.md): **shown unfixable** |
| O4 | [`resend` never finished after a partly restored split](O4-resend-never-finishes.md) | Fixed |
| O5 | [A recovery created money by restoring a debit before the capture that funded it](O5-debit-restored-before-capture.md) | Fixed |
| O7 | [A closure did not count a restored sweep](O7-closure-omits-restored-sweep.md) | Fixed |
| O8 | [A stray file made a backup unrestorable](O8-stray-file-hides-backup.md) | Fixed |
| O9 | [An archive move lost a retained history](O9-archive-move-loses-retained-history.md) | Fixed |
| P1 | [`resend` paid payroll rows outside every guard](P1-resend-bypasses-payroll-guards.md) | Narrowed; the rest is [an abandoned history](resend-pays-a-row-after-an-old-rewind.md): **tried and failed** |
| P2 | [Claiming restored debits left rows unguarded](P2-claim-of-restored-debits.md) | Fixed, except for an interrupted claim, which refuses rows: **not reached** |
| P3 | [Rerunning one resent batch hides another's debits](P1-resend-bypasses-payroll-guards.md) | Fixed |
| P4 | [Payroll rows resent with a `reference` column escape the guards](P1-resend-bypasses-payroll-guards.md) | Fixed |
| P5 | [Resent payroll rows have no guard if the payer has any earlier batch](P1-resend-bypasses-payroll-guards.md) | Fixed |
| P6 | [An edited results file ignored its options](P6-results-file-ignores-options.md) | Fixed |
| P7 | [The second file of a batch never claims its payees after a restore or recovery](P2-claim-of-restored-debits.md) | Fixed |
| P8 | [A results header overrode a decimal comma](P6-results-file-ignores-options.md) | Fixed |
| P9 | [Three ways around the guard on rewritten external ids](P9-lookalike-guard-bypassed.md) | Fixed |
| P10 | [Rows that name a payee and lack an amount were skipped](P10-payee-without-amount-skipped.md) | Fixed |
| P11 | [An external id that ends in `.0` was unguarded](P9-lookalike-guard-bypassed.md) | Fixed |
| P12 | [White space bypassed the lookalike guard](P9-lookalike-guard-bypassed.md) | Fixed |
| S1 | [With a wrong clock, a returning node stops a recovered shard](S1-clock-skew-stops-recovered-shard.md) | Open: **shown unfixable** |
|  | [A request head above the limit was accepted](lead-request-head-limit.md) | Fixed |
|  | [A split with many legs to one congested shard is never saved](wide-split-starves.md) | Open: **tried and failed** |
| US1 | [A split's reserve stopped its source shard](US1-split-reserve-stops-source-shard.md) | Fixed by undoing its cause |
| US2 | [Cheap wide splits displaced a narrower split at any bid](US2-cheap-splits-displace-higher-bids.md) | Fixed by undoing its cause |
| US3 | [The reserves of wide splits left a fifth of the quota unused](US3-split-reserves-idle-the-quota.md) | Fixed by undoing its cause |
| VC1 | [Splits that one shard refused congested their other destinations](VC1-refused-splits-congest-idle-shard.md) | Fixed |
| VC2 | [Splits with equal bids did not take turns by payer](VC2-equal-split-bids-ignore-payer-turns.md) | Narrowed; a full queue of legs: **not reached** |
| VC3 | [Splits that bid 0 displaced transfers with higher bids](VC3-zero-bid-splits-displace-higher-bids.md) | Fixed |
| VC4 | [Under a steady flood, congestion ended in every other block](VC4-congestion-flaps-under-steady-flood.md) | Narrowed; the fees outside a flood's steady blocks: **not reached** |
| VC5 | [After one burst, a source within its share stayed charged](VC5-light-source-stays-charged-after-burst.md) | Fixed |
| VF1 | [Bids that their payer could not fund starved splits](VF1-unfunded-bids-starve-splits.md) | Fixed |
| VF2 | [A split's whole surplus counted as its bid at each destination](VF2-split-surplus-counts-at-each-destination.md) | Narrowed; the fees that real nodes still charge: **not reached** |
|  | [A resent refund got `unknown` with `timeout` after 0.19 s](lead-early-unknown-for-a-resend.md) | No bug: it breaks no promise |
|  | [A flooding source's window swings around its share](lead-flooder-window-swings.md) | Open. A minimum round trip: **tried and failed**. Smoothed grants: **not reached** |
|  | [Single blocks credited half of the quota](lead-half-quota-blocks.md) | A lead that the simulator did not reproduce; its cause: **not reached** |
|  | [A truncated object counted as an outage](lead-truncated-object-is-outage.md) | Fixed |
|  | [An existing account was not replayed on a full disk](lead-account-replay-on-a-full-disk.md) | Fixed |
|  | [Damage to archived objects was forgotten at a restart](lead-damaged-objects-forgotten.md) | Fixed |
|  | [HTTP pages with references reserved too little memory](page-memory-with-references.md) | Fixed |
|  | [The id index could not load on a full disk](lead-id-index-on-full-disk.md) | Fixed |
|  | [The runs of the id index were never scrubbed](lead-id-index-not-scrubbed.md) | Fixed |
|  | [The text of `retained show` lacked details](retained-show-omits-details.md) | Fixed |
|  | [`backup create` exited with 2 while its store was down](lead-backup-exit-code-in-outage.md) | Fixed |
|  | [`resend` gave up on congested captures, and took a split for a capture](resend-captures.md) | Fixed |
|  | [`resend` misread a statement and a raw reference](resend-misreads-files.md) | Fixed |
| F1 | [`resend` exited with 2 after it had moved money](F1-resend-exits-as-bad-input-after-paying.md) | Fixed |
|  | [A move or check of the archive skipped a segment that the follower had yet to write](ci-archive-check-skips-unwritten-segment.md) | Fixed |
|  | [The clone of a moved replica stopped the live shard](clone-of-moved-replica.md) | Narrowed; the rest: **not reached** |
|  | [A refused clone took the votes of a node that started later](refused-clone-stops-returning-node.md) | Fixed; the rest is [that of the clones](clone-marks-original-as-replaced.md): **not reached** |
|  | [Clones made the live nodes lose their votes at the next restart](clone-marks-original-as-replaced.md) | Fixed, except for nodes that were down or restart soon: **not reached** |
| TS1 | [The resumed original of a moved node voted, and a confirmed payment was lost](TS1-resumed-original-votes.md) | Narrowed. No witness: **shown unfixable**. Two resumed originals: **tried and failed**. A slow image, a copy without a record, and a drill beside a stopped voter: **not reached**. |
| UW1 | [After a move to a disk image and back, the resumed image voted](UW1-resumed-image-votes-after-move-back.md) | Fixed |
| UW2 | [The resumed original of a disk image still voted after a witness had told it](UW2-told-original-of-image-still-votes.md) | Fixed |
| UW3 | [A move within a drill on disk images stopped the live cluster](UW3-move-in-image-drill-supersedes-live-nodes.md) | Fixed while all voters are up; the rest is [TS1](TS1-resumed-original-votes.md): **not reached** |
| UW4 | [One query from a drill's images made the live nodes ignore each other](UW4-stray-query-stops-live-nodes.md) | Fixed |
| UW5 | [A rebuilt witness accepted the vote of a resumed original](UW5-rebuilt-witness-takes-image-for-clone.md) | Fixed |
| UX2 | [A resumed original and one lost voter stop their shards](UX2-resumed-original-and-lost-voter.md) | Open: **shown unfixable** |
| UX3 | [On two nodes, a resumed original can lose its replica](UX3-resumed-original-of-two-loses-replica.md) | Open: **tried and failed** |
| VW1 | [One of two voters served without a commit that a heartbeat had announced](VW1-voter-serves-without-announced-commit.md) | Fixed by undoing its cause; the rest is [TS1](TS1-resumed-original-votes.md): **tried and failed** |
| VW2 | [An image that started with no free inode passed for a drill's](VW2-image-without-inodes-passes-for-drill.md) | Narrowed; an image that never writes its node file: **not reached** |
| VN1 | [The repeated query withheld the watermarks that would have revealed a rollback](VN1-requery-withholds-watermarks.md) | Fixed |
| VW3 | [A drill that reaches the live nodes within 5 s of its stray query stops two intact voters](VW3-stray-query-stops-two-live-voters.md) | Open: **tried and failed** |
| UX4 | [On two nodes, a move of files deadlocks on an uncommitted membership entry](UX4-two-node-move-deadlocks.md) | Narrowed; the rest: **not reached** |
|  | [The late refusal of a drill's map kept the drill's tokens](late-refusal-keeps-drill-tokens.md) | Narrowed; the rest: **not reached** |
|  | [Live nodes refused a clone, but took its cluster map](clone-map-adopted.md) | Narrowed; the rest: **not reached** |
|  | [A search by payee showed a paid transfer as cancelled](dashboard-paid-shown-as-cancelled.md) | Fixed |
|  | [The dashboard called a partial statement whole](dashboard-short-statement-page.md) | Fixed |
|  | [`restore --export` listed a test copy's transfers, and `resend` paid them](export-has-test-copy-transfers.md) | Fixed |
|  | [A freeze was confirmed, but not applied, if an unfreeze shared its entry](freeze-in-entry-of-unfreeze.md) | Fixed |
|  | [`hold show` never gave a final answer for a rejected or cancelled hold](hold-show-never-final.md) | Fixed |
|  | [An added node with a private copy of the archive kept archived history to itself](lead-added-node-with-private-archive.md) | Narrowed; the rest is [a shared wrong copy](nodes-confirm-a-shared-wrong-copy.md): **not reached** |
|  | [A node that had been the only member never checked its archive store](only-member-exemption-outlives-growth.md) | Fixed |
|  | [Two added nodes that shared a wrong copy of the archive confirmed each other](nodes-confirm-a-shared-wrong-copy.md) | Narrowed; the rest: **not reached** |
|  | [The loss of one zone and a restart stopped uploads](trust-anchors-in-one-zone.md) | Fixed; the stall with both anchors down: **not reached** |
|  | [`status` showed the archive as `working` while no node could upload](unconfirmed-archive-shown-as-working.md) | Fixed |
| TC1 | [Captures got `fee_too_low` although their released funds covered the fee](TC1-captures-bid-too-little.md) | Fixed |
| TC2 | [A trace said `destination_unavailable` of a slow destination](TC2-trace-takes-slow-destination-for-dead.md) | Fixed |
| TL1 | [`statement --csv --to` omitted lines that landed while it waited](TL1-csv-statement-omits-late-lines.md) | Fixed |
| TL2 | [Payroll paid `1 250,500` 1,000 times over with three currency decimals](TL2-mixed-group-separators.md) | Fixed |
| TO1 | [After a refused first `set-archive`, `restore --export` omitted archived history](TO1-refused-set-archive-leaves-marker.md) | Narrowed; the rest: **not reached** |
| TC3 | [A node whose background writes kept failing was `healthy`](TC3-failing-writes-are-healthy.md) | Fixed |
| TC4 | [`/v1/status` said `serving` for a stalled leader](TC4-stalled-leader-is-serving.md) | Fixed |
| TO2 | [A nested backup store or a damaged manifest blocked `restore --export`](TO2-nested-store-blocks-export.md) | Fixed |
| TO3 | [After a stop during a replica move, `resume-shard` refused, and `recover-shard` lost a confirmed transfer](TO3-recovery-during-replica-move.md) | Fixed |
| TO4 | [`remove-node` refused the lost target of a move while a voter was down](TO4-removal-of-move-target-refused.md) | Fixed |
| TC5 | [A reconciling shard was reported as leaderless](TC5-closed-shard-looks-leaderless.md) | Fixed |
| TL3 | [A refused `payroll run` left an earlier batch's results](TL3-refused-run-keeps-old-results.md) | Fixed |
| TL4 | [Payroll skipped an existing payee as a heading or a total](TL4-payee-skipped-as-heading.md) | Fixed |
| TP1 | [With a dead shard, payroll paid an ambiguous external id](TP1-dead-shard-hides-ambiguous-id.md) | Fixed |
| TP2 | [A dead shard or `--allow-partial` hid a skipped payee](TP2-dead-shard-hides-skipped-payee.md) | Fixed |
| TP3 | [With a dead shard, payroll paid people twice](TP3-dead-shard-splits-guards.md) | Fixed |
| TR3 | [`recover-shard` omitted a node that returned in the last seconds of `--timeout`](TR3-recovery-misses-node-at-deadline.md) | Fixed |
|  | [A test's bulk load was refused on a starved machine](test-bulk-load-meets-silent-destination.md) | Fixed |
| TP4 | [After a recovery under 0.2.0 and an upgrade, a rerun paid a replaced row](TP4-replaced-row-after-0.2.0-recovery.md) | Fixed |
| TS2 | [A refused `set-archive` left the real archive's marker below a mount point](TS2-refused-set-archive-leaves-valid-marker.md) | Fixed |
| TS3 | [A second move made a retired store usable under its first URL](TS3-second-move-unretires-first-url.md) | Fixed |
| TS4 | [`restore --export` reported 0 later events from a retired store](TS4-export-ignores-retired-marker.md) | Fixed, except for a store that was not retired: **not reached** |
| TS5 | [Shard 0 could not open without an archive that only an open shard 0 could set](TS5-reverted-archive-blocks-recovery.md) | Fixed |
|  | [A full archive blocks the drain of a restarted node](full-archive-blocks-drain-after-restart.md) | Open: **not reached** |
|  | [A late first start was suspected of being reported as a rollback](late-first-start-reported-as-rollback.md) | Not a bug; documented |
|  | [`remove-node` gave a dead node's replicas to full disks](lead-removal-targets-full-disks.md) | Fixed |
|  | [`repair-archive --all` exited with 0 although an object was damaged](lead-repair-archive-checks-presence.md) | Fixed |
|  | [A replica without state deleted the last copy of an archived segment](lead-stateless-replica-deletes-segments.md) | Fixed |
|  | [Concurrent token writes starved](lead-token-writes-starve.md) | Narrowed; the rest: **tried and failed** |
|  | [A recovery from a losing candidate omitted a confirmed transfer](losing-candidate-omits-entries.md) | Fixed |
|  | [Two recoveries in one epoch both kept serving](tied-recovery-outside-placement.md) | Fixed |
|  | [The Python feed skipped events after `cursor="latest"`](python-feed-latest.md) | Fixed |
|  | [The Python feed moved the client to silent nodes](python-feed-rotation.md) | Fixed |
|  | [Forked Python workers returned each other's results](python-client-after-fork.md) | Fixed |
|  | [Python's `follow_feed` raised on slow shards](python-feed-on-slow-shards.md) | Fixed |
|  | [`events --follow --cursor latest` exited if it started in an outage](follow-latest-exits.md) | Fixed |
|  | [The feed still took an outage for latency, after a failed read or at its first request](feed-outage-as-latency.md) | Fixed |
|  | [`resend` exited with 3 for ever for the capture of a frozen payer](resend-capture-of-frozen-payer.md) | Fixed |
|  | [`resend` used up the ids of rows that pay a system account](resend-pays-system-accounts.md) | Fixed |
|  | [Markers from before a power loss hid a lost append](stale-markers-hide-lost-append.md) | Fixed, except within one boot: **not reached** |
| CL5 | [The feed delivered nothing from slow shards, and `events --follow` exited in an outage](CL5-feed-starves-on-slow-shards.md) | Fixed |
| CL6 | [A cancel ignored its timeout, and missed a payment at a slow shard or with an id that was ahead (CL6, CL7, CL10)](CL6-cancel-search.md) | Narrowed. A slow shard: **tried and failed**. An id that is ahead, and the timeout on slow disks: **not reached**. |
| CL11 | [A payer with a long statement could not cancel](CL11-cancel-times-out-on-long-statement.md) | Needs retries or `as_payer`: **tried and failed** |
|  | [A cancel said `cancelled` for a credit in statement lines that it had skipped](cancel-skips-statement-lines.md) | Fixed |
|  | [Python gave up on a slow audit, and on slow shards with an infinite timeout](python-slow-audit.md) | Fixed |
|  | [A cancel searched about 1,000 of its 8,192 required lines if they were archived](cancel-short-archived-page.md) | Fixed |
|  | [Concurrent cancels skipped a shard that had a majority](concurrent-cancels-skip-live-shard.md) | Fixed |
|  | [A payer's cancel of its own payroll row reported only another payer's transfer](cancel-of-own-payroll-row.md) | Fixed with `--as-payer`; without it: **shown unfixable** |
| TF1 | [Python's next cancel restarted its search on another node](TF1-python-cancel-leaves-checkpoint-node.md) | Fixed for a `timeout` above 10 s; the rest: **not reached** |
| TF2 | [A payer's cancel needed archived lines from before its id](TF2-cancel-needs-archived-lines-before-id.md) | Fixed |
| TF3 | [Two concurrent first `set-archive` commands wrote two markers](TF3-concurrent-set-archive-writes-two-markers.md) | Fixed |
|  | [A `mint` token's cancel of `issuer` missed a burn](mint-token-cancel-misses-burn.md) | Fixed |
| CL12 | [The feed took an outage for a shard's latency](CL12-feed-records-outage-as-latency.md) | Fixed |
| OP4 | [A former replica counted toward an intact majority](OP4-former-replica-blocks-recovery.md) | Fixed |
| OP5 | [A follower with a full disk lost history in a move, and made a backup that did not restore (OP5, OP6)](OP5-copy-by-full-follower.md) | Fixed; a manifest node over unwritten segments: **not reached** |
| OP7 | [`resend` withheld a split's lost leg if its first payee had closed](OP7-split-leg-withheld-for-paid-payee.md) | Fixed |
| OP8 | [`remove-node` dropped a retained history from view](OP8-removal-hides-retained-history.md) | Fixed, except for a node that is down: **not reached** |
| OP9 | [A waiting `drain-node` did not return after `--cancel`](OP9-drain-waits-after-cancel.md) | Fixed |
|  | [`remove-node` missed the retained history of a node that had just restarted](removal-after-restart-misses-retained-history.md) | Fixed, except in the tick after a retention: **not reached** |
|  | [A drain whose reply was lost was applied again after a confirmed `--cancel`](map-change-reapplied-after-lost-reply.md) | Fixed |
|  | [`restore` reported a recovery between backups of 0.2.0 and 0.3.0](restore-refused-after-upgrade.md) | Fixed |
|  | [`restore` accepted the backup's store as the archive](restore-accepts-backup-store-as-archive.md) | Fixed, except with another cluster's marker: **not reached** |
| REC1 | [Refunds that waited for a failover of their destination paid congestion fees](REC1-late-offers-cause-fees.md) | Fixed |
| REC2 | [With slow commits, a time up to 5 s ahead was not waited for](REC2-slow-commits-shorten-clock-wait.md) | Fixed |
| REC3 | [A leader that could not receive large packets kept its shard](REC3-leader-cannot-receive-large-packets.md) | Narrowed; the rest: **not reached** |
| CO1 | [A follower that missed another shard's appends kept a stalled leader from stepping down](CO1-unfit-follower-blocks-step-down.md) | Fixed |
| CO2 | [A shard that stopped in a joint configuration counted as electing indefinitely](CO2-joint-configuration-refuses-recovery.md) | Fixed |
| CO3 | [Following a refusal of `recover-shard --all` rewound working shards](CO3-refusal-remedy-rewinds-working-shards.md) | Fixed |
| CO4 | [A merged removal disconnected the only replica of the recovered shard 0](CO4-merged-removal-disconnects-survivor.md) | Fixed |
| CO6 | [A follower's blocked snapshot download keeps a stalled leader from stepping down](CO6-snapshot-download-blocks-step-down.md) | Fixed |
| CO7 | [On slow disks, the handover to the preferred leader fails repeatedly](CO7-slow-sync-handover-loop.md) | Fixed |
| HO1 | [After a failover on slow disks, no client found the new leader](HO1-slow-leader-is-never-found.md) | Fixed |
| HO2 | [Healthy leaders stepped down on saturated links](HO2-step-down-on-saturated-links.md) | Fixed |
| TK1 | [A node behind a slow inbound link kept its leaderships, and credits took over a minute](TK1-slow-inbound-link-delays-credits.md) | Narrowed; the rest: **not reached** |
| TK2 | [Disk stalls that had ended delayed the step-down for a network fault](TK2-past-disk-stalls-delay-step-down.md) | Fixed |
| TK3 | [Leaderships moved to a node with a slow outbound link](TK3-leaderships-move-to-slow-node.md) | Narrowed; the rest: **not reached** |
|  | [The recovery survey waited only 2 s for a node](lead-survey-ignores-timeout.md) | Fixed |
|  | [The recovery survey ignored the votes of compared copies and of logs with a gap](lead-survey-ignores-restricted-voters.md) | Fixed, except before a log repair: **not reached** |
|  | [The check for a replaced machine made witnesses answer too late](identity-check-delays-witnesses.md) | Fixed below a round trip of about 130 ms; the rest: **not reached** |
|  | [The documented move was refused if the archive had held backups](move-refused-for-copied-backup-marker.md) | Fixed |
|  | [A dead payee shard stopped a payroll run](dead-payee-shard-stops-payroll.md) | Narrowed; the rest: **tried and failed** |
|  | [A payroll beyond its memory limit exited with 4](payroll-memory-limit-exits-as-unknown.md) | Fixed |
|  | [`repair-archive --all` reported lost history that two nodes held](refill-misses-local-segments.md) | Fixed |
|  | [The steps after a restore paid a rejected payroll row](rerun-pays-a-row-whose-rejection-was-lost.md) | Narrowed; the rest: **shown unfixable** |
|  | [`resend` paid a retried row twice after an older rewind](resend-pays-a-row-after-an-old-rewind.md) | Narrowed; the rest: **tried and failed** |
|  | [`resend` paid retried rows twice after a recovery from a replica that missed a restore](resend-misses-a-rewind-that-the-survivor-missed.md) | Fixed |
|  | [A batch's restored second payment to a payee blocked that payee for 7 days](second-payment-of-a-batch-blocks-its-payee.md) | Fixed |
|  | [The simulator's checker read a ledger that was in a job](checker-reads-ledger-in-job.md) | Fixed |
|  | [`recover-shard --node` rewound a working shard during a leadership transfer](recovery-during-leadership-transfer.md) | Fixed |
|  | [Tests paid with random ids that could collide with archived ones](test-ids-collide-with-archived-ones.md) | Fixed |
|  | [A test took one page of the feed for the whole feed](test-reads-one-feed-page.md) | Fixed |
|  | [On a slow machine, the promise check never read the end of the events](test-never-reads-the-end-of-the-events.md) | Fixed |
|  | [The benchmark's checker counted a receipt's delay from before its commit](checker-counts-delay-before-the-commit.md) | Fixed |
|  | [A test's HTTP load filled the generator's pool during a slow failover](test-http-load-fills-the-pool.md) | Fixed |
|  | [A test required an overload by HTTP resends to end on any machine](test-requires-a-resend-storm-to-end.md) | Node fixed in part, and test replaced; the rest is [K2](K2-handshakes-sustain-overload.md): **tried and failed** |
|  | [Tests assumed that a load leaves the preferred leader unchanged](tests-assume-a-fixed-preferred-leader.md) | Fixed |
| CL9 | [`resend` paid both ids of a retried row after a recovery and one restore](CL9-resend-pays-twice-after-hidden-rewind.md) | Fixed |
|  | [A statement that spanned a recovery kept a lost balance](statement-spans-recovery.md) | Fixed |
|  | [An audit that spanned a recovery reported missing money](audit-spans-recovery.md) | Fixed |
| CL1 | [Padded and escaped external ids paid the wrong account](CL1-padded-and-escaped-external-ids.md) | Fixed |
| CL3 | [Payroll reported rows as `overloaded` that an earlier attempt paid](CL3-payroll-reports-paid-rows-as-overloaded.md) | Fixed |
| CL8 | [A leader's clock jump made a fresh batch count as a day old](CL8-clock-jump-ages-payroll-batch.md) | Fixed |
| CL4 | [A run that the memory limit refused left chunks that blocked the next batch](CL4-refused-payroll-blocks-later-batches.md) | Fixed |
|  | [A recovery of shard 0 reverted the archive and the removal of a node](recovery-reverts-map-changes.md) | Narrowed. The removal: **tried and failed**. The move of the archive: **not reached**. |
|  | [`recover-shard --all` skipped shards that had just lost their majority](recovery-skips-shard-with-stale-leader.md) | Fixed |
|  | [`recover-shard` exited with 3 when the chosen node was still starting](recovery-on-starting-node-exits-3.md) | Fixed |
|  | [External ids with padding on both sides slowed payroll down](centered-ids-slow-payroll.md) | Fixed |
|  | [`recover-shard` did not wait for a cut-off node, and lost a payment](recovery-skips-cut-off-node.md) | Fixed |
|  | [`recover-shard` forgot a node that stopped during its wait](recovery-forgets-surveyed-node.md) | Fixed |
|  | [The late refusal of a drill's map made a revoked token valid again](late-refusal-drops-merged-revocation.md) | Narrowed; the rest: **not reached** |
|  | [Clients cannot find a leader outside the placement while the placed nodes are down](leader-outside-placement-not-found.md) | Fixed |
|  | [With TLS, clients refused a removed node that the shards were recovered from](client-refuses-recovered-survivor.md) | Fixed |
|  | [`add-node` could not finish after a recovery had reverted an addition](add-node-after-reverted-addition.md) | Fixed |
|  | [The runbook ran `remove-node` before the replacement was ready](runbook-removes-before-replacement-is-ready.md) | Fixed |
|  | [Repeated restarts of a replica with a log gap delay the election](restarts-with-log-gap-delay-election.md) | Fixed |
|  | [A recovery reused freeze versions](recovery-reuses-freeze-versions.md) | Fixed |
|  | [An incomplete split stays `unknown` if a missing leg's payee is closed or lost](incomplete-split-stays-unknown.md) | Open: **tried and failed** |
|  | [A recovered shard stayed closed if its reports always arrived during a peer's seal](report-during-seal-never-confirmed.md) | Fixed |
|  | [`recover-shard` answered before the recovery was durable](recovery-not-durable.md) | Fixed |
|  | [An interrupted recovery left a replica outside the placement forever](interrupted-recovery-leaves-replica.md) | Fixed |
|  | [A first state serves if its only witness was redeployed earlier](first-state-redeployed-on-every-witness.md) | Narrowed; the rest is [N3](N3-redeployed-first-state.md): **shown unfixable** |
|  | [With a wrong clock, each former replica stopped one recovery](each-replica-stops-a-recovery.md) | Narrowed; the rest: **not reached** |
| UC1 | [While disks were slow, a shard whose leader had stopped elected no other](UC1-no-election-on-slow-disks.md) | Narrowed; the rest: **not reached** |
| UW6 | [A restarted voter waited up to a minute for an election](UW6-restarted-voter-waits-for-election.md) | Fixed |
| UW7 | [A resumed original stopped a shard although every node ran](UW7-resumed-original-stops-complete-shard.md) | Fixed |
| UX1 | [A voter that keeps restarting prevents an election on slow disks](UX1-restarting-voter-prevents-election.md) | Narrowed; the rest: **tried and failed** |
| UR1 | [A delayed recovery aborted one that was commanded later, from a newer log](UR1-delayed-recovery-aborts-later-one.md) | Fixed, except that a recovery still wins unless an unknown epoch provably holds all that it keeps: **not reached** |
| UR2 | [While one shard was stalled, every cancel failed](UR2-stalled-shard-fails-every-cancel.md) | Fixed |
| UR3 | [A rollback that was reported during a pending recovery was forgotten at a restart](UR3-pending-recovery-forgets-rollback.md) | Fixed |
| UR4 | [A repeated `recover-shard` exited with 1 beside a recovery that later rewound the shard](UR4-repeat-refuses-committed-recovery.md) | Narrowed. A restart before the revert: **tried and failed**. A node that is cut off: **shown unfixable**. |
| UZ1 | [A reconciling shard hid a later pending recovery](UZ1-reconciling-shard-hides-pending-recovery.md) | Fixed, with the limits of UR1 (**not reached**) and UR4 (**tried and failed**, **shown unfixable**) |
| UZ2 | [`recover-shard` joined the earlier of two pending recoveries, and exited with 0](UZ2-joined-recovery-hides-later-one.md) | Fixed, with the limits of UR1 (**not reached**) and UR4 (**tried and failed**, **shown unfixable**) |
| VO1 | [A pending recovery that `recover-shard` had listed won later, by its clock](VO1-listed-pending-recovery-wins-by-clock.md) | Fixed; a pending recovery that completes out of the leader's reach still stops the shard: **not reached** |
| VX1 | [An epoch that was raised above a pending recovery outlives its wrong clock](VX1-raised-epoch-outlives-wrong-clock.md) | Open: **not reached** |
| VX2 | [Two commands that listed the same pending recovery got one epoch](VX2-listed-pending-recovery-ties-epochs.md) | Fixed |
| VX3 | [A snapshot write of over 8 s makes a recovery command exit with 4](VX3-slow-write-exceeds-default-timeout.md) | No bug: a documented cost of [VR2](VR2-leader-wait-too-short.md) |
| VR1 | [A delayed recovery aborted a later one whose further commits were not events](VR1-containment-check-ignores-other-changes.md) | Fixed, except for an external id: **not reached** |
| VR2 | [A written recovery stopped waiting for a leader too early (VR2, VR3)](VR2-leader-wait-too-short.md) | Fixed; the rest is [UR4](UR4-repeat-refuses-committed-recovery.md): **shown unfixable** |
|  | [A recovery without space for the WAL was never aborted](full-wal-never-aborts-recovery.md) | Fixed |
| UC2 | [On full disks, a closure neither completed nor reported `blocked_by`](UC2-closure-stalls-on-full-disks.md) | Fixed |
| UC3 | [A closed shard, and the audit, reported `no_leader`](UC3-closed-shard-reported-as-leaderless.md) | Fixed, except in a transfer's `reason`: **not reached** |
| UC4 | [After a recovery and a resend, a split's trace named the wrong first payee](UC4-split-trace-names-wrong-first-payee.md) | Fixed |
| UL1 | [Payroll paid workbook rows that their colors hid](UL1-workbook-row-hidden-by-color.md) | Fixed; the rest is [W2](W2-number-too-wide-for-its-column.md): **tried and failed**, **not reached** |
| UL2 | [The search showed an open hold as "No outcome", and an old credit as cancelled](UL2-open-hold-and-old-credit-misreported.md) | Fixed |
| UL3 | [`resend` paid a retried row again to the payee's former account](UL3-resend-pays-former-account.md) | Fixed |
| UP1 | [`resend` spent the funds of the salaries that it withheld](UP1-resend-spends-withheld-funds.md) | Fixed |
| UP2 | [The file did not pay a withheld row whose rejection was in the backup](UP2-file-does-not-pay-withheld-retry.md) | Fixed |
| UP3 | [New references for rejected rows skipped the repeat guard](UP3-new-references-skip-repeat-guard.md) | Fixed |
| UP4 | [Payroll refused legible workbooks and ordinary titles](UP4-legible-payroll-files-refused.md) | Fixed |
| UP5 | [After a recovery, the file of the withheld salaries was refused](UP5-file-of-withheld-salaries-is-refused.md) | Fixed |
| UL4 | [`--retry-rejected` skipped the repeat guard](UL4-retry-skips-repeat-guard.md) | Fixed |
| VL1 | [The resumption of an interrupted `--retry-rejected` skipped the repeat guard](VL1-interrupted-retry-skips-repeat-guard.md) | Fixed |
| VL2 | [A plain rerun during `--retry-rejected` left the paid batch `incomplete`](VL2-rerun-during-retry-leaves-batch-incomplete.md) | Fixed |
| VL3 | [Each `--retry-rejected` stores the unchanged file again](VL3-retries-exhaust-payroll-memory.md) | Open: **not reached** |
| VP1 | [Another opening of its batch hid later batches from an interrupted retry](VP1-reopening-hides-later-batch-from-retry.md) | Fixed, except beside a concurrent run: **not reached** |
| VP2 | [A rerun with a pending row during a retry left the paid batch `incomplete`](VP2-rerun-with-pending-rows-leaves-batch-incomplete.md) | Narrowed; the rest is [VZ1](VZ1-completion-marks-unpaid-second-file-complete.md): **not reached** |
| VP3 | [Payroll paid an amount that a rule with both colors hid](VP3-rule-with-both-colors-hides-paid-amount.md) | Fixed, except under a color scale: **not reached** |
| VP4 | [A year in its amount cell made a payment above the header a title](VP4-amount-from-2020-to-2099-skipped-as-title.md) | Fixed, except for amounts that have the form of a date: **not reached** |
| VP5 | [A legible highlight below another conditional rule is refused](VP5-legible-highlights-are-refused.md) | Open, with the remedy in the message: **not reached** |
| VZ1 | [One file's completion left a batch `complete` whose second file was mostly unpaid](VZ1-completion-marks-unpaid-second-file-complete.md) | Narrowed. A second file that has paid nothing, and VP2 in a batch with other paid rows: **not reached**. |
| VZ2 | [While the shard's clock stands still, a resumed retry is refused because of an earlier batch](VZ2-stalled-shard-clock-refuses-resumed-retry.md) | Documentation corrected |
| VZ3 | [A legible highlight is refused for the color of an unused section of its number format](VZ3-unused-red-section-refuses-highlight.md) | Open: **not reached** |
| VZ4 | [Beside a year, some amounts are skipped, and some periods and times are refused](VZ4-amounts-and-titles-beside-a-year.md) | Open: **not reached** |
| VZ5 | [Payroll paid an amount that the color of its format's text section hid](VZ5-text-section-color-hides-paid-amount.md) | Fixed |
| VQ1 | [A second file whose rows were all rejected shows as `complete`](VQ1-rejected-second-file-is-complete.md) | Open, as VZ1: **not reached** |
| VQ2 | [A row is paid although a rule and a number format hide its name](VQ2-doubly-hidden-name-is-paid.md) | Open: **not reached** |
| UL5 | [Payroll dropped an existing payee as a title or a signature](UL5-payee-skipped-as-title.md) | Fixed, except for a row without an amount: **not reached** |
|  | [Payroll took an amount such as `R50` for the code of a title](amount-with-currency-letter-skipped-as-title.md) | Fixed, except for an amount that equals a code: **not reached** |
|  | [Payroll paid a row that one conditional rule hid on the fill of another](rule-hides-text-on-fill-of-another-rule.md) | Fixed |
| UL6 | [Payroll paid `USD.50` as 50.00](UL6-point-after-currency-code.md) | Fixed |
| UL7 | [A client that was generated from 0.2.0 failed on the new event kinds](UL7-generated-client-fails-on-new-event-kinds.md) | Upgrade step added; a client that is not regenerated: **not reached** |
| UL8 | [`resend` withholds a lost payment and its refund](UL8-resend-withholds-payment-and-refund.md) | Fixed |
| UY1 | [The reservation for withheld rows blocks the transfer that would fund them](UY1-reservation-blocks-funding-transfer.md) | Open: **tried and failed** |
| UY2 | [A withheld file that was paid in stages is unfunded](UY2-file-paid-in-stages-is-unfunded.md) | Open: **tried and failed** |
| UO1 | [A recovery that waited for disk space was reported as refused, and later rewound a working shard](UO1-pending-recovery-rewinds-later.md) | Narrowed; the rest is [UR4](UR4-repeat-refuses-committed-recovery.md): **tried and failed**, **shown unfixable** |
| UO2 | [An overtaken `set-archive` exited with 0 and reactivated the retired store](UO2-overtaken-set-archive.md) | Fixed, except for a write that is in flight: **not reached** |
| UO3 | [`backup list` exited with 1 during an outage of the store](UO3-backup-list-outage.md) | Fixed |
| UO4 | [A failed `add-node` left a partial directory](UO4-partial-node-directory.md) | Fixed |
| UO5 | [`restore` chose between two backups of 0.2.0 that a recovery separates](UO5-restore-across-0.2.0-recovery.md) | Fixed |
| UO6 | [An interrupted `restore --export` never wrote the export](UO6-interrupted-restore-lacks-export.md) | Fixed |
| UO7 | [The advice after a drill's contact stopped a cluster of two nodes](UO7-drill-advice-stops-two-nodes.md) | Fixed for running nodes; the rest is [that of the clones](clone-marks-original-as-replaced.md): **not reached** |
|  | [A drill's map splits the cluster between two maps](drill-map-splits-cluster.md) | Open: **tried and failed** |
| UM1 | [The voters adopted a drill's map if their leader was added after the copy](UM1-added-leader-adopts-drill-map.md) | Fixed |
| UM2 | [A majority ignores the revocation of a recovery whose node is lost](UM2-majority-ignores-recovered-revocation.md) | Open: **tried and failed** |
| VM1 | [The merge of a recovery's revocations left no admin token](VM1-merge-leaves-no-admin-token.md) | Fixed by undoing its cause; a restart of all nodes during a split has the same effect: **not reached** |
| VM2 | [A drill that had replaced a voter ended live tokens](VM2-drill-ends-live-tokens.md) | Fixed by undoing its cause |
| VM3 | [With two maps, `token revoke` exited with 0 while a shard still paid with the token](VM3-revocation-confirmed-by-another-map.md) | Fixed |
|  | [A node with an ignored map never received a live revocation that it had missed](ignored-map-misses-live-revocation.md) | Fixed |
| VO2 | [In a split between two maps, a drill's token pays and cannot be revoked](VO2-split-map-hides-drill-token.md) | Open, with a documented remedy: **not reached** |
|  | [Closures took 5 blocks, where the documentation said 2 to 4](closure-takes-five-blocks.md) | Documentation corrected |
|  | [`resend` ignored a column such as `Refund_of`](resend-ignores-misspelled-column.md) | Fixed |
|  | [A payroll that failed in its guards kept an earlier `--results` file](payroll-keeps-stale-results.md) | Fixed |
|  | [A concurrent debit gets a resent transfer rejected](resend-races-with-live-debits.md) | Fixed |
|  | [`resend` withholds the refund of a row that a rerun has paid](resend-withholds-refund-of-rerun-row.md) | Open: **not reached** |
