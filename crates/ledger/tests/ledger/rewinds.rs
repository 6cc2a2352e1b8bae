//! A shard that comes back with an old state: detection and reconciliation.

use bursa_protocol::*;

use crate::harness::*;

/// Pays from account 0 on shard 0 to account 1 on shard 1.
fn send_transfer(cluster: &mut Cluster, id: u64, amount: Amount) -> &'static str {
    execute_transfer(cluster, create_transfer(id, 0, 1, amount))
}

fn execute_transfer(cluster: &mut Cluster, transfer: Transfer) -> &'static str {
    get_outcomes(&cluster.execute_transfers(&[transfer], Wait::Credited))
        .first()
        .unwrap_or(&"closed")
}

/// A rewind that the shard does not know of.
fn rewind_shard(cluster: &mut Cluster, index: ShardId, backup: Shard) {
    cluster.shards[index as usize] = backup;
    cluster.start_leader(index);
}

fn recover_shard(cluster: &mut Cluster, index: ShardId, backup: Shard) {
    cluster.shards[index as usize] = backup;
    cluster.recover_shard(index);
}

fn create_cluster(shard_count: u32) -> Cluster {
    let mut cluster = Cluster::new(shard_count, 100);
    cluster.run_blocks(2);
    cluster
}

fn create_account(cluster: &mut Cluster, shard: ShardId, prefix: &str) -> Option<AccountId> {
    let keys = (0..).map(|index: u32| format!("{prefix}-{index}"));
    let is_on_shard =
        |key: &String| get_external_id_shard(key, cluster.config.shard_count) == shard;
    let external_ids = keys.filter(is_on_shard).take(1).collect();
    match cluster.execute(shard, LedgerOperation::CreateAccounts { external_ids }) {
        Response::AccountsCreated(accounts) => Some(accounts[0].id),
        _ => None,
    }
}

fn get_recovery(cluster: &Cluster, shard: ShardId) -> RecoverySummary {
    cluster.get_ledger(shard).get_summary().recovery
}

/// Waits for the reconciliation, replays every message ever sent, and checks the books.
#[track_caller]
fn assert_reconciled(cluster: &mut Cluster, expected_adjustment: i128) {
    cluster.run_blocks(8);
    cluster.assert_reconciled();
    (0..cluster.network.sent.len()).for_each(|index| cluster.deliver_message(index));
    cluster.run_blocks(8);
    cluster.assert_reconciled();
    let audit = cluster.run_audit(cluster.network.sent.len() as u64);
    assert_eq!((audit.is_ok(), audit.recovery_adjustment), (true, expected_adjustment));
}

#[test]
fn a_recovery_of_either_end_keeps_a_credited_transfer_and_its_id() {
    for shard in [0, 1] {
        let mut cluster = create_cluster(2);
        send_transfer(&mut cluster, 1, 5);
        let backup = cluster.shards[shard as usize].clone();
        send_transfer(&mut cluster, 2, 30);
        recover_shard(&mut cluster, shard, backup);
        assert_reconciled(&mut cluster, 0);

        let results = cluster.execute_transfers(&[create_transfer(2, 0, 1, 30)], Wait::Saved);
        assert_eq!(
            results,
            [TransferResult::Credited { fee: 0, sequence: Some(1), replayed: true }]
        );
        assert_eq!([0, 1].map(|id| cluster.get_balance(id)), [BALANCE - 35, BALANCE + 35]);
        let summary = get_recovery(&cluster, shard);
        let expected_counts = if shard == 0 { (1, 0) } else { (0, 1) };
        assert_eq!((summary.restored_debit_count, summary.replayed_credit_count), expected_counts);
        assert_eq!(send_transfer(&mut cluster, 3, 1), "credited");
    }
}

