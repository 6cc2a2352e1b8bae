//! A recovery pauses the unfinished closures, whose captures and seizures it may have lost.

use super::*;
use crate::debts::lose_work;
use crate::resend::resend_rows;

fn create_cluster_at(version: ClusterVersion) -> Cluster {
    let mut cluster = Cluster::new(3, 100);
    for leader in cluster.shards.iter_mut().filter_map(|shard| shard.leader.as_mut()) {
        leader.set_cluster_version(version);
    }
    cluster.run_blocks(2);
    cluster
}

fn assert_paused(cluster: &mut Cluster, expected_balance: Amount) {
    cluster.run_blocks(6);
    let Closure { balance, blocked_by, .. } = get_closure(cluster, 0);
    assert_eq!((balance, blocked_by), (expected_balance, Some(SweepBlocker::AwaitingResend)));
}

fn resume_sweep(cluster: &mut Cluster, recovery_count: u32) -> PausedClosures {
    match cluster.execute(0, LedgerOperation::ResumeSweeps { recovery_count, accounts: vec![0] }) {
        Response::PausedClosures(paused) => paused,
        response => panic!("{response:?}"),
    }
}

#[test]
fn the_lost_leg_of_a_restored_capture_is_not_swept() {
    let mut cluster = start_closure_with_hold();
    let legs = vec![Leg { to: 2, amount: BALANCE - 30 }, Leg { to: 3, amount: 30 }];
    let id = create_transfer(1, 0, 1, BALANCE).id;
    let capture = Capture { id, from: 0, amount: Some(BALANCE), max_fee: 0 }.to_detailed_row(legs);
    let rows = [(capture, None)];
    let send_capture = |cluster: &mut Cluster| {
        assert_eq!(resend_rows(cluster, ResendKind::Captures, &rows), ["credited"]);
    };
    lose_work(&mut cluster, send_capture);
    assert_paused(&mut cluster, 30);
    send_capture(&mut cluster);
    wait_until_closed(&mut cluster, 0);
    let expected = [BALANCE, 2 * BALANCE - 30, BALANCE + 30];
    assert_eq!([1, 2, 3].map(|id| cluster.get_balance(id)), expected);
}

#[test]
fn a_lost_seizure_is_paid_after_the_lost_void_that_had_funded_it() {
    let mut cluster = start_closure_with_hold();
    lose_work(&mut cluster, |cluster| {
        set_frozen(cluster, 0);
        void_hold(cluster);
        assert_eq!(seize_money(cluster, 2, 3, 30), "credited");
    });
    void_hold(&mut cluster);
    assert_paused(&mut cluster, BALANCE);
    assert_eq!(pay_account(&mut cluster, 3, 0, 3), "account_closed");
    assert_eq!(seize_money(&mut cluster, 2, 3, 30), "credited");
    assert_eq!(resume_sweep(&mut cluster, 1).closures, []);
    wait_until_closed(&mut cluster, 0);
    assert_eq!([1, 3].map(|id| cluster.get_balance(id)), [2 * BALANCE - 30, BALANCE + 30]);
}

#[test]
fn a_resumption_from_before_the_last_recovery_changes_nothing() {
    let mut cluster = start_closure_with_hold();
    lose_work(&mut cluster, |_| {});
    assert_eq!(resume_sweep(&mut cluster, 1).closures, []);
    lose_work(&mut cluster, |_| {});
    void_hold(&mut cluster);
    let expected = PausedClosures { recovery_count: 2, closures: vec![(0, 1)] };
    assert_eq!(resume_sweep(&mut cluster, 1), expected);
    assert_paused(&mut cluster, BALANCE);
}

#[test]
fn a_closure_that_begins_after_the_recovery_is_not_paused() {
    let mut cluster = start_closure_with_hold();
    lose_work(&mut cluster, |_| {});
    start_closure(&mut cluster, 3, 1);
    wait_until_closed(&mut cluster, 3);
}

#[test]
#[should_panic(expected = "the sweep has not waited for the resend")]
fn known_issue_a_recovery_at_version_8_pauses_no_closure() {
    let mut cluster = create_cluster_at(ClusterVersion(8));
    let hold = Transfer { max_fee: 3_600_000, ..create_transfer(1, 0, 1, BALANCE) };
    assert_eq!(execute_hold(&mut cluster, HoldAction::Create, hold), "held");
    start_closure(&mut cluster, 0, 1);
    lose_work(&mut cluster, |_| {});
    void_hold(&mut cluster);
    assert_eq!(cluster.get_balance(0), BALANCE, "the sweep has not waited for the resend");
}
