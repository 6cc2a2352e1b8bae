//! Holds: their funds, their one ending, and their ids.

use bursa_ledger::{LeaderOptions, RequestId, TokenKey};
use bursa_protocol::HoldAction::{Capture, Create, Void};
use bursa_protocol::{
    ACCOUNT_HOLD_COUNT_MAX, AccountId, Amount, BATCH_LENGTH_MAX, ClusterVersion,
    HOLD_LIFETIME_MS_MAX, HoldAction, HoldResult, HoldState, ISSUER_ACCOUNT, LedgerConfig,
    LedgerOperation, RESERVED_ACCOUNT_HOLD_COUNT, RecordKind, RequestError, Response,
    SHARD_HOLD_COUNT_MAX, Transfer, TransferResult, Wait, get_shard,
};

use crate::harness::*;

const HOUR_MS: u64 = 3_600_000;
const WHOLE: Amount = Amount::MAX;

/// Payees on the shard of account 0, and on the other.
const PAYEES: [AccountId; 2] = [2, 1];

type Row = (HoldAction, Transfer);

fn create_hold(id: u64, to: AccountId, amount: Amount) -> Row {
    (Create, Transfer { max_fee: HOUR_MS, ..create_transfer(id, 0, to, amount) })
}

fn create_short_hold(id: u64, lifetime_ms: u64) -> Row {
    (Create, Transfer { max_fee: lifetime_ms, ..create_transfer(id, 0, 1, 100) })
}

fn create_capture(id: u64, amount: Amount) -> Row {
    (Capture, create_transfer(id, 0, 0, amount))
}

fn create_void(id: u64) -> Row {
    (Void, create_transfer(id, 0, 0, 0))
}

fn submit_rows(cluster: &mut Cluster, action: HoldAction, rows: Vec<Transfer>) -> RequestId {
    let shard = get_shard(rows[0].from, cluster.config.shard_count);
    cluster.submit(shard, LedgerOperation::Hold { action, rows, wait: Wait::Credited })
}

fn execute_row(cluster: &mut Cluster, (action, row): Row) -> TransferResult {
    let request = submit_rows(cluster, action, vec![row]);
    cluster.wait_for_results(request)[0]
}

/// Returns the reason of `result`, or its status if it has none.
fn get_outcome_name(action: HoldAction, result: TransferResult) -> &'static str {
    let status = HoldResult::from_row_result(action, result).get_status_name();
    result.get_reason_name().unwrap_or(status)
}

fn get_outcome(cluster: &mut Cluster, row: Row) -> &'static str {
    get_outcome_name(row.0, execute_row(cluster, row))
}

fn get_transfer_outcome(cluster: &mut Cluster, transfer: Transfer) -> &'static str {
    get_outcomes(&cluster.execute_transfers(&[transfer], Wait::Credited))[0]
}

fn get_cancel_outcome(cluster: &mut Cluster, id: u64) -> &'static str {
    let id = create_transfer(id, 0, 0, 0).id;
    match cluster.execute(0, LedgerOperation::Cancel { from: 0, id }) {
        Response::Cancelled(result) => get_outcomes(&[result])[0],
        response => panic!("{response:?}"),
    }
}

/// Returns the balance of account 0, and how much of it is held.
fn get_funds(cluster: &Cluster) -> (Amount, Amount) {
    let account = cluster.get_ledger(0).get_account(0).unwrap();
    (account.balance, account.held)
}

