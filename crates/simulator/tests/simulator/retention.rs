//! Replicas that retain the history which a recovery has replaced.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{
    Event, LedgerOperation, NodeId, Operation, Request, Response, RetainedAction, Role,
    TransferResult, VersionRange, Wait,
};
use bursa_replica::{RetainedHistory, list_retained_histories};
use bursa_simulator::{Cluster, Harness, Loss, Stop, create_transfer_operation};

use crate::clocks::jump_all_clocks;
use crate::rewinds::{assert_recovery, recover_from_survivor, recover_stopped_shards};
use crate::scenario::{INITIAL_BALANCE, Scenario, create_options};

fn read_retained_events(scenario: &Scenario, node: NodeId) -> Vec<Vec<Event>> {
    let (disk, config) = (
        scenario.cluster.get_disk(node),
        (scenario.cluster.get_map().ledger, VersionRange::SUPPORTED),
    );
    let read_events = |id| {
        let history = RetainedHistory::open(Arc::new(disk.clone()), config, id).unwrap();
        history.view.get_events(0, 1 << 20).unwrap()
    };
    list_retained_histories(disk).unwrap().into_iter().map(read_events).collect()
}

/// Recovers the shard from a replica that lacks 100 transfers, after the other two have run for
/// `delay` and stopped. Returns the former leader, its follower and the survivor, and the lost history.
fn replace_history(scenario: &mut Scenario, delay: Duration) -> ([NodeId; 3], Vec<Event>) {
    scenario.settle_new_transfers(0, 1, 40);
    let nodes @ [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(survivor, Stop::Kill);
    scenario.settle_new_transfers(0, 2, 100);
    scenario.advance(delay);
    scenario.cluster.drop_packets_in_flight(leader);
    let lost_events = scenario.checker.model.get_events(0).to_vec();
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    [leader, follower]
        .into_iter()
        .for_each(|node| scenario.cluster.stop_node(node, Stop::PowerLoss));
    scenario.cluster.start_node(survivor);
    recover_stopped_shards(scenario);
    // The new history overwrites the lost one's segments.
    scenario.settle_new_transfers(0, 3, 200);
    (nodes, lost_events)
}

#[test]
fn the_first_status_after_a_restart_lists_the_retained_history() {
    let mut scenario = Scenario::new(1, 3);
    let ([leader, ..], _) = replace_history(&mut scenario, Duration::ZERO);
    let get_retained_ids =
        |cluster: &Cluster| cluster.get_node_status(leader).unwrap().history.retained_histories;
    scenario.cluster.recover_node(leader);
    scenario.advance(Duration::from_secs(5));
    let expected_ids = get_retained_ids(&scenario.cluster);
    assert_eq!(expected_ids.len(), 1);

    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.cluster.start_node(leader);
    assert_eq!(get_retained_ids(&scenario.cluster), expected_ids);
}

fn is_retention_logged(harness: &Harness, node: NodeId) -> bool {
    let replicas = harness.get_replicas(0);
    replicas.iter().any(|(_, it)| it.role == Role::Leader && it.retaining_nodes.contains(&node))
}

/// `remove-node` reads the node's status, or the leader's if the node is down.
#[test]
fn a_retention_is_logged_before_its_first_file_and_until_its_deletion() {
    let mut scenario = Scenario::new(1, 3);
    let ([node, ..], _) = replace_history(&mut scenario, Duration::ZERO);
    let list_ids =
        |it: &Harness| it.cluster.get_node_status(node).unwrap().history.retained_histories;
    scenario.cluster.recover_node(node);
    scenario
        .step_until(|it| !list_retained_histories(it.cluster.get_disk(node)).unwrap().is_empty());
    assert!(is_retention_logged(&scenario, node));
    scenario.cluster.set_read_delay(node, Duration::from_secs(2));
    scenario.step_until(|it| it.cluster.get_history(node, 0).is_none());
    let [id] = list_ids(&scenario)[..] else { panic!("the status omits the retained history") };
    scenario.cluster.set_read_delay(node, Duration::ZERO);

    // The other replicas restart from snapshots, and one has never seen the entry.
    (0..3).for_each(|node| scenario.cluster.start_node(node));
    assert_recovery(&mut scenario);
    scenario.settle_new_transfers(0, 1, 400);
    (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    (0..3).filter(|&other| other != node).for_each(|other| scenario.cluster.start_node(other));
    scenario.advance(Duration::from_secs(5));
    assert!(is_retention_logged(&scenario, node));

    scenario.cluster.start_node(node);
    scenario.advance(Duration::from_secs(5));
    assert!(is_retention_logged(&scenario, node));
    let request = Request::RetainedHistory { id, action: RetainedAction::Delete };
    assert_eq!(scenario.request_node(node, request), Ok(Response::RetainedHistoryDeleted));
    scenario.advance(Duration::from_secs(2));
    assert!(scenario.cluster.find_leader(0).is_some() && !is_retention_logged(&scenario, node));
}

/// The recovery replays the lost credit with the same index and height, while timestamps stand still.
#[test]
fn a_lost_entry_is_retained_although_the_recovery_repeats_its_event() {
    let mut options = create_options(2, 6);
    options.ledger.block_interval_ms = 3_600_000;
    let mut scenario = Scenario::with_options(options);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    jump_all_clocks(&mut scenario, 3_600_000);
    scenario.settle_new_transfers(0, 2, 1);
    jump_all_clocks(&mut scenario, -3_600_000);
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.stop_node(survivor, Stop::Kill);
    scenario.settle_new_transfers(1, 0, 1);
    // `leader` persists its commit index with the next entry.
    scenario.get_balance(0);
    let expected = scenario.checker.model.get_events(0).to_vec();

    scenario.expect_loss([0], Loss::Noticed).unwrap();
    [leader, follower].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.start_node(survivor);
    recover_stopped_shards(&mut scenario);
    scenario.advance(Duration::from_secs(5));
    let events = scenario.cluster.get_history(survivor, 0).unwrap().get_events(0, 10).unwrap();
    let [lost, replayed] =
        [&expected, &events].map(|events| (events[1].stamp.height, events[1].record));
    assert_eq!(lost, replayed);

    scenario.cluster.recover_node(leader);
    scenario.advance(Duration::from_secs(5));
    assert_eq!(read_retained_events(&scenario, leader), [expected]);
}

#[test]
fn a_replica_that_returns_with_further_commits_retains_them_through_a_crash_at_any_write() {
    for write_count in (0..60).step_by(2) {
        let mut scenario = Scenario::new(1, 3);
        // The follower does not learn that the last transfer is committed.
        let ([leader, follower, survivor], expected) =
            replace_history(&mut scenario, Duration::ZERO);

        scenario.cluster.fail_writes_after(follower, write_count, Some(Stop::PowerLoss));
        scenario.cluster.recover_node(follower);
        scenario.advance(Duration::from_secs(5));
        scenario.cluster.stop_node(follower, Stop::PowerLoss);
        scenario.cluster.recover_node(follower);
        scenario.advance(Duration::from_secs(5));
        scenario.cluster.start_node(leader);
        assert_recovery(&mut scenario);
        for node in [leader, follower] {
            assert_eq!(read_retained_events(&scenario, node), std::slice::from_ref(&expected));
        }
        assert!(read_retained_events(&scenario, survivor).is_empty());
    }
}

#[test]
fn a_replica_that_gives_up_its_epoch_by_itself_retains_it_through_a_crash_at_any_write() {
    for write_count in (0..60).step_by(2) {
        let mut scenario = Scenario::new(1, 3);
        let ([leader, follower, survivor], expected) =
            replace_history(&mut scenario, Duration::ZERO);
        scenario.cluster.recover_node(leader);
        scenario.cluster.fail_writes_after(follower, write_count, Some(Stop::PowerLoss));
        scenario.cluster.start_node(follower);
        scenario.advance(Duration::from_secs(5));
        scenario.cluster.stop_node(follower, Stop::PowerLoss);
        scenario.cluster.start_node(follower);
        scenario.wait_until(Harness::is_healthy);
        assert_recovery(&mut scenario);
        for node in [leader, follower] {
            assert_eq!(read_retained_events(&scenario, node), std::slice::from_ref(&expected));
        }
        assert!(read_retained_events(&scenario, survivor).is_empty());
    }
}

#[test]
fn a_replica_whose_rebuild_was_interrupted_has_its_own_segments_when_it_is_recovered() {
    let mut recovery_count = 0;
    for write_count in (0..200).step_by(3) {
        let mut options = create_options(1, 3);
        // The old snapshot must name segments that the rebuild replaces.
        options.node.snapshot_interval = Duration::from_millis(500);
        let mut scenario = Scenario::with_options(options);
        let ([leader, follower, _], expected) =
            replace_history(&mut scenario, Duration::from_secs(2));
        scenario.cluster.get_disk(follower).wipe();
        scenario.cluster.start_node(follower);
        scenario.cluster.fail_writes_after(leader, write_count, Some(Stop::PowerLoss));
        scenario.cluster.start_node(leader);
        scenario.advance(Duration::from_secs(5));

        scenario.expect_loss([0], Loss::Noticed).unwrap();
        (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
        // A start that cannot link the segments back must not open with those of the rebuild.
        for write_count in 0..25 {
            scenario.cluster.fail_writes_after(leader, write_count, None);
            scenario.cluster.start_node(leader);
            if let Some(history) = scenario.cluster.get_history(leader, 0) {
                history.get_events(0, expected.len()).unwrap();
            }
            scenario.cluster.stop_node(leader, Stop::Kill);
        }
        scenario.cluster.start_node(leader);
        scenario.advance(Duration::from_secs(3));
        if scenario.get_replica(leader, 0).summary.unwrap().recovery.recovery_count == 0 {
            scenario.recover_shard_from(0, leader).unwrap();
            let history = scenario.cluster.get_history(leader, 0).unwrap();
            assert_eq!(history.get_events(0, expected.len()).unwrap(), expected);
            recovery_count += 1;
        }
    }
    assert!(recovery_count > 0, "every rebuild finished before the crash");
}

/// Timestamps stand still after a clock jump, so two leaders can record a resent transfer as the same event.
#[test]
fn a_losing_history_is_retained_although_the_winner_has_its_last_event() {
    let mut options = create_options(1, 3);
    options.ledger.block_interval_ms = 10_000;
    let mut scenario = Scenario::with_options(options);
    let [survivor, follower, other_follower] = scenario.get_replica_nodes(0);
    jump_all_clocks(&mut scenario, 86_400_000);
    scenario.settle_new_transfers(0, 1, 1);
    jump_all_clocks(&mut scenario, -86_400_000);
    scenario.advance(Duration::from_millis(100));

    scenario.cluster.set_isolated(survivor, true);
    let [unanswered, lost, resent] = scenario.create_transfers(0, 2, 3).try_into().unwrap();
    let operation = create_transfer_operation(vec![unanswered, resent], Wait::Saved);
    scenario.send_to_node(survivor, 0, operation);
    scenario.advance(Duration::from_secs(2));
    scenario.settle_transfers(&[lost, resent]);
    let expected = scenario.checker.model.get_events(0).to_vec();

    scenario.expect_loss([0], Loss::Noticed).unwrap();
    let nodes = [follower, other_follower];
    nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.set_isolated(survivor, false);
    // The plan keeps the whole log, as that of `resume-shard` does.
    let mut command = scenario.plan_recovery(0, &[survivor]).unwrap();
    command.plan.is_lossless = true;
    scenario.run_recovery_command(&command).unwrap();
    let history = scenario.cluster.get_history(survivor, 0).unwrap();
    assert_eq!(history.get_events(2, 1).unwrap(), expected[2..]);
    nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    assert_recovery(&mut scenario);
    assert_eq!(read_retained_events(&scenario, follower), [expected]);
}

#[test]
fn a_recovery_retains_an_uncommitted_transfer_and_does_not_pay_it() {
    // The payee is on the other shard, and then on the payer's.
    for payee in [1, 2] {
        let mut scenario = Scenario::new(2, 6);
        let [survivor, follower, other_follower] = scenario.get_replica_nodes(0);
        // No entry is in flight just after an answer.
        scenario.get_balance(0);
        scenario.cluster.set_isolated(survivor, true);
        let cancelled = scenario.create_transfer(0, payee, 1000);
        scenario.send_to_node(survivor, 0, create_transfer_operation(vec![cancelled], Wait::Saved));
        scenario.advance(Duration::from_secs(3));
        let cancel = LedgerOperation::Cancel { from: 0, id: cancelled.id };
        let response = scenario.execute(0, Operation::Ledger(cancel));
        assert!(matches!(response, Response::Cancelled(TransferResult::Rejected { .. })));
        scenario.settle_new_transfers(0, 1, 1);

        recover_from_survivor(&mut scenario, 0, survivor, [follower, other_follower]);
        assert_eq!(scenario.get_balance(0), INITIAL_BALANCE - 1);
        let retained = read_retained_events(&scenario, survivor).concat();
        assert_eq!(Vec::from_iter(retained.iter().map(|event| event.record.id)), [cancelled.id]);
        assert_recovery(&mut scenario);
    }
}

#[test]
fn a_recovery_from_a_killed_leader_keeps_what_it_confirmed_two_ticks_earlier() {
    let mut options = create_options(1, 3);
    options.ledger.block_interval_ms = 3_600_000;
    let mut scenario = Scenario::with_options(options);
    let transfers = scenario.settle_new_transfers(0, 1, 1);
    let nodes @ [leader, ..] = scenario.get_replica_nodes(0);
    scenario.advance(Duration::from_millis(220));
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.start_node(leader);
    recover_stopped_shards(&mut scenario);
    scenario.assert_replayed(&transfers);
}

#[test]
fn a_recovery_from_a_killed_leader_keeps_what_it_has_just_confirmed() {
    let mut scenario = Scenario::new(1, 3);
    let nodes @ [leader, ..] = scenario.get_replica_nodes(0);
    scenario.settle_new_transfers(0, 1, 1);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.start_node(leader);
    recover_stopped_shards(&mut scenario);
    let balance = scenario.get_balance(1);
    assert_eq!(
        balance,
        INITIAL_BALANCE + 1,
        "the recovery omitted the killed leader's last transfer"
    );
}

/// The survivor stops before it learns of the commit, and only the fourth node knows of the next term.
#[test]
fn a_recovery_from_a_follower_keeps_its_last_entry_although_a_later_term_is_known() {
    let mut scenario = Scenario::new(1, 4);
    let [leader, survivor, third] = scenario.get_replica_nodes(0);
    scenario.get_balance(0);
    scenario.cluster.stop_node(third, Stop::Kill);
    scenario.settle_new_transfers(0, 1, 1);
    [leader, survivor].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));

    [leader, third].into_iter().for_each(|node| scenario.cluster.start_node(node));
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 1);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    [leader, third].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.start_node(survivor);
    recover_stopped_shards(&mut scenario);
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 1);
}

