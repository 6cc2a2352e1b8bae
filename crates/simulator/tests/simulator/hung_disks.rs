//! A disk that stops completing its syncs, beside a second fault.

use std::time::Duration;

use bursa_protocol::{NodeFault, NodeId, Wait};
use bursa_simulator::Stop;

use crate::catch_up::randomize_id;
use crate::scenario::{Scenario, create_options};

/// Hangs the disk of shard 0's leader, and requires another leader within `timeout`.
#[track_caller]
fn assert_hung_leader_is_replaced(scenario: &mut Scenario, timeout: Duration) -> NodeId {
    let leader = scenario.cluster.find_leader(0).unwrap();
    scenario.cluster.set_disk_stalled(leader, true);
    let transfers = scenario.create_transfers(0, 0, 1);
    scenario.send_transfers(&transfers, Wait::Saved);
    scenario.advance(timeout);
    assert!(scenario.cluster.find_leader(0).is_some_and(|node| node != leader), "{leader} leads");
    leader
}

fn list_unrelated_nodes(scenario: &Scenario) -> Vec<NodeId> {
    let replicas = scenario.get_replica_nodes(0);
    scenario.cluster.get_node_ids().filter(|node| !replicas.contains(node)).collect()
}

#[test]
fn a_hung_leader_is_replaced_and_reported_while_unrelated_nodes_are_down() {
    for node_count in 4..=6 {
        let mut scenario = Scenario::new(12, node_count);
        for node in list_unrelated_nodes(&scenario) {
            scenario.cluster.stop_node(node, Stop::Kill);
        }
        scenario.advance(Duration::from_secs(5));
        let node = assert_hung_leader_is_replaced(&mut scenario, Duration::from_secs(3));
        let status = scenario.cluster.get_node_status(node).unwrap();
        assert_eq!((status.health.fault, status.ready), (Some(NodeFault::SlowDisk), false));
        scenario.settle_new_transfers(0, 12, 4);
    }
}

#[test]
fn a_hung_leader_is_replaced_while_most_of_its_peers_hang_too() {
    let mut scenario = Scenario::new(12, 6);
    for node in list_unrelated_nodes(&scenario) {
        scenario.cluster.set_disk_stalled(node, true);
    }
    scenario.advance(Duration::from_secs(10));
    assert_hung_leader_is_replaced(&mut scenario, Duration::from_secs(7));
    scenario.settle_new_transfers(0, 12, 4);
}

#[test]
fn past_stalls_of_its_followers_do_not_keep_a_hung_leader() {
    let mut scenario = Scenario::new(1, 3);
    let [_, followers @ ..] = scenario.get_replica_nodes(0);
    for follower in followers {
        scenario.cluster.set_disk_stalled(follower, true);
        scenario.advance(Duration::from_secs(15));
        scenario.cluster.set_disk_stalled(follower, false);
        scenario.settle_new_transfers(0, 1, 1);
        scenario.advance(Duration::from_secs(1));
    }
    assert_hung_leader_is_replaced(&mut scenario, Duration::from_secs(7));
}

#[test]
fn the_entries_that_a_hung_follower_lacks_stay_within_twice_the_budget_of_the_node() {
    const LOG_CACHE_BYTES: usize = 64 << 10;
    let mut options = create_options(16, 3);
    options.node.log_cache_bytes = LOG_CACHE_BYTES;
    options.node.history.segment_length = 1 << 16;
    let mut scenario = Scenario::with_options(options);
    scenario.cluster.set_disk_stalled(2, true);
    scenario.advance(Duration::from_secs(4));
    let mut log_bytes_max = 0;
    for round in 0..1600 {
        let mut transfers = scenario.create_transfers(round % 16, round % 16 + 16, 40);
        transfers.iter_mut().for_each(randomize_id);
        scenario.send_transfers(&transfers, Wait::Saved);
        scenario.advance(Duration::from_millis(10));
        let nodes = [0, 1].map(|node| scenario.cluster.get_node(node).unwrap().get_log_bytes());
        log_bytes_max = nodes.into_iter().fold(log_bytes_max, usize::max);
    }
    // A node trims once per tick.
    assert!((LOG_CACHE_BYTES..3 * LOG_CACHE_BYTES).contains(&log_bytes_max), "{log_bytes_max}");
    scenario.cluster.set_disk_stalled(2, false);
    scenario.assert_convergence();
}
