//! Correct runs with rare interleavings, which the simulator must support and its checker accept.

use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::StoreFault;
use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, LedgerOperation, NodeId, Operation, Response, ShardId,
};
use bursa_replica::{get_recovery_epoch, list_retained_histories};
use bursa_simulator::{Harness, Loss, Stop, Verdict, create_node_info};
use bursa_storage::{Disk, get_segment_name};

use crate::clocks::jump_all_clocks;
use crate::forks::set_epoch;
use crate::membership::update_map;
use crate::rewinds::recover_from_survivor;
use crate::scenario::{INITIAL_BALANCE, Scenario, TIMEOUT, create_options};

#[test]
fn a_majority_adds_a_node_after_a_recovery_that_it_has_not_heard_of() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, _, isolated_node] = scenario.get_replica_nodes(0);
    let mut map = ClusterMap::clone(scenario.cluster.get_map());
    scenario.cluster.set_isolated(isolated_node, true);
    scenario.advance(Duration::from_secs(3));
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    let command = scenario.plan_recovery(0, &[isolated_node]).unwrap();
    scenario.run_recovery_command(&command).unwrap();

    map.version += 1;
    map.nodes.push(create_node_info(3));
    let operation = Operation::UpdateClusterMap(Arc::new(map));
    scenario.send_to_node(leader, CLUSTER_MAP_SHARD, operation);
    scenario.advance(Duration::from_secs(3));
    assert!(scenario.cluster.get_node(3).is_some());

    scenario.cluster.set_isolated(isolated_node, false);
    scenario.verify_recovery(TIMEOUT).unwrap();
    assert_eq!(scenario.cluster.get_map().nodes.len(), 4);
    scenario.settle_new_transfers(0, 1, 1);
    scenario.assert_convergence();
}

/// When a loss begins, the checker reads each history from its start, which only the archive has.
#[test]
fn transfers_are_checked_during_a_recovery_while_archived_objects_are_lost() {
    let mut options = create_options(1, 3);
    options.local_history_mib = Some(0);
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(0, 1, 200);
    scenario.advance(Duration::from_secs(5));
    let store = scenario.cluster.store.clone();
    let mut objects = store.list_undamaged_objects();
    objects.retain(|(name, _)| name.starts_with("segments/"));
    assert!(!objects.is_empty());
    objects.iter().for_each(|(name, _)| store.damage_object(name, None));

    scenario.expect_loss([0], Loss::Noticed).unwrap();
    scenario.settle_new_transfers(0, 2, 8);
    store.restore_objects();
    scenario.verify_recovery(TIMEOUT).unwrap();
    scenario.assert_convergence();
}

/// A former member has verified that the leader holds its events, and every current member is
/// erased before the deletion reaches its disk.
#[test]
fn a_deletion_that_was_decided_before_a_fault_is_charged_to_the_fault() {
    let mut options = create_options(1, 4);
    options.node.wal_bytes_max = u64::MAX / 2;
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(0, 1, 8);
    let [leader, follower, former_member] = scenario.get_replica_nodes(0);
    let members = Vec::from_iter((0..4).filter(|&node| node != former_member));
    update_map(&mut scenario, |map| {
        let spare = members.iter().find(|node| ![leader, follower].contains(node)).unwrap();
        map.placement[0] = vec![leader, follower, *spare];
    });
    scenario.step_until(|harness| {
        harness.cluster.get_node(former_member).unwrap().has_released_state(0)
    });
    scenario.cluster.set_disk_stalled(former_member, true);
    scenario.advance(Duration::from_secs(2));

    scenario.expect_loss([0], Loss::Noticed).unwrap();
    for &node in &members {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.get_disk(node).wipe();
    }
    scenario.cluster.check_copies().unwrap();
    let has_former_replica = |harness: &Harness| !harness.get_replicas(0).is_empty();
    assert!(has_former_replica(&scenario));
    scenario.cluster.set_disk_stalled(former_member, false);
    scenario.step_until(|harness| !has_former_replica(harness));
    scenario.cluster.check_copies().unwrap();
}

