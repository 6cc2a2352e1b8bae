//! Spending limits, and seizures.

use bursa_protocol::*;

use super::{create_cluster, pay};
use crate::harness::*;

const DAY_MS: u64 = 24 * 3600 * 1000;

fn create_request(version: u64, day: Option<Amount>, month: Option<Amount>) -> LedgerOperation {
    LedgerOperation::SetLimits { account: 0, version, limits: DebitLimits([day, month]) }
}

fn get_limits(cluster: &mut Cluster) -> AccountLimits {
    match cluster.execute(0, LedgerOperation::GetLimits { accounts: vec![0] }) {
        Response::Limits(mut found) => found.remove(0).unwrap(),
        response => panic!("{response:?}"),
    }
}

/// Account 0 gets the limits.
fn create_limited_cluster(day: Option<Amount>, month: Option<Amount>) -> Cluster {
    let mut cluster = create_cluster(2, 1000);
    assert!(matches!(cluster.execute(0, create_request(0, day, month)), Response::Limits(_)));
    cluster
}

fn execute(cluster: &mut Cluster, operation: LedgerOperation) -> &'static str {
    let request = cluster.submit(0, operation);
    get_outcomes(&cluster.wait_for_results(request))[0]
}

fn execute_hold(cluster: &mut Cluster, action: HoldAction, row: Transfer) -> &'static str {
    execute(cluster, LedgerOperation::Hold { action, rows: vec![row], wait: Wait::Credited })
}

fn create_hold(cluster: &mut Cluster, id: u128, amount: Amount) -> &'static str {
    let id = TransferId::from_u128(id);
    let hold = Hold { id, from: 0, to: 1, amount, expires_in_ms: 20 * DAY_MS };
    execute_hold(cluster, HoldAction::Create, hold.to_row())
}

fn execute_detailed(cluster: &mut Cluster, detailed: DetailedTransfer) -> &'static str {
    let (transfers, details) = (vec![detailed.transfer], vec![detailed.details]);
    execute(
        cluster,
        LedgerOperation::Movements { action: None, transfers, details, wait: Wait::Credited },
    )
}

#[test]
fn concurrent_payments_stop_exactly_at_the_limit_of_each_period() {
    let mut cluster = create_limited_cluster(Some(1000), None);
    cluster.commit_ticks = 4;
    // Entries are in flight when the day ends, in the middle of a block.
    let now_ms = cluster.get_time().unix_ms;
    let midnight_ms = now_ms.next_multiple_of(DAY_MS);
    let first_ms = midnight_ms - 26 * cluster.tick_ms - now_ms % 500;
    cluster.clock_offset_ms = first_ms - now_ms;
    let (mut requests, mut in_flight_max) = (Vec::new(), 0);
    for tick in 0..60_u64 {
        // The other payer's transfers make each entry large enough to be pipelined.
        let create = |index: u64| {
            create_transfer(
                10_000 * tick + index,
                if index < 10 { 0 } else { 2 },
                3 + index % 2,
                10,
            )
        };
        requests
            .push(cluster.submit_transfers(&Vec::from_iter((0..1000).map(create)), Wait::Saved));
        cluster.run_tick();
        in_flight_max = in_flight_max.max(cluster.shards[0].entries_in_flight.len());
    }
    assert!(in_flight_max > 2, "only {in_flight_max} entries were in flight");
    requests.into_iter().for_each(|request| _ = cluster.wait_for_request(request));
    assert_eq!(cluster.get_balance(0), BALANCE - 2000);
    assert_eq!(get_limits(&mut cluster).debit_limits[0].used, 1000);
}

#[test]
fn a_day_and_a_month_each_limit_and_reset() {
    let mut cluster = create_limited_cluster(Some(100), Some(250));
    let steps = [
        (0, 60, "credited"),
        (0, 41, "limit_exceeded"),
        (0, BALANCE, "insufficient_funds"),
        (0, 40, "credited"),
        (1, 100, "credited"),
        (1, 51, "limit_exceeded"),
        (0, 50, "credited"),
        (1, 1, "limit_exceeded"),
        (31, 100, "credited"),
    ];
    for (id, (elapsed_days, amount, expected)) in (0..).zip(steps) {
        cluster.clock_offset_ms += elapsed_days * DAY_MS;
        assert_eq!(pay(&mut cluster, id, 0, 1 + id % 2, amount), expected, "step {id}");
        cluster.start_leader(0);
    }
    // The rejection is final.
    cluster.clock_offset_ms += DAY_MS;
    assert_eq!(pay(&mut cluster, 1, 0, 2, 41), "limit_exceeded");
}

