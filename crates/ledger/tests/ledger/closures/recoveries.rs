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

/// Shard 1 loses a saved debit to account 0, confirms the closure without it, and is about to get it
/// back in a second recovery.
fn revive_debit(sweep_to: AccountId, prepare: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = create_cluster_at(ClusterVersion::LATEST);
    let stale = cluster.shards[1].clone();
    cluster.network.blocked.insert((1, 0));
    assert_eq!(pay_account(&mut cluster, 1, 1, 0), "saved");
    let current = std::mem::replace(&mut cluster.shards[1], stale);
    cluster.recover_shard(1);
    cluster.network.blocked.clear();
    cluster.run_blocks(10);
    start_closure(&mut cluster, 0, sweep_to);
    wait_until_closed(&mut cluster, 0);
    prepare(&mut cluster);
    cluster.shards[1] = current;
    cluster.recover_shard(1);
    cluster
}

#[track_caller]
fn assert_stays_closed(cluster: &mut Cluster, sweep_to: AccountId) {
    for _ in 0..20 * TICKS_PER_BLOCK {
        cluster.run_tick();
        assert_eq!((get_status(cluster, 0), cluster.get_balance(0)), (AccountStatus::Closed, 0));
    }
    assert_eq!([1, sweep_to].map(|id| cluster.get_balance(id)), [BALANCE - 5, 2 * BALANCE + 5]);
    let audit = cluster.run_audit(1);
    assert_eq!((audit.is_ok(), audit.get_totals(0).recovery_adjustment), (true, 0));
}

#[test]
fn a_revived_debit_reaches_the_sweep_target_and_leaves_the_closed_account_empty() {
    // The target is on the payee's shard, on the payer's, and on the third.
    for sweep_to in [3, 4, 5] {
        let mut cluster = revive_debit(sweep_to, |_| {});
        assert_stays_closed(&mut cluster, sweep_to);
        assert_eq!(get_closure(&mut cluster, 0).swept, BALANCE + 5);
    }
}

#[test]
fn a_revived_debit_is_swept_once_if_its_sweep_is_lost_and_restored() {
    let mut backup = None;
    let mut cluster = revive_debit(5, |cluster| backup = Some(cluster.shards[0].clone()));
    cluster.run_blocks(20);
    cluster.shards[0] = backup.unwrap();
    cluster.recover_shard(0);
    assert_stays_closed(&mut cluster, 5);
}

fn revive_debit_with_closed_target() -> Cluster {
    let mut cluster = revive_debit(3, |cluster| {
        start_closure(cluster, 3, 6);
        wait_until_closed(cluster, 3);
    });
    cluster.run_blocks(20);
    cluster
}

#[test]
fn a_revived_debit_whose_sweep_target_is_closed_waits_for_another() {
    let mut cluster = revive_debit_with_closed_target();
    assert_eq!(get_closure(&mut cluster, 0).blocked_by, Some(SweepBlocker::SweepTargetClosed));
    start_closure(&mut cluster, 0, 6);
    wait_until_closed(&mut cluster, 0);
    assert_eq!(cluster.get_balance(6), 3 * BALANCE + 5);
}

#[test]
#[should_panic(expected = "the closed account has a balance")]
fn known_issue_a_revived_debit_stays_in_a_closed_account_whose_sweep_is_blocked() {
    let cluster = revive_debit_with_closed_target();
    assert_eq!(cluster.get_balance(0), 0, "the closed account has a balance");
}