#[test]
fn a_segment_that_a_fault_removed_before_a_retention_stays_excused() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(survivor, Stop::Kill);
    scenario.settle_new_transfers(0, 2, 1_000);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    [leader, follower].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    let file = get_segment_name(0, 0);
    scenario.cluster.get_disk(leader).lose_file(&file);
    scenario.checker.record_damaged_file(leader, file);
    scenario.cluster.start_node(survivor);
    scenario.advance(Duration::from_secs(5));
    scenario.recover_shard(0).unwrap();

    // `follower` would repair the segment.
    scenario.cluster.start_node(leader);
    scenario.advance(Duration::from_secs(5));
    scenario.cluster.start_node(follower);
    scenario.verify_recovery(TIMEOUT).unwrap();
    scenario.assert_convergence();
    assert_eq!(list_retained_histories(scenario.cluster.get_disk(leader)).unwrap().len(), 1);
    scenario.advance(Duration::from_secs(2));
}

/// Timestamps stand still, so the comparison needs every segment, and its failure retains the state.
#[test]
fn a_retained_history_may_lack_a_segment_that_was_evicted_after_its_snapshot() {
    let mut options = create_options(1, 3);
    options.local_history_mib = Some(0);
    let mut scenario = Scenario::with_options(options);
    let [_, follower, _] = scenario.get_replica_nodes(0);
    let get_counters =
        move |harness: &Harness| harness.cluster.get_node_status(follower).unwrap().counters;
    jump_all_clocks(&mut scenario, 3_600_000);
    scenario.advance(Duration::from_secs(1));
    jump_all_clocks(&mut scenario, -3_600_000);
    scenario.cluster.store.set_fault(Some(StoreFault::Down));
    scenario.settle_new_transfers(0, 1, 200);
    scenario.advance(Duration::from_secs(1));
    let snapshot_count = get_counters(&scenario).snapshots_written;
    scenario.wait_until(|harness| get_counters(harness).snapshots_written > snapshot_count);
    scenario.cluster.store.set_fault(None);
    scenario.wait_until(|harness| get_counters(harness).segments_evicted > 0);

    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.cluster.recover_node(follower);
    scenario.step_until(|harness| harness.cluster.get_history(follower, 0).is_none());
    scenario.cluster.set_isolated(follower, true);
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.stop_node(follower, Stop::Kill);
    // The archive would repair the segment.
    scenario.cluster.store.set_fault(Some(StoreFault::Down));
    scenario.cluster.start_node(follower);
    scenario.cluster.set_isolated(follower, false);
    scenario.advance(Duration::from_secs(5));
    scenario.cluster.store.set_fault(None);
    scenario.assert_convergence();
    assert_eq!(list_retained_histories(scenario.cluster.get_disk(follower)).unwrap().len(), 1);
}

/// Both commands are planned before either recovery completes.
#[test]
fn the_checker_requires_the_history_that_the_operator_keeps_of_two_concurrent_recoveries() {
    for (epochs, kept_epoch) in [([5, 6], 6), ([6, 5], 6), ([5, 6], 5)] {
        let mut scenario = Scenario::new(1, 3);
        let [lost_node, nodes @ ..] = scenario.get_replica_nodes(0);
        scenario.cluster.stop_node(lost_node, Stop::Kill);
        scenario.cluster.set_isolated(nodes[1], true);
        scenario.advance(Duration::from_secs(3));
        scenario.expect_loss([0], Loss::Unnoticed).unwrap();
        let commands = nodes.map(|node| scenario.plan_recovery(0, &[node]).unwrap());
        for (mut command, epoch) in commands.into_iter().zip(epochs) {
            set_epoch(&mut command, epoch);
            scenario.checker.expect_recovery(&command);
            scenario.run_recovery_command(&command).unwrap();
            scenario.advance(Duration::from_secs(2));
        }
        scenario.cluster.set_isolated(nodes[1], false);
        scenario.cluster.start_node(lost_node);
        scenario.advance(Duration::from_secs(5));
        scenario.recover_shard_from(0, nodes[usize::from(epochs[1] == kept_epoch)]).unwrap();
        // Without `expect_loss`, only the higher epoch may be kept.
        let promise = scenario.verify_recovery(TIMEOUT).err().map(|violation| violation.promise);
        assert_eq!(promise, (kept_epoch == 5).then_some("P1"), "epochs are {epochs:?}");
    }
}