#[test]
fn an_open_hold_counts_in_every_period_and_its_capture_always_passes() {
    let mut cluster = create_limited_cluster(Some(100), None);
    assert_ne!(create_hold(&mut cluster, 1, 70), "limit_exceeded");
    assert_ne!(create_hold(&mut cluster, 2, 30), "limit_exceeded");
    assert_eq!(create_hold(&mut cluster, 3, 1), "limit_exceeded");
    cluster.clock_offset_ms += DAY_MS;
    assert_eq!(pay(&mut cluster, 4, 0, 1, 1), "limit_exceeded");
    execute_hold(&mut cluster, HoldAction::Void, create_void_row(0, TransferId::from_u128(2)));
    assert_eq!(pay(&mut cluster, 5, 0, 1, 30), "credited");

    cluster.execute(0, create_request(1, Some(0), None));
    let capture = Capture { id: TransferId::from_u128(1), from: 0, amount: Some(50), max_fee: 0 };
    assert_eq!(execute_hold(&mut cluster, HoldAction::Capture, capture.to_row()), "credited");
    assert_eq!(get_limits(&mut cluster).debit_limits[0].used, 80);
}

#[test]
fn a_rejected_transaction_uses_none_of_the_limit() {
    let mut cluster = create_limited_cluster(Some(100), None);
    let create = |id, amounts: [Amount; 3]| {
        let postings = amounts.map(|amount| TransactionPosting::new(0, 2, amount));
        DetailedTransfer::from_postings(TransferId::from_u128(id), &postings, 0).unwrap()
    };
    let batch = [create(1, [50, 50, 1]), create(2, [50, 30, 20]), create(3, [1, 1, 1])];
    let (transfers, details) = batch.into_iter().map(|it| (it.transfer, it.details)).unzip();
    let request = cluster.submit(
        0,
        LedgerOperation::Movements { action: None, transfers, details, wait: Wait::Saved },
    );
    let results = cluster.wait_for_results(request);
    assert_eq!(get_outcomes(&results), ["limit_exceeded", "credited", "limit_exceeded"]);
}

#[test]
fn a_change_needs_the_current_version_and_resets_nothing() {
    let mut cluster = create_limited_cluster(Some(100), None);
    assert_eq!(pay(&mut cluster, 1, 0, 1, 100), "credited");
    // These arrive for one entry: a removal, a rival, a resend, and a delayed copy of the first write.
    let requests = [(1, None), (1, Some(500)), (1, None), (0, Some(100))]
        .map(|(version, day)| cluster.submit(0, create_request(version, day, None)));
    let conflict = Response::Failed(RequestError::LimitsVersionConflict(0));
    let removed = Response::Limits(vec![Some(AccountLimits { version: 2, debit_limits: vec![] })]);
    let responses = requests.map(|request| cluster.wait_for_request(request));
    assert_eq!(responses, [removed.clone(), conflict.clone(), removed, conflict.clone()]);
    assert_eq!(pay(&mut cluster, 2, 0, 1, 50), "credited");
    cluster.execute(0, create_request(2, None, Some(160)));
    assert_eq!(get_limits(&mut cluster).get_remaining(), 10);

    cluster.recover_shard(0);
    cluster.run_blocks(10);
    assert_eq!(cluster.execute(0, create_request(3, None, None)), conflict);
}

#[test]
fn a_seizure_passes_a_freeze_and_a_limit_but_takes_no_held_money() {
    let mut cluster = create_limited_cluster(Some(100), None);
    create_hold(&mut cluster, 1, 100);
    cluster.execute(0, LedgerOperation::SetFrozen { account: 0, frozen: true, freeze_version: 0 });
    let create_seizure =
        |id, to, amount| DetailedTransfer::from(create_transfer(id, 0, to, amount)).into_seizure();
    for (id, to, amount, expected) in [
        (2, 1, 500, "credited"),
        (2, 1, 500, "credited"),
        (3, 2, 500, "credited"),
        (4, 2, BALANCE - 1099, "insufficient_funds"),
    ] {
        assert_eq!(execute_detailed(&mut cluster, create_seizure(id, to, amount)), expected);
    }
    assert_eq!(pay(&mut cluster, 5, 0, 1, 1), "account_frozen");
    assert_eq!(cluster.get_balance(0), BALANCE - 1000);
    assert_eq!(get_limits(&mut cluster).debit_limits[0].used, 100);
}

#[test]
fn only_an_admin_closes_an_account_that_has_a_limit() {
    let close_account = |cluster: &mut Cluster, may_sweep_frozen| {
        let request = CloseRequest { account: 0, sweep_to: 2, may_sweep_frozen };
        cluster.execute(0, LedgerOperation::CloseAccount { request, freeze_version: 0 })
    };
    let mut cluster = create_limited_cluster(None, Some(10));
    let expected = Response::Failed(CloseError::AccountLimited(0).into());
    assert_eq!(close_account(&mut cluster, false), expected);
    assert!(matches!(close_account(&mut cluster, true), Response::Closure(Some(_))));

    let mut cluster = create_limited_cluster(Some(10), None);
    cluster.execute(0, create_request(1, None, None));
    assert!(matches!(close_account(&mut cluster, false), Response::Closure(Some(_))));
}