#[test]
fn a_recovered_shard_is_closed_until_every_peer_has_answered() {
    let mut cluster = create_cluster(3);
    let backup = cluster.shards[0].clone();
    execute_transfer(&mut cluster, create_transfer(1, 0, 2, 30));
    cluster.stop_leader(2, false);
    recover_shard(&mut cluster, 0, backup);
    cluster.run_blocks(20);
    assert_eq!(execute_transfer(&mut cluster, create_transfer(1, 0, 3, 30)), "closed");
    assert_eq!(create_account(&mut cluster, 0, "customer"), None);
    let response = cluster.execute(0, LedgerOperation::GetAccounts { accounts: vec![0] });
    assert!(matches!(response, Response::Failed(RequestError::Unavailable(_))), "{response:?}");
    assert_eq!(
        execute_transfer(&mut cluster, create_transfer(1, 1, 0, 1)),
        "destination_unavailable"
    );
    assert_eq!(execute_transfer(&mut cluster, create_transfer(2, 1, 4, 1)), "credited");

    cluster.start_leader(2);
    assert_reconciled(&mut cluster, 0);
    assert_eq!(execute_transfer(&mut cluster, create_transfer(1, 0, 3, 30)), "id_conflict");
}

#[test]
fn an_unannounced_rewind_stops_only_the_rewound_shard_until_an_operator_acts() {
    for shard in [0, 1] {
        let mut cluster = create_cluster(2);
        let backup = cluster.shards[shard as usize].clone();
        send_transfer(&mut cluster, 1, 30);
        rewind_shard(&mut cluster, shard, backup);
        cluster.run_blocks(20);
        let witness = 1 - shard;
        assert_eq!(get_recovery(&cluster, shard).phase, RecoveryPhase::Rewound { witness });
        assert_eq!(get_recovery(&cluster, witness).phase, RecoveryPhase::Open);
        let [rewound, intact] = [shard, witness].map(AccountId::from);
        assert_eq!(
            execute_transfer(&mut cluster, create_transfer(9, rewound, rewound + 2, 1)),
            "closed"
        );
        assert_eq!(
            execute_transfer(&mut cluster, create_transfer(9, intact, rewound, 1)),
            "destination_unavailable"
        );

        let response = cluster.execute(shard, LedgerOperation::ResumePair { peer: witness });
        assert!(matches!(response, Response::Failed(RequestError::Unavailable(_))), "{response:?}");
        assert_eq!(get_recovery(&cluster, shard).phase, RecoveryPhase::Rewound { witness });

        cluster.recover_shard(shard);
        let response = cluster.execute(shard, LedgerOperation::ResumePair { peer: witness });
        assert!(
            matches!(response, Response::PairResumed(PairStatus { halted: false, .. })),
            "{response:?}"
        );
        assert_reconciled(&mut cluster, 0);
        assert_eq!([0, 1].map(|id| cluster.get_balance(id)), [BALANCE - 30, BALANCE + 30]);
    }
}

#[test]
fn diverged_streams_are_merged_and_a_resent_transfer_is_paid_once() {
    let mut cluster = create_cluster(2);
    let backup = cluster.shards[0].clone();
    send_transfer(&mut cluster, 1, 30);
    send_transfer(&mut cluster, 2, 4);
    cluster.network.blocked.extend([(0, 1), (1, 0)]);
    rewind_shard(&mut cluster, 0, backup.clone());
    let transfers =
        [(3, 700), (4, 8000), (1, 30)].map(|(id, amount)| create_transfer(id, 0, 1, amount));
    assert_eq!(get_outcomes(&cluster.execute_transfers(&transfers, Wait::Saved)), ["saved"; 3]);
    cluster.start_leader(0);
    cluster.network.blocked.clear();
    cluster.run_blocks(4);
    cluster.recover_shard(0);
    assert_reconciled(&mut cluster, 0);
    let expected = [BALANCE - 8734, BALANCE + 8734];
    assert_eq!([0, 1].map(|id| cluster.get_balance(id)), expected);

    // The search for a common point now has to pass the resume, where the checksum was replaced.
    recover_shard(&mut cluster, 0, backup);
    assert_reconciled(&mut cluster, 0);
    assert_eq!([0, 1].map(|id| cluster.get_balance(id)), expected);
}

