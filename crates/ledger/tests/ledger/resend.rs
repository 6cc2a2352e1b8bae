//! The operation `Resend`: no record of a failure, the bounds of a row, and expired holds.

use bursa_protocol::FundsBound::{Borrow, Reserve};
use bursa_protocol::*;

use crate::debts::{assert_state, execute_hold_row, execute_transfers, lose_work};
use crate::harness::*;

type Row = (DetailedTransfer, Option<FundsBound>);

fn create_cluster() -> Cluster {
    let mut cluster = Cluster::new(2, 100);
    for shard in &mut cluster.shards {
        shard.leader.as_mut().unwrap().set_cluster_version(ClusterVersion::LATEST);
    }
    cluster.run_blocks(2);
    cluster
}

/// The bounds are those of account 0.
fn create_operation(kind: ResendKind, rows: &[Row]) -> LedgerOperation {
    let create_bounds = |(_, bound): &Row| RowBounds(bound.iter().map(|&it| (0, it)).collect());
    let (transfers, details) = rows.iter().map(|(it, _)| (it.transfer, it.details.clone())).unzip();
    let bounds = rows.iter().map(create_bounds).collect();
    LedgerOperation::Resend { kind: kind.into(), transfers, details, bounds }
}

pub fn resend_rows(cluster: &mut Cluster, kind: ResendKind, rows: &[Row]) -> Vec<&'static str> {
    let request = cluster.submit(0, create_operation(kind, rows));
    get_outcomes(&cluster.wait_for_results(request))
}

fn resend_transfers(cluster: &mut Cluster, rows: &[Row]) -> Vec<&'static str> {
    resend_rows(cluster, ResendKind::Transfers, rows)
}

fn create_row(id: u64, to: AccountId, amount: Amount, bound: Option<FundsBound>) -> Row {
    (create_transfer(id, 0, to, amount).into(), bound)
}

/// Account 0 paid all that it had to account 2, got it back, and paid it to another shard.
fn lose_round_trip() -> Cluster {
    let mut cluster = create_cluster();
    lose_work(&mut cluster, |cluster| {
        for (id, from, to) in [(1, 0, 2), (2, 2, 0), (3, 0, 1)] {
            execute_transfers(cluster, &[create_transfer(id, from, to, BALANCE)]);
        }
    });
    cluster
}

#[test]
fn a_failure_leaves_no_record() {
    let mut cluster = create_cluster();
    let record_count = cluster.shards[0].history.records.len();
    let rows = [(1, 2, BALANCE + 1), (2, 1, BALANCE + 1), (3, 1_000_000, 1), (4, 1_000_001, 1)];
    let rows = rows.map(|(id, to, amount)| create_row(id, to, amount, None));
    let expected =
        ["insufficient_funds", "insufficient_funds", "unknown_account", "unknown_account"];
    assert_eq!(resend_transfers(&mut cluster, &rows), expected);
    let capture = [create_row(5, 0, 1, None)];
    assert_eq!(resend_rows(&mut cluster, ResendKind::Captures, &capture), ["unknown_hold"]);
    assert_eq!(cluster.shards[0].history.records.len(), record_count);
}

#[test]
fn a_row_leaves_what_the_earlier_unpaid_rows_need() {
    let mut cluster = create_cluster();
    let rows = [
        create_row(1, 2, 10, None),
        // It waits until its payee's shard has denied the account.
        create_row(2, 1_000_001, BALANCE - 15, Some(Reserve(10))),
        create_row(3, 2, 6, Some(Reserve(BALANCE - 5))),
        create_row(4, 2, 5, Some(Reserve(BALANCE - 5))),
    ];
    let expected = ["credited", "unknown_account", "insufficient_funds", "credited"];
    for _ in 0..2 {
        assert_eq!(resend_transfers(&mut cluster, &rows), expected);
        assert_eq!(cluster.get_balance(0), BALANCE - 15);
    }
}

