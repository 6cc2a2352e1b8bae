//! The outcome of each kind of transfer. Even accounts are on shard 0, odd ones on shard 1.

use bursa_ledger::{Leader, LeaderOptions, Ledger, Output};
use bursa_protocol::*;

use crate::harness::*;

/// `(id, from, to, amount, expected outcome)`.
type Row = (u64, AccountId, AccountId, Amount, &'static str);

/// Runs `rows` as one batch and as one request each. `changes` are the resulting balance changes.
#[track_caller]
fn check_transfers(rows: &[Row], changes: &[(AccountId, i64)]) {
    let transfers: Vec<_> = rows
        .iter()
        .map(|&(id, from, to, amount, _)| create_transfer(id, from, to, amount))
        .collect();
    for batch_length in [rows.len(), 1] {
        let mut cluster = Cluster::new(2, 100);
        let execute = |batch| cluster.execute_transfers(batch, Wait::Credited);
        let results: Vec<_> = transfers.chunks(batch_length).flat_map(execute).collect();
        assert_eq!(get_outcomes(&results), rows.iter().map(|row| row.4).collect::<Vec<_>>());
        for account in 0..cluster.config.account_count {
            let change =
                changes.iter().find(|change| change.0 == account).map_or(0, |change| change.1);
            assert_eq!(
                cluster.get_balance(account),
                BALANCE.strict_add_signed(change),
                "{account}"
            );
        }
        assert!(cluster.run_audit(1).is_ok());
        cluster.assert_settled();
    }
}

const FULL: i64 = BALANCE as i64;

#[test]
fn funded_transfers_move_money() {
    check_transfers(
        &[(1, 0, 2, 5, "credited"), (2, 0, 1, 7, "credited")],
        &[(0, -12), (2, 5), (1, 7)],
    );
}

#[test]
fn rejections_follow_their_precedence() {
    let rows = [
        (1, 0, 0, 0, "invalid_amount"),
        (2, 0, 1, SUPPLY_MAX + 1, "invalid_amount"),
        (3, 0, 1, u64::MAX, "invalid_amount"),
        (4, 200, 200, 1, "same_account"),
        (5, 200, 0, 1, "unknown_account"),
        (6, 0, 200, BALANCE + 1, "unknown_account"),
        (7, 0, 201, BALANCE + 1, "unknown_account"),
        (8, 0, u64::MAX, 1, "unknown_account"),
        (9, 0, get_fee_account(3), 1, "unknown_account"),
        (10, 0, 2, BALANCE + 1, "insufficient_funds"),
        (11, 0, 1, SUPPLY_MAX, "insufficient_funds"),
    ];
    check_transfers(&rows, &[]);
}

#[test]
fn each_transfer_sees_the_balance_left_by_the_previous_one() {
    let rows = [
        (1, 0, 1, BALANCE, "credited"),
        (2, 0, 2, 1, "insufficient_funds"),
        (3, 2, 0, 10, "credited"),
        (4, 0, 3, 10, "credited"),
        (5, 0, 3, 1, "insufficient_funds"),
    ];
    check_transfers(&rows, &[(0, -FULL), (1, FULL), (2, -10), (3, 10)]);
}

#[test]
fn an_id_moves_money_once_per_payer() {
    let rows = [
        (1, 0, 1, 5, "credited"),
        (1, 0, 1, 5, "credited"),
        (1, 0, 1, 6, "id_conflict"),
        (1, 0, 2, 5, "id_conflict"),
        (1, 2, 4, 3, "credited"),
        (1, 2, 4, 3, "credited"),
    ];
    check_transfers(&rows, &[(0, -5), (1, 5), (2, -3), (4, 3)]);
}

#[test]
fn a_rejection_is_final() {
    let rows = [
        (1, 0, 1, BALANCE + 1, "insufficient_funds"),
        (2, 2, 0, 1, "credited"),
        (1, 0, 1, BALANCE + 1, "insufficient_funds"),
    ];
    check_transfers(&rows, &[(0, 1), (2, -1)]);
}

#[test]
fn a_resend_returns_the_first_result_on_a_new_leader_with_a_full_disk() {
    let mut cluster = Cluster::new(2, 100);
    let transfers = [create_transfer(1, 0, 1, 5), create_transfer(2, 0, 1, 5)];
    let first = cluster.execute_transfers(&transfers[..1], Wait::Saved);
    assert_eq!(first, [TransferResult::Saved { fee: 0, sequence: 0, replayed: false }]);

    cluster.start_leader(0);
    cluster.shards[0].leader.as_mut().unwrap().set_disk_full(true);
    let results = cluster.execute_transfers(&transfers, Wait::Credited);
    assert_eq!(results[0], TransferResult::Credited { fee: 0, sequence: Some(0), replayed: true });
    assert_eq!(results[1].get_reason_name(), Some("disk_full"));
}

#[test]
fn cancel_settles_an_id_either_way() {
    let mut cluster = Cluster::new(2, 100);
    let (landed, late) = (create_transfer(1, 0, 2, 5), create_transfer(2, 0, 2, 5));
    cluster.execute_transfers(&[landed], Wait::Saved);
    let mut cancel = |id| cluster.execute(0, LedgerOperation::Cancel { from: 0, id });
    let cancelled =
        |replayed| TransferResult::Rejected { reason: RejectReason::Cancelled, replayed };

    let credited = TransferResult::Credited { fee: 0, sequence: None, replayed: true };
    assert_eq!(cancel(landed.id), Response::Cancelled(credited));
    assert_eq!(cancel(late.id), Response::Cancelled(cancelled(false)));
    assert_eq!(cancel(late.id), Response::Cancelled(cancelled(true)));
    assert_eq!(cluster.execute_transfers(&[late], Wait::Saved), [cancelled(true)]);
}

#[test]
fn a_cancel_for_an_unknown_payer_settles_nothing() {
    let mut cluster = Cluster::new(2, 100);
    let transfer = create_transfer(1, 1_000_000, 2, 5);
    let cancel = LedgerOperation::Cancel { from: transfer.from, id: transfer.id };
    let refusal = Response::Failed(RequestError::UnknownAccount(transfer.from));
    assert_eq!(cluster.execute(0, cancel.clone()), refusal);

    let rejected =
        |replayed| TransferResult::Rejected { reason: RejectReason::UnknownAccount, replayed };
    assert_eq!(cluster.execute_transfers(&[transfer], Wait::Saved), [rejected(false)]);
    assert_eq!(cluster.execute(0, cancel), Response::Cancelled(rejected(true)));
}

#[test]
fn a_cancel_on_a_full_disk_only_reports_an_outcome() {
    let mut cluster = Cluster::new(2, 100);
    let (landed, unused) = (create_transfer(1, 0, 2, 5), create_transfer(2, 0, 2, 5));
    cluster.execute_transfers(&[landed], Wait::Saved);
    cluster.shards[0].leader.as_mut().unwrap().set_disk_full(true);
    let mut cancel = |id| cluster.execute(0, LedgerOperation::Cancel { from: 0, id });
    assert!(matches!(cancel(landed.id), Response::Cancelled(TransferResult::Credited { .. })));
    assert_eq!(cancel(unused.id), Response::Failed(RequestError::DiskFull));
    cluster.shards[0].leader.as_mut().unwrap().set_disk_full(false);
    assert_eq!(cluster.execute_transfers(&[unused], Wait::Saved)[0].get_status_name(), "credited");
}

#[test]
fn account_creation_on_a_full_disk_only_replays() {
    let mut cluster = Cluster::new(1, 100);
    let create_accounts = |cluster: &mut Cluster, external_ids: &[&str]| {
        let external_ids = external_ids.iter().map(|&id| id.to_owned()).collect();
        match cluster.execute(0, LedgerOperation::CreateAccounts { external_ids }) {
            Response::AccountsCreated(accounts) => Ok((accounts[0].id, accounts[0].replayed)),
            Response::Failed(error) => Err(error),
            response => panic!("unexpected response {response:?}"),
        }
    };
    let (id, _) = create_accounts(&mut cluster, &["alice"]).unwrap();
    cluster.shards[0].leader.as_mut().unwrap().set_disk_full(true);
    assert_eq!(create_accounts(&mut cluster, &["alice"]), Ok((id, true)));
    assert_eq!(create_accounts(&mut cluster, &["alice", "bob"]), Err(RequestError::DiskFull));
    cluster.shards[0].leader.as_mut().unwrap().set_disk_full(false);
    assert_eq!(create_accounts(&mut cluster, &["bob"]), Ok((id + 1, false)));
}

#[test]
fn invalid_and_excess_requests_fail_at_once() {
    let options = LeaderOptions { queued_transfers_max: 2, ..LeaderOptions::default() };
    let mut cluster = Cluster::with_options(create_config(2, 100), options);
    let create_batch = |from, length| LedgerOperation::Transfer {
        transfers: vec![create_transfer(1, from, 2, 1); length],
        wait: Wait::Saved,
    };
    cluster.submit(0, create_batch(0, 2));
    let rows = [
        (create_batch(1, 1), "from 1 belongs to shard 1"),
        (create_batch(0, BATCH_LENGTH_MAX + 1), "batch length is 16385"),
        (create_batch(0, 1), "overloaded"),
        (LedgerOperation::CreateAccounts { external_ids: vec![String::new()] }, "external_id is 0"),
        (LedgerOperation::GetQuote { destination: 2 }, "destination is 2"),
        (LedgerOperation::ResumePair { peer: 0 }, "the shard itself"),
        (LedgerOperation::GetBalances { first_index: 0, limit: u32::MAX }, "limit is 4294967295"),
    ];
    for (operation, expected) in rows {
        let request = cluster.submit(0, operation);
        assert!(cluster.is_finished(request));
        let Response::Failed(error) = cluster.wait_for_request(request) else {
            panic!("{expected}")
        };
        assert!(error.to_string().contains(expected), "{error}");
    }
}

fn build_first_entry(config: LedgerConfig) -> Vec<u8> {
    let (ledger, now) = (Ledger::new(config, 0), Time::default());
    let mut leader = Leader::new(&ledger, LeaderOptions::default(), 1, now);
    let transfers = (1..5).map(|id| create_transfer(id, 0, id, 9 * id)).collect();
    let operation = LedgerOperation::Transfer { transfers, wait: Wait::Saved };
    leader.submit(0, operation, &mut Output::default());
    leader.build_entry(&ledger, &mut History::default(), now)
}

#[test]
fn a_replica_with_another_state_refuses_the_entry() {
    let config = create_config(2, 100);
    let entry = build_first_entry(config);
    let mut ledger = Ledger::new(config, 0);
    ledger.apply(&entry, &mut |_, _| {}).unwrap();
    for mut diverged in [ledger, Ledger::new(LedgerConfig { initial_balance: 999, ..config }, 0)] {
        let error = diverged.apply(&entry, &mut |_, _| {}).unwrap_err();
        assert!(error.to_string().contains("digest"), "{error}");
    }
}

#[test]
fn a_damaged_entry_is_refused_or_changes_the_digest() {
    let config = create_config(2, 100);
    let entry = build_first_entry(config);
    let apply = |entry: &[u8]| {
        let mut ledger = Ledger::new(config, 0);
        ledger.apply(entry, &mut |_, _| {}).map(|_| ledger.get_digest())
    };
    for bit in 0..8 * entry.len() {
        let mut damaged = entry.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_ne!(apply(&damaged), apply(&entry));
        assert!(apply(&entry[..bit / 8]).is_err());
    }
}

#[test]
fn a_truncated_or_foreign_snapshot_is_refused() {
    let mut cluster = Cluster::new(2, 100);
    cluster.execute_transfers(&[create_transfer(1, 0, 1, 5)], Wait::Saved);
    let mut snapshot = Vec::new();
    cluster.get_ledger(0).encode_snapshot(&mut snapshot);
    assert!(Ledger::decode_snapshot(cluster.config, 1, &snapshot).is_err());
    for length in 0..snapshot.len() {
        assert!(Ledger::decode_snapshot(cluster.config, 0, &snapshot[..length]).is_err());
    }
}

#[test]
fn a_saved_transfer_is_pending_at_its_source_until_it_is_credited() {
    let (mut cluster, transfer) = (Cluster::new(2, 100), create_transfer(7, 0, 1, 5));
    let find_payer = |cluster: &mut Cluster, payee, id| match cluster
        .execute(0, LedgerOperation::FindPendingPayment { payee, id })
    {
        Response::PendingPayment(record) => record.map(|record| record.from),
        response => panic!("{response:?}"),
    };
    cluster.run_blocks(2);
    cluster.stop_leader(1, false);
    assert_eq!(get_outcomes(&cluster.execute_transfers(&[transfer], Wait::Saved)), ["saved"]);
    assert_eq!(find_payer(&mut cluster, 1, transfer.id), Some(0));
    assert_eq!(find_payer(&mut cluster, 3, transfer.id), None);
    assert_eq!(find_payer(&mut cluster, 1, TransferId::max()), None);
    cluster.start_leader(1);
    cluster.run_blocks(20);
    assert_eq!(find_payer(&mut cluster, 1, transfer.id), None);
}