/// The harness checks the quota of each block.
#[test]
fn a_flooded_shard_replays_the_receipts_of_a_recovered_source_within_its_quota() {
    for undelivered_count in [1, 60] {
        let mut cluster = create_cluster(4);
        let mut ids = 1..;
        let mut submit_transfers = |cluster: &mut Cluster, from, count| {
            let create_bid = |id| Transfer { max_fee: 100, ..create_transfer(id, from, 1, 1) };
            let transfers = ids.by_ref().take(count).map(create_bid);
            cluster.submit_transfers(&Vec::from_iter(transfers), Wait::Saved)
        };
        cluster.network.blocked.insert((0, 1));
        let request = submit_transfers(&mut cluster, 0, undelivered_count);
        assert_eq!(count_outcome(&cluster.wait_for_results(request), "saved"), undelivered_count);
        for block in 0..30 {
            submit_transfers(&mut cluster, 2, 200);
            submit_transfers(&mut cluster, 3, 200);
            if block == 15 {
                assert!(cluster.get_ledger(1).get_summary().credit_count > 1200);
                cluster.recover_shard(0);
                cluster.network.blocked.clear();
            }
            cluster.run_blocks(1);
        }
        assert_eq!(get_recovery(&cluster, 0).phase, RecoveryPhase::Open);
        cluster.run_blocks(10);
        assert_reconciled(&mut cluster, 0);
    }
}

#[test]
fn a_second_recovery_credits_nothing_twice() {
    let mut cluster = create_cluster(2);
    let backup = cluster.shards[0].clone();
    recover_shard(&mut cluster, 0, backup);
    cluster.run_blocks(200);
    cluster.execute_transfers(&[create_transfer(1, 0, 1, 700)], Wait::Saved);
    let backup = cluster.shards[0].clone();
    send_transfer(&mut cluster, 2, 30);
    recover_shard(&mut cluster, 0, backup);
    assert_reconciled(&mut cluster, 0);
    assert_eq!(cluster.get_balance(1), BALANCE + 700 + 30);
}

#[test]
fn both_ends_keep_whatever_either_still_holds() {
    for first_rewound in [0, 1] {
        let mut cluster = create_cluster(2);
        let older = cluster.shards[first_rewound as usize].clone();
        execute_transfer(&mut cluster, create_transfer(1, 0, 1, 30));
        execute_transfer(&mut cluster, create_transfer(1, 1, 0, 4));
        let newer = cluster.shards[1 - first_rewound as usize].clone();
        execute_transfer(&mut cluster, create_transfer(2, 0, 1, 700));
        recover_shard(&mut cluster, first_rewound, older);
        recover_shard(&mut cluster, 1 - first_rewound, newer);
        cluster.run_blocks(8);
        cluster.assert_reconciled();
        assert_eq!([0, 1].map(|id| cluster.get_balance(id)), [BALANCE - 26, BALANCE + 26]);
    }
}

#[test]
fn lost_credits_fund_lost_debits_and_the_recovery_account_pays_the_rest() {
    let mut cluster = create_cluster(3);
    let backup = cluster.shards[0].clone();
    execute_transfer(&mut cluster, create_transfer(1, 2, 0, 500));
    execute_transfer(&mut cluster, create_transfer(2, 3, 0, 70));
    execute_transfer(&mut cluster, create_transfer(3, 0, 1, BALANCE + 570));
    recover_shard(&mut cluster, 0, backup);
    assert_reconciled(&mut cluster, 70);
    assert_eq!([0, 3].map(|id| cluster.get_balance(id)), [0, BALANCE]);
    assert_eq!(get_recovery(&cluster, 0).shortfall, 70);
    let records = cluster.shards[0].history.records.iter();
    let shortfalls = records.filter(|record| record.kind == RecordKind::Shortfall);
    let expected = (create_transfer(3, 0, 1, 0).id, RECOVERY_ACCOUNT, 0, 70);
    assert_eq!(Vec::from_iter(shortfalls.map(|r| (r.id, r.from, r.to, r.amount))), [expected]);
}

