//! Nodes that join, leave, restart or stay dead, under load.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{CLUSTER_MAP_SHARD, ClusterMap, NodeId, NodeState, Operation, Response};
use bursa_simulator::{Harness, Loss, Stop, create_node_info};
use bursa_storage::Disk;

use crate::scenario::{Scenario, TIMEOUT, create_options};

pub fn update_map(scenario: &mut Scenario, change: impl FnOnce(&mut ClusterMap)) {
    let mut map = ClusterMap::clone(scenario.cluster.get_map());
    map.version += 1;
    change(&mut map);
    let response = scenario.execute(CLUSTER_MAP_SHARD, Operation::UpdateClusterMap(Arc::new(map)));
    assert!(matches!(response, Response::ClusterMap(_)), "{response:?}");
}

fn count_assigned_shards(harness: &Harness, node: NodeId) -> usize {
    harness.cluster.get_map().get_assigned_shards(node).count()
}

#[track_caller]
fn pay_until(scenario: &mut Scenario, condition: impl Fn(&Harness) -> bool) {
    let deadline = scenario.get_time() + 3 * TIMEOUT;
    while !condition(scenario) || scenario.find_unhealthy_shard().is_some() {
        assert!(scenario.get_time() < deadline, "{:?}", scenario.find_unhealthy_shard());
        (0..4).for_each(|payer| drop(scenario.settle_new_transfers(payer, payer + 1, 2)));
        scenario.advance(Duration::from_millis(100));
    }
}

#[test]
fn a_new_node_takes_over_from_a_drained_one() {
    let mut scenario = Scenario::new(4, 3);
    let transfers = scenario.settle_new_transfers(0, 1, 200);
    update_map(&mut scenario, |map| map.nodes.push(create_node_info(3)));
    pay_until(&mut scenario, |harness| count_assigned_shards(harness, 3) == 3);

    update_map(&mut scenario, |map| map.nodes[0].state = NodeState::Draining);
    pay_until(&mut scenario, |harness| {
        harness.cluster.get_node_status(0).unwrap().replicas.is_empty()
    });
    update_map(&mut scenario, |map| map.nodes[0].state = NodeState::Removed);
    scenario.cluster.stop_node(0, Stop::Kill);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

#[test]
fn the_replicas_of_a_dead_node_are_rebuilt_elsewhere() {
    let mut options = create_options(4, 5);
    options.node.dead_node_timeout = Duration::from_secs(5);
    let mut scenario = Scenario::with_options(options);
    let transfers = scenario.settle_new_transfers(0, 1, 200);
    let [leader, ..] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    scenario.cluster.stop_node(leader, Stop::PowerLoss);
    pay_until(&mut scenario, |harness| count_assigned_shards(harness, leader) == 0);

    // Every shard has three replicas again, so it survives a second loss.
    let [leader, ..] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    scenario.cluster.stop_node(leader, Stop::PowerLoss);
    scenario.assert_replayed(&transfers);
}

#[test]
fn a_drain_proceeds_while_tokens_change() {
    let mut scenario = Scenario::new(8, 4);
    update_map(&mut scenario, |map| map.nodes[3].state = NodeState::Draining);
    let deadline = scenario.get_time() + 3 * TIMEOUT;
    while count_assigned_shards(&scenario, 3) > 0 {
        assert!(scenario.get_time() < deadline, "{:?}", scenario.cluster.get_map().placement);
        let mut map = ClusterMap::clone(scenario.cluster.get_map());
        map.version += 1;
        map.tokens[0].name = format!("token-{}", map.version);
        // A conflict with a move is harmless here.
        scenario.execute(CLUSTER_MAP_SHARD, Operation::UpdateClusterMap(Arc::new(map)));
        scenario.advance(Duration::from_millis(100));
    }
}

#[test]
fn a_dead_node_is_replaced_while_an_added_one_has_never_started() {
    let mut options = create_options(8, 4);
    options.node.dead_node_timeout = Duration::from_secs(5);
    let mut scenario = Scenario::with_options(options);
    let [leader, ..] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    update_map(&mut scenario, |map| {
        map.nodes.push(create_node_info(4));
        // Two of this shard's three placed nodes will be silent, but only one of its voters.
        map.placement[0][2] = 4;
    });
    scenario.wait_until(|harness| harness.cluster.get_node_ids().contains(&4));
    scenario.cluster.set_isolated(4, true);
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.stop_node(leader, Stop::PowerLoss);
    pay_until(&mut scenario, |harness| {
        count_assigned_shards(harness, leader) + count_assigned_shards(harness, 4) == 0
    });
}

#[test]
fn a_leader_is_replaced_although_the_other_voters_have_full_disks() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, followers @ ..] = scenario.get_replica_nodes(0);
    let reserve_bytes = scenario.cluster.get_options().node.disk_reserve_bytes;
    for node in followers {
        let disk = scenario.cluster.get_disk(node);
        disk.set_capacity(Some(disk.get_used_bytes() + reserve_bytes / 2));
    }
    scenario.advance(Duration::from_secs(1));
    update_map(&mut scenario, |map| {
        map.nodes.push(create_node_info(3));
        map.nodes[leader as usize].state = NodeState::Draining;
    });
    scenario
        .wait_until(|harness| harness.cluster.get_node_status(leader).unwrap().replicas.is_empty());
}