/// Runs `rows` one after another, then in one entry, and then in entries that are all in flight.
#[track_caller]
fn assert_outcomes(rows: &[(Row, &str)], expected_funds: (Amount, Amount)) {
    let config = LedgerConfig { block_interval_ms: 60_000, ..create_config(2, 100) };
    let options = LeaderOptions {
        pipelined_records_min: 0,
        entries_in_flight_max: 16,
        ..LeaderOptions::default()
    };
    for (tick_count, commit_ticks) in [(10, 1), (0, 1), (1, 20)] {
        let mut cluster = Cluster::with_options(config, options);
        cluster.run_blocks(1);
        cluster.commit_ticks = commit_ticks;
        let mut requests = Vec::new();
        for &((action, row), _) in rows {
            requests.push(submit_rows(&mut cluster, action, vec![row]));
            (0..tick_count).for_each(|_| cluster.run_tick());
        }
        for (request, (row, expected)) in requests.into_iter().zip(rows) {
            let outcome = get_outcome_name(row.0, cluster.wait_for_results(request)[0]);
            assert_eq!(outcome, *expected, "{row:?}, with {tick_count} ticks between requests");
        }
        assert_eq!(get_funds(&cluster), expected_funds);
        assert!(cluster.run_audit(1).is_ok());
        cluster.start_leader(0);
    }
}

#[test]
fn exactly_one_of_six_holds_exceeds_the_balance() {
    let get_expected = |id| if id < 5 { "held" } else { "insufficient_funds" };
    for to in PAYEES {
        let rows = (0..6).map(|id| (create_hold(id, to, BALANCE / 5), get_expected(id)));
        assert_outcomes(&Vec::from_iter(rows), (BALANCE, BALANCE));
    }
}

#[test]
fn a_capture_pays_once_and_releases_the_rest() {
    for to in PAYEES {
        let rows = [
            (create_hold(1, to, BALANCE), "held"),
            (create_capture(1, BALANCE + 1), "amount_exceeds_hold"),
            (create_capture(1, 0), "invalid_amount"),
            (create_capture(1, 300), "credited"),
            (create_capture(1, 300), "credited"),
            (create_capture(1, 200), "hold_captured"),
            (create_capture(1, WHOLE), "hold_captured"),
            (create_void(1), "hold_captured"),
            (create_hold(1, to, BALANCE), "held"),
            (create_hold(1, to, 300), "id_conflict"),
            (create_hold(2, to, BALANCE - 300), "held"),
            (create_capture(2, WHOLE), "credited"),
            (create_capture(2, BALANCE - 300), "credited"),
        ];
        assert_outcomes(&rows, (0, 0));
    }
}

#[test]
fn a_voided_hold_never_pays_or_returns() {
    let rows = [
        (create_hold(1, 1, BALANCE), "held"),
        (create_void(1), "voided"),
        (create_void(1), "voided"),
        (create_capture(1, 1), "hold_voided"),
        (create_hold(1, 1, BALANCE), "held"),
        (create_hold(2, 1, BALANCE - 7), "held"),
    ];
    assert_outcomes(&rows, (BALANCE, BALANCE - 7));
}

#[test]
fn an_ending_that_overtakes_its_hold_prevents_it() {
    let rows = [
        (create_void(1), "unknown_hold"),
        (create_hold(1, 1, 5), "cancelled"),
        (create_capture(2, 5), "unknown_hold"),
        (create_hold(2, 1, 5), "cancelled"),
        (create_capture(2, 5), "unknown_hold"),
    ];
    assert_outcomes(&rows, (BALANCE, 0));
}

#[test]
fn a_hold_is_checked_like_a_transfer() {
    let rows = [
        (create_hold(1, 1, 0), "invalid_amount"),
        (create_hold(2, 0, 1), "same_account"),
        (create_hold(3, 1000, 1), "unknown_account"),
        (create_hold(4, 1001, 1), "unknown_account"),
        (create_hold(1, 1, 0), "invalid_amount"),
        (create_capture(1, WHOLE), "unknown_hold"),
    ];
    assert_outcomes(&rows, (BALANCE, 0));

    let mut cluster = Cluster::new(2, 100);
    let invalid =
        [0, HOLD_LIFETIME_MS_MAX + 1].map(|lifetime_ms| create_short_hold(1, lifetime_ms));
    for (action, row) in invalid.into_iter().chain([create_hold(1, ISSUER_ACCOUNT, 1)]) {
        let request = submit_rows(&mut cluster, action, vec![row]);
        let response = cluster.wait_for_request(request);
        assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");
    }
}