#[test]
fn a_receipt_for_a_lost_account_reaches_no_other_customer() {
    let mut cluster = create_cluster(2);
    let backup = cluster.shards[1].clone();
    let lost = create_account(&mut cluster, 1, "first").unwrap();
    cluster.execute(0, LedgerOperation::GetQuote { destination: 1 });
    let unheard_of = create_account(&mut cluster, 1, "second").unwrap();
    cluster.network.blocked.extend([(0, 1), (1, 0)]);
    let results = cluster.execute_transfers(&[create_transfer(1, 0, lost, 9)], Wait::Saved);
    assert_eq!(get_outcomes(&results), ["saved"]);
    recover_shard(&mut cluster, 1, backup.clone());
    assert_eq!(create_account(&mut cluster, 1, "third"), None);
    cluster.network.blocked.clear();
    assert_reconciled(&mut cluster, 0);
    let account = cluster.get_ledger(1).get_account(lost).unwrap();
    assert_eq!((account.balance, account.external_id), (9, None));

    let third = create_account(&mut cluster, 1, "third").unwrap();
    assert_eq!(execute_transfer(&mut cluster, create_transfer(2, 0, third, 1)), "credited");
    assert_eq!(
        execute_transfer(&mut cluster, create_transfer(3, 0, unheard_of, 1)),
        "unknown_account"
    );
    let fourth = create_account(&mut cluster, 1, "fourth").unwrap();
    recover_shard(&mut cluster, 1, backup);
    cluster.run_blocks(8);
    let fifth = create_account(&mut cluster, 1, "fifth").unwrap();
    assert!(
        [lost, unheard_of, third, fourth, fifth].is_sorted_by(|earlier, later| earlier < later)
    );
    assert_eq!([lost, third].map(|id| cluster.get_balance(id)), [9, 1]);
}

/// Each recovery starts from the same backup, so all have the same `recovery_count`. A single shard
/// has no peer that knows of the earlier ones.
#[test]
fn a_recovery_reuses_no_freeze_version() {
    const CLOCK_OUT_OF_RANGE_MS: u64 = 1 << 41;
    for (shard_count, clock_offset_ms) in [1, 3]
        .into_iter()
        .flat_map(|shard_count| [(shard_count, 0), (shard_count, CLOCK_OUT_OF_RANGE_MS)])
    {
        let mut cluster = create_cluster(shard_count);
        cluster.clock_offset_ms = clock_offset_ms;
        let backup = cluster.shards[0].clone();
        let get_version =
            |cluster: &Cluster| cluster.get_ledger(0).get_account(0).unwrap().freeze_version;
        let mut used_versions = Vec::new();
        for _ in 0..4 {
            for _ in 0..2 {
                let freeze_version = get_version(&cluster);
                assert!(freeze_version < 1 << 53, "{freeze_version} is inexact as a JSON number");
                // Neither a new account nor a restart changes the version.
                create_account(&mut cluster, 0, &freeze_version.to_string()).unwrap();
                cluster.start_leader(0);
                let freeze =
                    LedgerOperation::SetFrozen { account: 0, frozen: true, freeze_version };
                let response = cluster.execute(0, freeze);
                assert_eq!(
                    response,
                    Response::Accounts(vec![cluster.get_ledger(0).get_account(0)])
                );
                assert_eq!(get_version(&cluster), freeze_version + 1);
                used_versions.push(freeze_version);

                let request = CloseRequest { account: 0, sweep_to: 3, may_sweep_frozen: true };
                for &freeze_version in &used_versions {
                    for delayed in [
                        LedgerOperation::SetFrozen { account: 0, frozen: false, freeze_version },
                        LedgerOperation::CloseAccount { request, freeze_version },
                    ] {
                        let conflict = Response::Failed(RequestError::FreezeVersionConflict(0));
                        assert_eq!(cluster.execute(0, delayed), conflict);
                    }
                }
            }
            recover_shard(&mut cluster, 0, backup.clone());
            cluster.run_blocks(8);
            cluster.assert_reconciled();
        }
    }
}