/// Nodes 0 and 1 are below the reserve exactly while they hold their even share of 6 replicas.
#[test]
#[should_panic(expected = "replicas keep moving")]
fn known_issue_nodes_whose_share_just_fills_their_disks_keep_receiving_and_losing_replicas() {
    let mut scenario = Scenario::new(8, 4);
    let reserve_bytes = scenario.cluster.get_options().node.disk_reserve_bytes;
    let mut run_for_a_minute = || {
        for _ in 0..600 {
            for node in [0, 1] {
                let replica_count = scenario.cluster.get_node_status(node).unwrap().replicas.len();
                let disk = scenario.cluster.get_disk(node);
                let capacity_bytes = disk.get_used_bytes() + reserve_bytes / 2;
                disk.set_capacity((replica_count >= 6).then_some(capacity_bytes));
            }
            scenario.advance(Duration::from_millis(100));
        }
        scenario.cluster.get_map().version
    };
    let first_version = run_for_a_minute();
    assert_eq!(run_for_a_minute(), first_version, "replicas keep moving");
}

#[test]
fn a_node_without_replicas_is_ready_only_while_it_reaches_its_peers() {
    let mut scenario = Scenario::new(1, 4);
    let node = (0..4).find(|&node| count_assigned_shards(&scenario, node) == 0).unwrap();
    let is_ready = |harness: &Harness| harness.cluster.get_node_status(node).unwrap().ready;
    scenario.wait_until(is_ready);
    for _ in 0..200 {
        scenario.advance(Duration::from_millis(100));
        assert!(is_ready(&scenario));
    }
    scenario.cluster.set_isolated(node, true);
    scenario.wait_until(|harness| !is_ready(harness));
    scenario.cluster.set_isolated(node, false);
    scenario.wait_until(is_ready);
}

#[test]
fn a_rolling_restart_costs_only_handovers() {
    let mut scenario = Scenario::new(4, 4);
    for node in scenario.cluster.get_node_ids() {
        scenario.cluster.begin_shutdown(node);
        let delay =
            scenario.wait_until(|harness| !harness.cluster.get_node(node).unwrap().is_leading());
        assert!(delay < Duration::from_millis(300), "{delay:?}");
        scenario.advance(Duration::from_millis(10));
        scenario.cluster.stop_node(node, Stop::Kill);
        assert!((0..4).all(|shard| scenario.cluster.find_leader(shard).is_some()));

        scenario.settle_new_transfers(0, 1, 200);
        scenario.cluster.start_node(node);
        assert!(!scenario.cluster.get_node_status(node).unwrap().ready);
        pay_until(&mut scenario, |harness| harness.cluster.get_node_status(node).unwrap().ready);
    }
    scenario.assert_convergence();
}

