//! A drill's disk on a node without replicas must cost the live voters no vote.

use std::time::Duration;

use bursa_protocol::NodeId;
use bursa_simulator::{Harness, Stop};

use crate::scenario::Scenario;
use crate::verification::{move_files, start_nodes, stop_nodes};

const SETTLE_DURATION: Duration = Duration::from_secs(2);

#[track_caller]
fn assert_restart_keeps_majority(scenario: &mut Scenario) {
    let nodes = Vec::from_iter(scenario.cluster.get_node_ids());
    stop_nodes(scenario, &nodes, Stop::Kill);
    start_nodes(scenario, &nodes);
    scenario.advance(Duration::from_secs(10));
    assert!(scenario.cluster.find_leader(0).is_some(), "shard 0 has no majority after a restart");
    scenario.assert_convergence();
}

/// Returns the node without a replica of shard 0.
fn find_spare_node(scenario: &Scenario) -> NodeId {
    let voters = scenario.get_replica_nodes(0);
    scenario.cluster.get_node_ids().find(|node| !voters.contains(node)).unwrap()
}

#[test]
fn a_clone_without_replicas_costs_the_voters_no_vote_even_while_they_are_down() {
    for stopped_nodes in [&[][..], &[0, 1, 2, 3]] {
        let mut scenario = Scenario::new(1, 4);
        scenario.advance(SETTLE_DURATION);
        let clone = scenario.cluster.recover_clone_with_map(find_spare_node(&scenario), |_| {});
        let drill_duration = clone.end_time - scenario.get_time();
        scenario.advance(drill_duration);
        stop_nodes(&mut scenario, stopped_nodes, Stop::Kill);
        scenario.replace_with_clone(clone);
        scenario.advance(SETTLE_DURATION);
        assert_restart_keeps_majority(&mut scenario);
    }
}

/// The drill has restarted each node in turn, on a disk image or on a copy of its files.
#[test]
fn two_voters_elect_a_leader_after_the_disk_of_a_drill_has_replaced_a_spare_node() {
    for is_file_copy in [false, true] {
        let [mut scenario, mut drill] = [(); 2].map(|()| Scenario::new(1, 4));
        let ([leader, ..], spare_node) =
            (scenario.get_replica_nodes(0), find_spare_node(&scenario));
        for node in 0..4 {
            drill.cluster.stop_node(node, Stop::Reboot);
            match is_file_copy {
                true => drop(move_files(&mut drill, node)),
                false => drill.cluster.start_node(node),
            }
            drill.wait_until(Harness::is_healthy);
            drill.advance(SETTLE_DURATION);
        }
        drill.cluster.stop_node(spare_node, Stop::Kill);
        scenario.advance(drill.get_time() - scenario.get_time());

        scenario.cluster.stop_node(spare_node, Stop::Reboot);
        let image = drill.cluster.get_disk(spare_node).get_image();
        scenario.cluster.get_disk(spare_node).restore_image(image);
        scenario.cluster.start_node(spare_node);
        scenario.advance(SETTLE_DURATION);
        scenario.cluster.stop_node(leader, Stop::Kill);
        scenario.settle_new_transfers(0, 1, 8);
        assert_restart_keeps_majority(&mut scenario);
    }
}