#[test]
fn a_lost_payer_that_no_peer_had_counted_is_recreated() {
    let mut cluster = create_cluster(2);
    let backup = cluster.shards[0].clone();
    let payer = create_account(&mut cluster, 0, "payer").unwrap();
    execute_transfer(&mut cluster, create_transfer(1, 0, payer, 50));
    execute_transfer(&mut cluster, create_transfer(2, payer, 1, 20));
    recover_shard(&mut cluster, 0, backup);
    assert_reconciled(&mut cluster, 20);
    assert_eq!(execute_transfer(&mut cluster, create_transfer(2, payer, 1, 20)), "credited");
    assert_eq!(execute_transfer(&mut cluster, create_transfer(3, 1, payer, 5)), "credited");
    cluster.run_blocks(2);
    assert_eq!([payer, 1].map(|id| cluster.get_balance(id)), [0, BALANCE + 15]);
    assert_eq!(cluster.get_ledger(0).get_account(payer).unwrap().debt, 15);
}

#[test]
fn a_loss_of_many_pages_and_entries_is_restored_through_leader_changes() {
    let mut cluster = Cluster::new(2, 100_000);
    let backup = cluster.shards[0].clone();
    for batch in 0..5 {
        for from in [0, 1] {
            let ids = batch * 10_000..(batch + 1) * 10_000;
            let transfers: Vec<_> =
                ids.map(|id| create_transfer(id, from, 1 - from, 1 + from)).collect();
            cluster.execute_transfers(&transfers, Wait::Credited);
        }
    }
    recover_shard(&mut cluster, 0, backup);
    while get_recovery(&cluster, 0).replayed_credit_count == 0 {
        cluster.run_tick();
    }
    assert!(get_recovery(&cluster, 0).replayed_credit_count < 50_000);
    (0..2).for_each(|shard| cluster.start_leader(shard));
    assert_reconciled(&mut cluster, 0);
    assert_eq!(cluster.get_balance(0), BALANCE + 50_000);
}

#[test]
fn a_shard_that_was_rewound_to_genesis_is_contradicted_before_its_peers_confirm_it() {
    for (payer, payee) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::new(2, 100);
        let genesis = cluster.shards[0].clone();
        let is_confirmed = |cluster: &Cluster| {
            let Shard { ledger, leader, .. } = &cluster.shards[0];
            leader.as_ref().unwrap().have_peers_confirmed(ledger)
        };
        assert_eq!(execute_transfer(&mut cluster, create_transfer(1, payer, payee, 5)), "credited");
        assert!(is_confirmed(&cluster));

        rewind_shard(&mut cluster, 0, genesis);
        for _ in 0..4 * TICKS_PER_BLOCK {
            cluster.run_tick();
            assert!(!is_confirmed(&cluster));
        }
        assert_eq!(get_recovery(&cluster, 0).phase, RecoveryPhase::Rewound { witness: 1 });
    }
}

#[test]
fn entry_times_do_not_follow_a_clock_that_goes_back() {
    let mut cluster = create_cluster(1);
    cluster.clock_offset_ms += 60_000;
    cluster.run_blocks(2);
    let expected_unix_ms = cluster.get_ledger(0).get_stamp().unix_ms;
    cluster.clock_offset_ms -= 60_000;
    cluster.start_leader(0);
    cluster.run_blocks(2);
    assert_eq!(cluster.get_ledger(0).get_stamp().unix_ms, expected_unix_ms);
}