#[test]
fn a_transfer_spends_only_what_is_available() {
    let mut cluster = Cluster::new(2, 100);
    execute_row(&mut cluster, create_hold(1, 1, BALANCE - 10));
    let transfers = [(2, 1, 11), (3, 2, 11), (4, ISSUER_ACCOUNT, 11), (5, 1, 10)]
        .map(|(id, to, amount)| create_transfer(id, 0, to, amount));
    let outcomes = get_outcomes(&cluster.execute_transfers(&transfers, Wait::Credited));
    assert_eq!(outcomes[..3], ["insufficient_funds"; 3]);
    assert_eq!((outcomes[3], get_funds(&cluster)), ("credited", (BALANCE - 10, BALANCE - 10)));
    let balances = cluster.execute(0, LedgerOperation::GetBalances { first_index: 0, limit: 2 });
    assert_eq!(balances, Response::Balances(vec![BALANCE - 10, BALANCE]));
}

#[test]
fn holds_and_transfers_never_answer_for_each_other() {
    let mut cluster = Cluster::new(2, 100);
    assert_eq!(get_transfer_outcome(&mut cluster, create_transfer(1, 0, 1, 5)), "credited");
    for row in [create_hold(1, 1, 5), create_capture(1, 5), create_void(1)] {
        assert_eq!(get_outcome(&mut cluster, row), "id_conflict");
    }
    for row in [create_hold(2, 1, 5), create_capture(2, 5), create_hold(3, 1, 5), create_void(3)] {
        execute_row(&mut cluster, row);
        let transfer = Transfer { id: row.1.id, ..create_transfer(0, 0, 1, 5) };
        assert_eq!(get_transfer_outcome(&mut cluster, transfer), "id_conflict");
    }
    assert_eq!(get_funds(&cluster), (BALANCE - 10, 0));
}

#[test]
fn a_cancel_voids_an_open_hold_and_reports_a_capture() {
    let mut cluster = Cluster::new(2, 100);
    for row in [create_hold(1, 1, 5), create_hold(2, 1, 7), create_capture(2, 6)] {
        execute_row(&mut cluster, row);
    }
    let outcomes = [1, 1, 2].map(|id| get_cancel_outcome(&mut cluster, id));
    assert_eq!(outcomes, ["hold_voided", "hold_voided", "credited"]);
    assert_eq!(get_outcome(&mut cluster, create_capture(1, 5)), "hold_voided");
    assert_eq!(get_funds(&cluster), (BALANCE - 6, 0));
}

#[test]
fn a_freeze_delays_a_capture_and_allows_a_void() {
    let mut cluster = Cluster::new(2, 100);
    for id in [1, 2] {
        execute_row(&mut cluster, create_hold(id, 1, 5));
    }
    cluster.execute(0, LedgerOperation::SetFrozen { account: 0, frozen: true, freeze_version: 0 });
    let result = execute_row(&mut cluster, create_capture(1, 5));
    assert_eq!(result.get_status_name(), "retry_later");
    assert_eq!(get_outcome(&mut cluster, create_void(2)), "voided");
    assert_eq!(get_outcome(&mut cluster, create_hold(3, 1, 5)), "account_frozen");
    cluster.execute(0, LedgerOperation::SetFrozen { account: 0, frozen: false, freeze_version: 1 });
    assert_eq!(get_outcome(&mut cluster, create_capture(1, 5)), "credited");
}