#[test]
fn a_shutdown_chooses_another_successor_if_the_first_cannot_persist_its_vote() {
    let mut scenario = Scenario::new(1, 3);
    scenario.advance(Duration::from_secs(5));
    let [leader, stalled_node, other_node] = scenario.get_replica_nodes(0);
    // Lets the last entry reach every disk.
    scenario.advance(Duration::from_millis(20));
    scenario.cluster.set_disk_stalled(stalled_node, true);
    scenario.cluster.begin_shutdown(leader);
    // The process exits after this long.
    scenario.advance(Duration::from_secs(3));
    assert_eq!(scenario.cluster.find_leader(0), Some(other_node));
}

#[test]
fn a_map_that_only_the_snapshot_holds_survives_a_restart() {
    let mut scenario = Scenario::new(1, 1);
    update_map(&mut scenario, |map| map.tokens[0].name = "renamed".into());
    scenario.settle_new_transfers(0, 1, 1000);
    scenario.cluster.stop_node(0, Stop::Kill);
    // A crash can come before this cache is written.
    scenario.cluster.get_disk(0).remove_file("cluster-map").unwrap();
    scenario.cluster.start_node(0);
    let response = scenario.execute(CLUSTER_MAP_SHARD, Operation::GetClusterMap);
    assert!(matches!(&response, Response::ClusterMap(map) if map.version == 2), "{response:?}");
}

#[test]
fn a_shard_that_loses_two_voters_in_a_joint_configuration_can_be_recovered() {
    let mut options = create_options(1, 4);
    options.node.dead_node_timeout = Duration::from_secs(5);
    let mut scenario = Scenario::with_options(options);
    let transfers = scenario.settle_new_transfers(0, 1, 8);
    let voters @ [leader, follower, outgoing] = scenario.get_replica_nodes(0);
    let incoming = scenario.cluster.get_node_ids().find(|node| !voters.contains(node)).unwrap();
    let is_joint = |harness: &Harness| {
        harness
            .get_replicas(0)
            .iter()
            .any(|(node, replica)| *node == incoming && replica.joint_voter_ids.is_some())
    };
    scenario.cluster.stop_node(outgoing, Stop::Kill);
    scenario.advance(Duration::from_secs(4));
    // The joint configuration then lasts for one slow sync.
    scenario.cluster.set_disk_delay(follower, Duration::from_millis(200));
    scenario.step_until(is_joint);
    scenario.cluster.set_disk_delay(follower, Duration::ZERO);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    for node in [leader, follower] {
        scenario.cluster.stop_node(node, Stop::PowerLoss);
        scenario.cluster.get_disk(node).wipe();
    }
    scenario.cluster.start_node(outgoing);
    scenario.advance(Duration::from_secs(20));
    assert!(is_joint(&scenario), "{:?}", scenario.get_replicas(0));
    assert_eq!(scenario.cluster.find_leader(0), None);

    let plan = scenario.plan_recovery(0, &[outgoing, incoming]);
    assert_eq!(plan.map(|command| command.node), Some(incoming));
    [leader, follower].into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.verify_recovery(TIMEOUT).unwrap();
    scenario.assert_replayed(&transfers);
}

#[test]
fn copysets_outlast_a_dead_node_and_a_new_one() {
    let mut options = create_options(32, 14);
    options.node.dead_node_timeout = Duration::from_secs(5);
    let mut scenario = Scenario::with_options(options);
    let has_few_peers = |harness: &Harness| {
        let map = harness.cluster.get_map();
        map.list_active_nodes().all(|node| {
            let shards = map.get_assigned_shards(node);
            let nodes = BTreeSet::from_iter(shards.flat_map(|shard| map.get_replica_nodes(shard)));
            nodes.len() <= 9
        })
    };
    assert!(scenario.cluster.get_map().has_copysets() && has_few_peers(&scenario));
    let transfers = scenario.settle_new_transfers(0, 1, 100);
    scenario.cluster.stop_node(5, Stop::PowerLoss);
    pay_until(&mut scenario, |it| count_assigned_shards(it, 5) == 0 && has_few_peers(it));
    update_map(&mut scenario, |map| map.nodes.push(create_node_info(14)));
    pay_until(&mut scenario, |it| count_assigned_shards(it, 14) >= 5 && has_few_peers(it));
    scenario.assert_replayed(&transfers);
}