/// Both pairs have resumed once and carried nothing, so only the skipped indexes tell them apart.
#[test]
fn a_shard_takes_no_account_count_from_a_recovery_that_it_has_not_resumed_with() {
    let mut cluster = create_cluster(2);
    let backups = cluster.shards.clone();
    cluster.recover_shard(0);
    cluster.run_blocks(10);
    let first_fork = cluster.shards[0].clone();
    rewind_shard(&mut cluster, 0, backups[0].clone());
    recover_shard(&mut cluster, 1, backups[1].clone());
    cluster.run_blocks(10);

    rewind_shard(&mut cluster, 0, first_fork);
    cluster.run_blocks(10);
    let skipped_account = 2001;
    assert_eq!(
        execute_transfer(&mut cluster, create_transfer(1, 0, skipped_account, 5)),
        "unknown_account"
    );
    assert_eq!(execute_transfer(&mut cluster, create_transfer(2, 0, 1, 5)), "credited");
}

/// Five payments of this amount exceed `Amount::MAX`.
const LARGE_AMOUNT: Amount = 4_000_000_000_000_000_000;

/// Mints `LARGE_AMOUNT` to the first account of `cycle`, sends it around five times, and recovers
/// shard 1 from before that.
fn recover_from_large_cycles(shard_count: u32, cycle: &[AccountId]) -> Cluster {
    let mut cluster = create_cluster(shard_count);
    execute_transfer(&mut cluster, create_transfer(1, ISSUER_ACCOUNT, cycle[0], LARGE_AMOUNT));
    let backup = cluster.shards[1].clone();
    for index in 0..5 * cycle.len() {
        let [from, to] = [index, index + 1].map(|index| cycle[index % cycle.len()]);
        let transfer = create_transfer(index as u64 + 1, from, to, LARGE_AMOUNT);
        assert_eq!(execute_transfer(&mut cluster, transfer), "credited");
    }
    recover_shard(&mut cluster, 1, backup);
    cluster
}

#[test]
fn lost_credits_whose_sum_overflows_a_balance_are_interleaved_with_its_debits() {
    for (shard_count, cycle) in [(2, &[0, 1][..]), (3, &[0, 1, 2]), (3, &[0, 1, 2, 4])] {
        let mut cluster = recover_from_large_cycles(shard_count, cycle);
        assert_reconciled(&mut cluster, 0);
        assert_eq!([0, 1].map(|id| cluster.get_balance(id)), [BALANCE + LARGE_AMOUNT, BALANCE]);
    }
}

/// The transfers from account 1 to account 3 are lost with their shard, so no debit makes room.
#[test]
#[should_panic(expected = "the shard waits for a credit that overflows a balance")]
fn known_issue_a_shard_stays_closed_if_lost_local_transfers_leave_over_64_bits_in_one_account() {
    let mut cluster = recover_from_large_cycles(2, &[0, 1, 3]);
    cluster.run_blocks(20);
    let phase = get_recovery(&cluster, 1).phase;
    assert_eq!(phase, RecoveryPhase::Open, "the shard waits for a credit that overflows a balance");
}

#[test]
fn the_audit_holds_when_the_replayed_burns_exceed_the_surviving_supply() {
    let mut cluster = create_cluster(2);
    let (genesis_supply, backup) = (cluster.run_audit(1).supply, cluster.shards[0].clone());
    let amount = genesis_supply as Amount + 60;
    execute_transfer(&mut cluster, create_transfer(1, ISSUER_ACCOUNT, 0, amount + 40));
    execute_transfer(&mut cluster, create_transfer(1, 0, 1, BALANCE + amount + 40));
    execute_transfer(&mut cluster, create_transfer(1, 1, ISSUER_ACCOUNT, amount));
    recover_shard(&mut cluster, 0, backup);
    assert_reconciled(&mut cluster, i128::from(amount) + 40);

    // This burns money that the recovery account created.
    execute_transfer(&mut cluster, create_transfer(2, 1, ISSUER_ACCOUNT, 40));
    let audit = cluster.run_audit(cluster.network.sent.len() as u64 + 1);
    assert_eq!((audit.is_ok(), audit.supply), (true, -100));
}