/// Every entry is applied in a job, and each verification starts during one.
#[test]
fn the_verification_of_a_recovery_waits_for_a_ledger_that_is_in_a_job() {
    let mut options = create_options(1, 3);
    options.node.large_step_bytes = Some(0);
    let mut scenario = Scenario::with_options(options);
    for _ in 0..10 {
        scenario.expect_loss([0], Loss::Noticed).unwrap();
        scenario.advance(Duration::from_secs(1));
        let leader = scenario.cluster.find_leader(0).unwrap();
        scenario.step_until(|harness| harness.cluster.get_node(leader).unwrap().is_running_step(0));
        scenario.verify_recovery(TIMEOUT).unwrap();
    }
}

/// Recovers shard 0 twice in one epoch, from logs of different lengths. Returns the node with the
/// longer one, whose snapshot is then the only copy of its last entries from before the recovery.
fn recover_unequal_logs_in_one_epoch(scenario: &mut Scenario) -> NodeId {
    let [leader, follower, lagging_node] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(lagging_node, true);
    scenario.advance(Duration::from_secs(1));
    scenario.settle_new_transfers(0, 1, 8);
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.check_copies().unwrap();
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.cluster.get_disk(leader).wipe();
    scenario.advance(Duration::from_secs(3));

    let nodes = [lagging_node, follower];
    for mut command in nodes.map(|node| scenario.plan_recovery(0, &[node]).unwrap()) {
        set_epoch(&mut command, 5);
        scenario.run_recovery_command(&command).unwrap();
    }
    scenario.cluster.check_copies().unwrap();
    // The WAL releases the entries from before the recovery.
    scenario.advance(Duration::from_secs(30));
    let epochs = nodes.map(|node| get_recovery_epoch(scenario.get_replica(node, 0).term));
    assert_eq!(epochs[0], epochs[1]);
    follower
}

#[test]
fn the_longer_of_two_recoveries_in_one_epoch_holds_the_last_copy_of_its_entries() {
    let mut scenario = Scenario::new(1, 3);
    let node = recover_unequal_logs_in_one_epoch(&mut scenario);
    scenario.cluster.stop_node(node, Stop::Kill);
    scenario.cluster.check_copies().unwrap();

    // A deletion through `Disk` is charged to the product.
    let disk = scenario.cluster.get_disk(node);
    disk.list_files().unwrap().iter().for_each(|file| disk.remove_file(file).unwrap());
    disk.sync_directory().unwrap();
    assert_eq!(scenario.cluster.check_copies().unwrap_err().promise, "last copy");
}

/// Starts the former leader of shard 0 between a recovery and its reopening, erases the other nodes
/// `open_duration` after the reopening, and recovers from that leader, which has been isolated meanwhile.
fn recover_from_uninformed_node(open_duration: Duration) -> Verdict {
    let mut scenario = Scenario::new(1, 3);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    scenario.settle_new_transfers(0, 1, 8);
    scenario.advance(Duration::from_secs(1));
    scenario.expect_loss([0], Loss::Noticed)?;
    [leader, follower].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.advance(Duration::from_secs(3));
    let command = scenario.plan_recovery(0, &[survivor]).unwrap();
    scenario.fence_replicas(&command)?;
    scenario.cluster.send_request(survivor, command.create_recovery_request());
    scenario.step_until(|harness| harness.cluster.find_leader(0).is_some());
    // The checker notices the recovery at its first entry.
    let digest = scenario.get_replica(survivor, 0).state_digest;
    scenario.step_until(|harness| harness.get_replicas(0)[0].1.state_digest != digest);
    scenario.cluster.start_node(leader);
    scenario.step_until(|harness| {
        let ledger = harness.cluster.get_node(survivor).unwrap().get_ledger(0);
        ledger.is_some_and(|ledger| !ledger.get_recovery_phase().is_reconciling())
    });
    scenario.advance(open_duration);

    scenario.expect_loss([0], Loss::Noticed)?;
    for node in [follower, survivor] {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.get_disk(node).wipe();
        scenario.cluster.start_node(node);
    }
    scenario.cluster.set_isolated(survivor, false);
    scenario.verify_recovery(TIMEOUT)
}