#[test]
fn a_loan_is_made_only_with_its_payment_and_within_its_bound() {
    let mut cluster = lose_round_trip();
    let record_count = cluster.shards[0].history.records.len();
    let rows = [(2, BALANCE - 1), (1_000_000, BALANCE)];
    let rows = rows.map(|(to, amount_max)| create_row(1, to, BALANCE, Some(Borrow(amount_max))));
    assert_eq!(resend_transfers(&mut cluster, &rows), ["insufficient_funds", "unknown_account"]);
    assert_eq!(cluster.shards[0].history.records.len(), record_count);

    let row = [create_row(1, 2, BALANCE, Some(Borrow(2 * BALANCE)))];
    for _ in 0..2 {
        assert_eq!(resend_transfers(&mut cluster, &row), ["credited"]);
        assert_state(&mut cluster, 0, BALANCE);
    }
    execute_transfers(&mut cluster, &[create_transfer(2, 2, 0, BALANCE)]);
    assert_state(&mut cluster, 0, 0);
}

#[test]
fn a_loan_is_a_debt_for_the_rest_of_its_entry() {
    let mut cluster = lose_round_trip();
    let row = [create_row(1, 2, BALANCE, Some(Borrow(BALANCE)))];
    cluster.submit(0, create_operation(ResendKind::Transfers, &row));
    let transfers = [create_transfer(2, 2, 0, BALANCE), create_transfer(4, 0, 2, 1)];
    assert_eq!(execute_transfers(&mut cluster, &transfers), ["credited", "insufficient_funds"]);
    assert_state(&mut cluster, 0, 0);
}

#[test]
fn a_refund_that_has_waited_for_its_original_can_borrow() {
    let mut cluster = create_cluster();
    let original = create_transfer(1, 1, 0, 5);
    execute_transfers(&mut cluster, &[original]);
    lose_work(&mut cluster, |it| {
        _ = execute_transfers(it, &[create_transfer(2, 0, 1, BALANCE + 5)])
    });
    let refund =
        DetailedTransfer::from(create_transfer(3, 0, 1, 5)).with_refund_of(Some(original.id));
    assert_eq!(resend_transfers(&mut cluster, &[(refund, Some(Borrow(5)))]), ["credited"]);
    assert_state(&mut cluster, 0, 5);
}

#[test]
fn a_shard_that_has_lost_nothing_does_not_lend() {
    let row = [create_row(1, 2, BALANCE + 1, Some(Borrow(1)))];
    assert_eq!(resend_transfers(&mut create_cluster(), &row), ["insufficient_funds"]);
}

#[test]
fn a_capture_is_paid_once_if_its_hold_has_expired_on_a_recovered_shard() {
    for (is_recovered, payees) in [(true, &[][..]), (true, &[2, 1]), (false, &[])] {
        let mut cluster = create_cluster();
        let hold = Transfer { max_fee: 1, ..create_transfer(1, 0, 2, 100) };
        execute_hold_row(&mut cluster, HoldAction::Create, hold);
        match is_recovered {
            true => lose_work(&mut cluster, |_| {}),
            false => cluster.run_blocks(2),
        }
        let mut resend_capture = |amount: Amount| {
            let legs = payees.iter().map(|&to| Leg { to, amount: amount / 2 }).collect();
            let capture = Capture { id: hold.id, from: 0, amount: Some(amount), max_fee: 0 };
            resend_rows(
                &mut cluster,
                ResendKind::Captures,
                &[(capture.to_detailed_row(legs), None)],
            )[0]
        };
        let (expected_outcomes, expected_payment) = match is_recovered {
            true => (["amount_exceeds_hold", "credited", "credited"], 80),
            false => (["hold_expired"; 3], 0),
        };
        assert_eq!([102, 80, 80].map(&mut resend_capture), expected_outcomes);
        assert_state(&mut cluster, BALANCE - expected_payment, 0);
    }
}