#[test]
fn a_hold_expires_in_the_log_and_a_clock_that_goes_back_does_not_revive_it() {
    let mut cluster = Cluster::new(2, 100);
    for row in [create_short_hold(1, 1_200), create_short_hold(2, 2_100)] {
        execute_row(&mut cluster, row);
    }
    assert_eq!(get_funds(&cluster), (BALANCE, 200));
    cluster.run_blocks(3);
    assert_eq!(get_funds(&cluster), (BALANCE, 100));

    // No seal precedes this capture.
    cluster.clock_offset_ms = HOUR_MS;
    assert_eq!(get_outcome(&mut cluster, create_capture(2, 1)), "hold_expired");
    cluster.clock_offset_ms = 0;
    cluster.start_leader(0);
    for id in [1, 2] {
        let expected =
            HoldResult::Held { state: HoldState::Expired, expires_at_ms: None, replayed: true }
                .to_row_result();
        assert_eq!(execute_row(&mut cluster, create_short_hold(id, HOUR_MS)), expected);
        assert_eq!(get_outcome(&mut cluster, create_capture(id, 1)), "hold_expired");
        assert_eq!(get_outcome(&mut cluster, create_void(id)), "hold_expired");
    }
    assert_eq!(get_funds(&cluster), (BALANCE, 0));

    // The log's time now stands still for an hour.
    execute_row(&mut cluster, create_short_hold(3, 2_000));
    cluster.run_blocks(4);
    assert_eq!(get_funds(&cluster), (BALANCE, 100));
    cluster.run_blocks(3);
    assert_eq!(get_funds(&cluster), (BALANCE, 0));
}

#[test]
fn a_capture_that_meets_congestion_keeps_its_hold() {
    let mut cluster = Cluster::new(2, 4);
    let mut next_id = 1000;
    let mut submit_flood = |cluster: &mut Cluster| {
        let create = |id| Transfer { max_fee: 70, ..create_transfer(id, 2, 1, 1) };
        next_id += 100;
        cluster
            .submit_transfers(&Vec::from_iter((next_id..next_id + 100).map(create)), Wait::Saved);
    };
    for _ in 0..8 {
        submit_flood(&mut cluster);
        cluster.run_blocks(1);
    }
    for row in [create_hold(1, 1, BALANCE - 10), create_hold(2, 1, 10)] {
        assert_eq!(get_outcome(&mut cluster, row), "held");
    }
    let bid = |(action, row): Row| (action, Transfer { max_fee: 80, ..row });
    // The last has no available funds for a fee.
    for row in [create_capture(1, 500), bid(create_capture(1, WHOLE))] {
        submit_flood(&mut cluster);
        assert_eq!(get_outcome(&mut cluster, row), "fee_too_low");
        assert_eq!(get_funds(&cluster), (BALANCE, BALANCE));
    }

    // The released rest pays the fee. Both captures wait for the auction.
    submit_flood(&mut cluster);
    let requests = [bid(create_capture(1, 500)), bid(create_capture(1, 600))]
        .map(|(action, row)| submit_rows(&mut cluster, action, vec![row]));
    let results = requests.map(|request| cluster.wait_for_results(request)[0]);
    assert_eq!(get_outcomes(&results), ["credited", "hold_captured"]);
    assert_eq!(get_funds(&cluster), (BALANCE - 570, 10));
}

#[test]
fn a_void_overtakes_a_capture_that_waits_for_window() {
    let mut cluster = Cluster::new(2, 4);
    execute_row(&mut cluster, create_hold(1, 1, 5));
    cluster.network.blocked.insert((1, 0));
    cluster.submit_transfers(
        &Vec::from_iter((10..40).map(|id| create_transfer(id, 2, 1, 1))),
        Wait::Saved,
    );
    let capture = submit_rows(&mut cluster, Capture, vec![create_capture(1, 5).1]);
    assert_eq!(get_outcome(&mut cluster, create_void(1)), "voided");
    assert!(cluster.get_results(capture).is_empty());
    cluster.network.blocked.clear();
    assert_eq!(get_outcomes(&cluster.wait_for_results(capture)), ["hold_voided"]);
    assert_eq!(get_funds(&cluster), (BALANCE, 0));
}

