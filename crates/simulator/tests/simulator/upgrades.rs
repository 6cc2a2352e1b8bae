//! Rolling upgrades, with the range of each node's binary as an option.

use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::{InjectedBug, set_injected_bug};
use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{
    ClusterMap, ClusterVersion, NodeId, Operation, RequestError, Response, Time, UnsupportedVersion,
};
use bursa_replica::{Node, NodeConfig, NodeOptions};
use bursa_simulator::{Harness, NEW_BINARY, OLD_BINARY, Stop, create_node_info};
use bursa_storage::{Disk, StorageError};

use crate::membership::update_map;
use crate::rewinds::recover_from_survivor;
use crate::scenario::{Scenario, TIMEOUT, create_options};

const OLD_VERSION: ClusterVersion = OLD_BINARY.max;
const NEW_VERSION: ClusterVersion = NEW_BINARY.max;

const EXIT_COUNTER: &str = "paths/exits of an old binary";

/// Every node has the new binary, and has reported it.
fn start_unfinalized(shard_count: u32, node_count: u32) -> Scenario {
    let mut options = create_options(shard_count, node_count);
    (options.cluster_version, options.node.versions) = (OLD_VERSION, NEW_BINARY);
    options.node.snapshot_interval = Duration::from_secs(1);
    let mut scenario = Scenario::with_options(options);
    scenario.advance(Duration::from_secs(2));
    scenario
}

fn finalize_upgrade(scenario: &mut Scenario) {
    scenario.finalize_upgrade(NEW_VERSION, TIMEOUT).unwrap();
}

fn request_finalization(scenario: &mut Scenario) -> Response {
    // The update is sent only once, so the client must know the leader.
    scenario.execute(0, Operation::GetClusterMap);
    let id = scenario.request_finalization(NEW_VERSION);
    scenario.wait_for_call(id).unwrap().responses.remove(0)
}

#[track_caller]
fn assert_version(scenario: &mut Scenario, version: ClusterVersion) {
    scenario.assert_convergence();
    scenario.wait_until(|harness| harness.find_other_version(version).is_none());
}

/// Returns the error of the old binary on `disk`, and how many writes it has made.
fn open_with_old_binary(
    disk: &MemoryDisk,
    node: NodeId,
    initial_map: &Arc<ClusterMap>,
) -> (UnsupportedVersion, u64) {
    let options = NodeOptions { versions: OLD_BINARY, ..create_options(1, 3).node };
    let config =
        NodeConfig { node, initial_map: initial_map.clone(), recover: false, seed: 1, options };
    let write_count = disk.get_write_count();
    match Node::open(config, Arc::new(disk.clone()), Time::default()).err() {
        Some(StorageError::ClusterVersion(error)) => (error, disk.get_write_count() - write_count),
        error => panic!("expected a refusal of the version, but got {error:?}"),
    }
}

/// Returns the node without a replica, whose failure causes no election.
fn find_gateway_node(scenario: &Scenario) -> NodeId {
    (0..4).find(|node| !scenario.get_replica_nodes(0).contains(node)).unwrap()
}

#[test]
fn finalization_is_refused_while_a_member_is_old_or_silent() {
    let mut scenario = start_unfinalized(1, 4);
    let node = find_gateway_node(&scenario);
    scenario.cluster.replace_binary(node, OLD_BINARY);
    scenario.advance(Duration::from_secs(2));
    let message = format!("the binary of node {node} supports cluster version 7 to 8, not 9");
    assert_eq!(
        request_finalization(&mut scenario),
        Response::Failed(RequestError::Unavailable(message))
    );

    scenario.cluster.replace_binary(node, NEW_BINARY);
    scenario.advance(Duration::from_secs(2));
    scenario.cluster.stop_node(node, Stop::Kill);
    scenario.advance(Duration::from_secs(4));
    let expected = RequestError::Unavailable(format!("node {node} has not reported"));
    assert_eq!(request_finalization(&mut scenario), Response::Failed(expected));

    scenario.cluster.start_node(node);
    (0..4).for_each(|node| scenario.cluster.replace_binary(node, OLD_BINARY));
    assert_version(&mut scenario, OLD_VERSION);
    assert_eq!(scenario.cluster.counters.get(EXIT_COUNTER), 0);
}

/// Returns a cluster with a committed target version, and the node that has not heard of it.
fn start_with_missing_fence() -> (Scenario, NodeId) {
    let mut scenario = start_unfinalized(1, 4);
    let node = find_gateway_node(&scenario);
    scenario.cluster.stop_node(node, Stop::Kill);
    assert!(matches!(request_finalization(&mut scenario), Response::ClusterMap(_)));
    (scenario, node)
}

#[test]
fn the_version_waits_for_every_fence_and_an_old_binary_cannot_return_meanwhile() {
    let (mut scenario, node) = start_with_missing_fence();
    scenario.advance(Duration::from_secs(5));
    assert_eq!(scenario.find_other_version(OLD_VERSION), None);
    let map = ClusterMap::clone(scenario.cluster.get_map());
    let map = ClusterMap { version: map.version + 1, cluster_version: NEW_VERSION, ..map };
    let response = scenario.execute(0, Operation::UpdateClusterMap(Arc::new(map)));
    assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");

    scenario.cluster.replace_binary(node, OLD_BINARY);
    scenario.cluster.start_node(node);
    assert_version(&mut scenario, NEW_VERSION);
    assert_eq!(scenario.cluster.counters.get(EXIT_COUNTER), 1);
}