/// The leader cannot sync the entry, and the survivor misses the election that supersedes it.
#[test]
fn a_recovery_from_a_follower_that_missed_an_election_pays_no_uncommitted_transfer() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, survivor, third] = scenario.get_replica_nodes(0);
    // No entry is in flight just after an answer.
    scenario.get_balance(0);
    scenario.cluster.stop_node(third, Stop::Kill);
    scenario.cluster.set_disk_stalled(leader, true);
    let cancelled = scenario.create_transfer(0, 1, 1000);
    scenario.send_transfers(&[cancelled], Wait::Saved);
    scenario.advance(Duration::from_millis(50));
    [leader, survivor].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.set_disk_stalled(leader, false);

    [leader, third].into_iter().for_each(|node| scenario.cluster.start_node(node));
    let cancel = LedgerOperation::Cancel { from: 0, id: cancelled.id };
    let response = scenario.execute(0, Operation::Ledger(cancel));
    assert!(matches!(response, Response::Cancelled(TransferResult::Rejected { .. })));
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    [leader, third].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.start_node(survivor);
    recover_stopped_shards(&mut scenario);
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE, "the recovery paid a cancelled transfer");
}

#[test]
fn a_lost_replica_keeps_its_commits_while_other_shards_fill_the_wal() {
    let mut scenario = Scenario::new(2, 4);
    let [busy_nodes, nodes] = [1, 0].map(|shard| scenario.get_replica_nodes(shard));
    let survivor = nodes.into_iter().find(|node| busy_nodes.contains(node)).unwrap();
    let wiped_node = nodes.into_iter().find(|node| !busy_nodes.contains(node)).unwrap();
    let transfers = scenario.settle_new_transfers(0, 2, 20);
    scenario.advance(Duration::from_secs(1));
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    scenario.cluster.stop_node(wiped_node, Stop::Kill);
    scenario.cluster.get_disk(wiped_node).wipe();
    scenario.cluster.stop_node(survivor, Stop::Kill);
    scenario.cluster.recover_node(survivor);
    scenario.settle_new_transfers(1, 3, 2_000);

    scenario.cluster.stop_node(survivor, Stop::PowerLoss);
    scenario.cluster.start_node(survivor);
    scenario.advance(Duration::from_secs(5));
    scenario.recover_shard_from(0, survivor).unwrap();
    scenario.assert_replayed(&transfers);
}