/// The checker does not know of the isolation, which stands for a node that ignores the recovery.
#[test]
fn a_node_that_starts_after_a_recovery_is_its_witness_only_after_a_timeout() {
    recover_from_uninformed_node(Duration::from_millis(50)).unwrap();
    let violation = recover_from_uninformed_node(Duration::from_millis(1200)).unwrap_err();
    assert_eq!(violation.promise, "recovery report");
}

/// Returns a recovered cluster in which account 0 has a debt of 1, and account 2 can fund it.
fn create_debt() -> Scenario {
    let mut scenario = Scenario::new(2, 6);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    scenario.settle_new_transfers(2, 0, 1);
    let transfer = scenario.create_transfer(0, 1, INITIAL_BALANCE + 1);
    scenario.settle_transfers(&[transfer]);
    recover_from_survivor(&mut scenario, 0, survivor, [leader, follower]);
    scenario.verify_recovery(TIMEOUT).unwrap();
    scenario
}

fn audit_recovery_adjustment(scenario: &mut Scenario, shard: ShardId, epoch: u64) -> i128 {
    match scenario.execute(shard, Operation::Ledger(LedgerOperation::Audit { epoch })) {
        Response::Audit { capture: Some(capture), .. } => capture.recovery_adjustment,
        response => panic!("expected a capture of epoch {epoch}, but got {response:?}"),
    }
}

#[test]
fn an_audit_includes_a_debt_that_is_repaid_after_its_cut() {
    let mut scenario = create_debt();
    let epoch = scenario.checker.get_unused_audit_epoch();
    assert_eq!(audit_recovery_adjustment(&mut scenario, 0, epoch), 1);
    scenario.settle_new_transfers(2, 0, 1);
    scenario.advance(Duration::from_secs(1));
    assert_eq!(audit_recovery_adjustment(&mut scenario, 1, epoch), 0);
    assert_eq!(audit_recovery_adjustment(&mut scenario, 0, epoch), 1);
    assert_eq!(audit_recovery_adjustment(&mut scenario, 0, epoch + 1), 0);
    scenario.assert_convergence();
}

/// Both captures balance, and each has a shortfall that the shard had at some version.
#[test]
fn a_capture_with_the_shortfall_of_another_epoch_is_reported() {
    for stale_index in [0, 1] {
        let mut scenario = create_debt();
        let first_epoch = scenario.checker.get_unused_audit_epoch();
        let create_audit = |epoch| Operation::Ledger(LedgerOperation::Audit { epoch });
        let first_response = scenario.execute(0, create_audit(first_epoch));
        scenario.settle_new_transfers(2, 0, 1);
        scenario.advance(Duration::from_secs(1));
        let responses = [first_response, scenario.execute(0, create_audit(first_epoch + 1))];
        let Response::Audit { capture, .. } = responses[stale_index].clone() else {
            panic!("expected audits, but got {responses:?}");
        };
        let mut response = responses[1 - stale_index].clone();
        if let Response::Audit { capture: replaced, .. } = &mut response {
            *replaced = capture;
        }
        let epoch = first_epoch + 1 - stale_index as u64;
        scenario.checker.record_request(u64::MAX, 0, create_audit(epoch));
        let violation = scenario.checker.check_response(u64::MAX, &response).unwrap_err();
        assert!(violation.to_string().contains("had another shortfall"), "{violation}");
    }
}