#[test]
fn the_checker_finds_a_version_that_is_committed_without_a_fence() {
    set_injected_bug(Some(InjectedBug::FencesIgnored));
    let result = start_with_missing_fence().0.run_for(Duration::from_secs(5));
    set_injected_bug(None);
    assert_eq!(result.unwrap_err().promise, "versions");
}

#[test]
fn each_of_the_node_file_the_map_file_and_a_snapshot_refuses_the_old_binary() {
    let mut scenario = start_unfinalized(1, 3);
    let initial_map = scenario.cluster.get_map().clone();
    finalize_upgrade(&mut scenario);
    scenario.settle_new_transfers(0, 1, 40);
    scenario.advance(Duration::from_secs(3));
    scenario.cluster.stop_node(1, Stop::PowerLoss);
    let expected = UnsupportedVersion { required: NEW_VERSION, supported: OLD_BINARY };
    for lost_files in [&[][..], &["node"], &["cluster-map"], &["node", "cluster-map"]] {
        let disk = MemoryDisk::new();
        disk.restore_image(scenario.cluster.get_disk(1).get_image());
        lost_files.iter().for_each(|name| disk.remove_file(name).unwrap());
        let (error, write_count) = open_with_old_binary(&disk, 1, &initial_map);
        assert_eq!(error, expected, "without {lost_files:?}");
        assert!(write_count == 0 || lost_files.len() == 2, "without {lost_files:?}");
    }
}

#[test]
fn every_snapshot_has_parity_soon_after_the_finalization() {
    let mut options = create_options(1, 3);
    (options.cluster_version, options.node.versions) = (OLD_VERSION, NEW_BINARY);
    options.node.snapshot_interval = Duration::from_secs(60);
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(0, 1, 100);
    // The WAL then no longer starts at the genesis state.
    scenario.advance(Duration::from_secs(70));
    finalize_upgrade(&mut scenario);
    scenario.advance(Duration::from_secs(2));
    let expected_balance = scenario.get_balance(1);
    (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    for node in 0..3 {
        let erase_block = |bytes: &mut [u8]| bytes[..bursa_storage::BLOCK_BYTES].fill(0);
        scenario.cluster.get_disk(node).corrupt_file("snapshot-0", erase_block).unwrap();
        scenario.cluster.start_node(node);
    }
    assert_version(&mut scenario, NEW_VERSION);
    assert_eq!(scenario.get_balance(1), expected_balance);
}

#[test]
fn wiped_old_and_added_disks_reach_the_cluster_version() {
    let mut scenario = start_unfinalized(2, 3);
    let old_image = scenario.cluster.get_disk(2).get_image();
    finalize_upgrade(&mut scenario);
    scenario.settle_new_transfers(0, 1, 100);
    for node in [1, 2] {
        scenario.cluster.stop_node(node, Stop::Reboot);
        match node {
            1 => scenario.cluster.get_disk(node).wipe(),
            _ => scenario.cluster.get_disk(node).restore_image(old_image.clone()),
        }
        scenario.cluster.replace_binary(node, OLD_BINARY);
        scenario.cluster.start_node(node);
        assert_version(&mut scenario, NEW_VERSION);
        assert_eq!(scenario.cluster.counters.get(EXIT_COUNTER), u64::from(node));
    }
    let mut map = ClusterMap::clone(scenario.cluster.get_map());
    map.version += 1;
    map.nodes.push(create_node_info(3));
    scenario.execute(0, Operation::UpdateClusterMap(Arc::new(map)));
    scenario.wait_until(|harness| harness.cluster.get_node_ids().len() == 4);
    assert_version(&mut scenario, NEW_VERSION);
}

#[test]
fn a_recovery_from_a_replica_without_the_barrier_keeps_the_version() {
    for shard in [0, 1] {
        let mut scenario = start_unfinalized(2, 6);
        let [leader, follower, survivor] = scenario.get_replica_nodes(shard);
        request_finalization(&mut scenario);
        scenario.step_until(|harness| harness.cluster.get_map().cluster_version == NEW_VERSION);
        scenario.cluster.set_isolated(survivor, true);
        scenario.advance(Duration::from_secs(1));
        let get_version = |node| scenario.get_replica(node, shard).summary.unwrap().cluster_version;
        assert_eq!([leader, survivor].map(get_version), [NEW_VERSION, OLD_VERSION]);
        recover_from_survivor(&mut scenario, shard, survivor, [leader, follower]);
        scenario.wait_until_resolved("liveness", TIMEOUT, Harness::find_unhealthy_shard).unwrap();
        scenario.wait_until(|harness| harness.find_other_version(NEW_VERSION).is_none());
    }
}

/// Before the upgrade is finalized, no reply states that its log is complete.
#[test]
fn a_learner_that_reboots_does_not_wait_for_the_dead_voter_that_it_replaces() {
    for mut scenario in [Scenario::new(1, 4), start_unfinalized(1, 4)] {
        let transfers = scenario.settle_new_transfers(0, 1, 8);
        let voters @ [leader, follower, dead] = scenario.get_replica_nodes(0);
        let learner = (0..4).find(|node| !voters.contains(node)).unwrap();
        scenario.cluster.stop_node(dead, Stop::PowerLoss);
        update_map(&mut scenario, |map| map.placement[0] = vec![leader, follower, learner]);
        scenario.step_until(|harness| {
            harness.get_replicas(0).iter().any(|(node, it)| *node == learner && it.event_count > 0)
        });
        scenario.cluster.stop_node(learner, Stop::Reboot);
        scenario.cluster.start_node(learner);
        scenario.wait_until(|harness| harness.find_unhealthy_shard().is_none());
        scenario.assert_replayed(&transfers);
    }
}