#[test]
fn open_holds_are_limited_per_account_and_per_shard() {
    let mut cluster = Cluster::new(2, 100);
    let mut count_holds = |from, count: usize| {
        let create_row = |id| Transfer { from, ..create_hold(id as u64, 1, 1).1 };
        let rows = Vec::from_iter((0..count).map(create_row));
        let chunks = rows.chunks(BATCH_LENGTH_MAX);
        let requests =
            Vec::from_iter(chunks.map(|it| submit_rows(&mut cluster, Create, it.into())));
        let results = Vec::from_iter(requests.iter().flat_map(|&it| cluster.wait_for_results(it)));
        let outcomes = results.into_iter().map(|result| get_outcome_name(Create, result));
        ["held", "too_many_holds"].map(|name| outcomes.clone().filter(|&it| it == name).count())
    };
    let payer_count = (SHARD_HOLD_COUNT_MAX / ACCOUNT_HOLD_COUNT_MAX) as u64;
    for index in 0..payer_count - 1 {
        assert_eq!(count_holds(2 * index, ACCOUNT_HOLD_COUNT_MAX + 1), [ACCOUNT_HOLD_COUNT_MAX, 1]);
    }
    // Each further payer gets half of the rest, and then the reserved count, even from a full shard.
    for shift in 1..=18 {
        let expected = (ACCOUNT_HOLD_COUNT_MAX >> shift).max(RESERVED_ACCOUNT_HOLD_COUNT);
        assert_eq!(count_holds(2 * (payer_count + shift), expected + 1), [expected, 1]);
    }
    let row = create_hold(ACCOUNT_HOLD_COUNT_MAX as u64, 1, 1);
    assert_eq!(get_outcome(&mut cluster, row), "too_many_holds");
}

#[test]
fn one_token_leaves_holds_for_the_others_also_after_a_failover() {
    let mut cluster = Cluster::new(2, 100);
    cluster.shards[0].leader.as_mut().unwrap().set_cluster_version(ClusterVersion::LATEST);
    cluster.run_blocks(2);
    let create_holds = |cluster: &mut Cluster, token: u8, from, ids: std::ops::Range<u64>| {
        cluster.token = Some(TokenKey::from_digest(&[token; 32]));
        let rows = ids.map(|id| Transfer { from, ..create_hold(id, 1, 1).1 }).collect();
        let request = submit_rows(cluster, Create, rows);
        let results = cluster.wait_for_results(request).into_iter();
        results.filter(|&result| get_outcome_name(Create, result) == "held").count()
    };
    let length = BATCH_LENGTH_MAX as u64;
    let counts = (0..60).map(|payer| create_holds(&mut cluster, 2, 2 * payer, 0..length));
    let count: usize = counts.sum();
    assert_eq!(count, SHARD_HOLD_COUNT_MAX / 8 * 7);

    cluster.start_leader(0);
    assert_eq!(create_holds(&mut cluster, 2, 180, 0..1), 0);
    assert_eq!(get_outcome(&mut cluster, create_void(0)), "voided");
    assert_eq!(create_holds(&mut cluster, 2, 180, 0..2), 1);
    assert_eq!(create_holds(&mut cluster, 4, 182, 0..length), BATCH_LENGTH_MAX);
}

#[test]
fn an_ended_hold_makes_room_for_another() {
    let mut cluster = Cluster::new(2, 100);
    let rows = Vec::from_iter((0..ACCOUNT_HOLD_COUNT_MAX).map(|id| create_hold(id as u64, 1, 1).1));
    for rows in rows.chunks(BATCH_LENGTH_MAX) {
        let request = submit_rows(&mut cluster, Create, rows.into());
        cluster.wait_for_results(request);
    }
    let row = create_hold(ACCOUNT_HOLD_COUNT_MAX as u64, 1, 1);
    assert_eq!(get_outcome(&mut cluster, row), "too_many_holds");
    execute_row(&mut cluster, create_void(0));
    assert_eq!(get_outcome(&mut cluster, row), "held");
}