#[test]
fn an_audit_response_distinguishes_two_recoveries_from_one_state() {
    let get_last_recovery =
        |cluster: &mut Cluster| match cluster.execute(0, LedgerOperation::Audit { epoch: 0 }) {
            Response::Audit { last_recovery, .. } => last_recovery,
            response => panic!("{response:?}"),
        };
    let mut cluster = create_cluster(2);
    assert_eq!(get_last_recovery(&mut cluster), None);
    let backup = cluster.shards[0].clone();
    let [first, second] = [(); 2].map(|()| {
        recover_shard(&mut cluster, 0, backup.clone());
        cluster.run_blocks(8);
        let recovery = get_last_recovery(&mut cluster).unwrap();
        cluster.start_leader(0);
        assert_eq!(get_last_recovery(&mut cluster), Some(recovery));
        recovery
    });
    assert_eq!(first.recovery_count, second.recovery_count);
    assert_ne!(first, second);
}

#[test]
fn a_lost_key_returns_only_to_an_account_without_one_and_only_if_it_is_free() {
    let mut cluster = create_cluster(2);
    for shard in &mut cluster.shards {
        shard.leader.as_mut().unwrap().set_cluster_version(ClusterVersion::LATEST);
    }
    cluster.run_blocks(2);
    let create_key = |external_id: &str| AccountKey {
        group: Some(AccountGroup::House(0)),
        external_id: external_id.into(),
    };
    let create_restoration = |accounts: &[(AccountId, &str)]| LedgerOperation::RestoreAccountKeys {
        accounts: accounts.iter().map(|&(id, key)| (id, create_key(key))).collect(),
    };
    let create_opening = |external_id| LedgerOperation::CreateGroupAccounts {
        accounts: vec![NewAccount { key: create_key(external_id), asset: FIRST_ASSET }],
    };
    let backup = cluster.shards[0].clone();
    let [ann, bob, cy] =
        ["ann", "bob", "cy"].map(|it| create_account(&mut cluster, 0, it).unwrap());
    assert_eq!(execute_transfer(&mut cluster, create_transfer(1, 1, cy, 5)), "credited");
    recover_shard(&mut cluster, 0, backup);
    assert_reconciled(&mut cluster, 0);
    let other = create_account(&mut cluster, 0, "other").unwrap();

    let ineligible = [0, get_fee_account(0), other, other + 2].map(|id| (id, "ann"));
    let response = cluster.execute(0, create_restoration(&ineligible));
    assert_eq!(response, Response::ResolvedExternalIds(vec![None; 4]));
    let response = cluster.execute(0, create_restoration(&[(1, "ann")]));
    assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");

    // These share one entry.
    cluster.submit(0, create_opening("cy"));
    cluster.submit(0, create_restoration(&[(ann, "ann"), (ann, "bob"), (bob, "ann"), (cy, "cy")]));
    cluster.submit(0, create_restoration(&[(ann, "bob"), (bob, "ann")]));
    cluster.submit(0, create_opening("ann"));
    for _ in 0..2 {
        let operation = create_restoration(&[(ann, "ann"), (bob, "bob"), (cy, "cy")]);
        let expected = Response::ResolvedExternalIds(vec![Some(ann), Some(bob), Some(other + 2)]);
        assert_eq!(cluster.execute(0, operation), expected);
    }
    cluster.start_leader(0);
    let get_external_id = |id| cluster.get_ledger(0).get_account(id).unwrap().external_id;
    assert_eq!([ann, cy].map(get_external_id), [Some("ann".into()), None]);
    assert_reconciled(&mut cluster, 0);
}