#[test]
fn a_recovery_restores_a_lost_capture_and_ends_its_hold() {
    let mut cluster = Cluster::new(2, 100);
    for row in [create_hold(1, 1, BALANCE - 100), create_short_hold(2, 5_000)] {
        execute_row(&mut cluster, row);
    }
    let backup = cluster.shards[0].clone();
    let captures = [create_capture(1, 500), create_capture(2, WHOLE), create_capture(3, 9)];
    for row in [captures[0], captures[1], create_hold(3, 1, 10), captures[2]] {
        execute_row(&mut cluster, row);
    }
    cluster.shards[0] = backup;
    cluster.clock_offset_ms = HOUR_MS / 2;
    cluster.recover_shard(0);
    cluster.run_blocks(8);
    cluster.assert_reconciled();
    for row in captures {
        let result = execute_row(&mut cluster, row);
        assert!(matches!(result, TransferResult::Credited { replayed: true, .. }), "{result:?}");
    }
    for row in [create_void(1), create_void(3), create_capture(3, 10)] {
        assert_eq!(get_outcome(&mut cluster, row), "hold_captured");
    }
    assert_eq!(get_funds(&cluster), (BALANCE - 609, 0));
    let mut kinds = cluster.shards[0].history.records.iter().map(|record| record.kind);
    assert!(!kinds.any(|kind| kind == RecordKind::Hold(HoldState::Expired)));
    assert_eq!(cluster.run_audit(1).recovery_adjustment, 0);
}

/// Recovers shard 0 from `backup`, and returns the audit's adjustment and the endings of holds.
fn recover_from_backup(cluster: &mut Cluster, backup: Shard) -> (i128, Vec<HoldState>) {
    cluster.shards[0] = backup;
    cluster.recover_shard(0);
    cluster.run_blocks(12);
    cluster.assert_reconciled();
    let endings = cluster.shards[0].history.records.iter().filter_map(|record| match record.kind {
        RecordKind::Hold(state) if state != HoldState::Held => Some(state),
        _ => None,
    });
    let endings = endings.collect();
    (cluster.run_audit(1).recovery_adjustment, endings)
}

#[test]
fn a_recovery_restores_a_partial_capture_before_the_debit_that_it_funded() {
    for (merchant, payee) in [(1, 2), (2, 1)] {
        let mut cluster = Cluster::new(3, 100);
        execute_row(&mut cluster, create_hold(1, merchant, BALANCE));
        let backup = cluster.shards[0].clone();
        execute_row(&mut cluster, create_capture(1, 100));
        get_transfer_outcome(&mut cluster, create_transfer(2, 0, payee, BALANCE - 100));
        assert_eq!(recover_from_backup(&mut cluster, backup), (0, vec![HoldState::Captured]));
        assert_eq!(get_funds(&cluster), (0, 0));
    }
}

#[test]
fn a_recovery_releases_a_hold_whose_capture_follows_an_unfunded_debit() {
    for (merchant, payee) in [(1, 2), (2, 1)] {
        let mut cluster = Cluster::new(3, 100);
        execute_row(&mut cluster, create_hold(1, merchant, BALANCE - 100));
        let backup = cluster.shards[0].clone();
        // If the last debit is restored first, it takes the funds of the first.
        get_transfer_outcome(&mut cluster, create_transfer(2, 0, merchant, 100));
        execute_row(&mut cluster, create_capture(1, 1));
        get_transfer_outcome(&mut cluster, create_transfer(3, 0, payee, 100));
        assert_eq!(recover_from_backup(&mut cluster, backup).0, 0);
        assert_eq!(get_funds(&cluster), (BALANCE - 201, 0));
        assert_eq!(get_outcome(&mut cluster, create_void(1)), "hold_captured");
    }
}

#[test]
fn a_recovery_expires_a_due_hold_before_the_debit_that_it_funded() {
    let mut cluster = Cluster::new(2, 100);
    for row in [create_short_hold(1, 2_000), create_hold(2, 1, 50)] {
        execute_row(&mut cluster, row);
    }
    let backup = cluster.shards[0].clone();
    cluster.run_blocks(8);
    let transfer = create_transfer(3, 0, 1, BALANCE - 50);
    assert_eq!(get_transfer_outcome(&mut cluster, transfer), "credited");
    assert_eq!(recover_from_backup(&mut cluster, backup), (0, vec![HoldState::Expired]));
    assert_eq!(get_funds(&cluster), (50, 50));
}
