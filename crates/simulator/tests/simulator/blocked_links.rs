//! Verdicts, handovers and replica moves beside a blocked link or a failed node.

use std::time::Duration;

use bursa_protocol::{HealthVerdict, NodeFault, NodeId, NodeState, ReplicaCount};
use bursa_simulator::{Harness, Stop};

use crate::fault_pairs::{Fault, FaultRun};
use crate::membership::update_map;
use crate::scenario::{Scenario, create_options};

fn start_run(shard_count: u32, node_count: u32, replica_count: ReplicaCount) -> FaultRun {
    let mut run = FaultRun::new(shard_count, node_count, replica_count, 1);
    run.run_load(Duration::from_secs(8));
    assert!(run.scenario.is_healthy());
    run
}

fn block_link(run: &mut FaultRun, node: NodeId, peer: NodeId) {
    run.inject_fault(Fault::Link { nodes: [node, peer], is_one_way: false, is_rejecting: false });
}

/// Requires that `node` loses its last vote within `timeout`.
#[track_caller]
fn assert_node_is_replaced(run: &mut FaultRun, node: NodeId, timeout: Duration) {
    let deadline = run.scenario.get_time() + timeout;
    let has_vote =
        |run: &FaultRun, shard| run.get_voters(shard).is_none_or(|it| it.contains(&node));
    while let Some(shard) = run.list_shards().into_iter().find(|&it| has_vote(run, it)) {
        assert!(run.scenario.get_time() < deadline, "node {node} still votes in shard {shard}");
        run.run_load(Duration::from_secs(1));
    }
}

#[test]
fn a_link_between_two_followers_degrades_the_verdict_and_makes_the_leaders_zone_critical() {
    for is_data_only in [false, true] {
        let mut options = create_options(1, 3);
        options.zones = &["zone-0", "zone-1", "zone-2"];
        let mut scenario = Scenario::with_options(options);
        let [leader, node, peer] = scenario.get_replica_nodes(0);
        match is_data_only {
            true => drop(scenario.cluster.network.control_only_links.insert((node, peer))),
            false => scenario.cluster.network.set_blocked(node, peer, true),
        }
        scenario.advance(Duration::from_secs(if is_data_only { 6 } else { 2 }));
        let health = scenario.get_health();
        assert_eq!(health.verdict, HealthVerdict::Degraded);
        assert_eq!(health.blocked_links, [[node.min(peer), node.max(peer)]].into());
        assert_eq!(health.critical_zones, Some([(format!("zone-{leader}"), 1)].into()));
        scenario.cluster.network.clear_faults();
        scenario.wait_until(Harness::is_healthy);
    }
}

#[test]
fn four_replicas_of_five_are_not_healthy() {
    let mut scenario = Scenario::new(2, 5);
    update_map(&mut scenario, |map| {
        map.set_replica_count(ReplicaCount::Five).unwrap();
        map.nodes[4].state = NodeState::Draining;
    });
    scenario.advance(Duration::from_secs(30));
    assert!(scenario.cluster.get_map().placement.iter().all(|nodes| nodes.len() == 4));
    assert_eq!(scenario.get_health().verdict, HealthVerdict::Degraded);
    update_map(&mut scenario, |map| map.nodes[4].state = NodeState::Active);
    scenario.wait_until(Harness::is_healthy);
}

#[test]
fn a_preferred_leader_without_a_quorum_is_handed_no_leadership() {
    let mut run = start_run(1, 5, ReplicaCount::Five);
    let nodes = run.scenario.cluster.get_map().placement[0].clone();
    run.inject_fault(Fault::Dead(nodes[4], Stop::Kill));
    nodes[2..4].iter().for_each(|&peer| block_link(&mut run, nodes[0], peer));
    run.run_load(Duration::from_secs(5));
    let terms = run.list_terms(&[0]);
    (0..5).for_each(|_| run.assert_commits(&[0]));
    assert_eq!(run.list_terms(&[0]), terms);

    // Nor does it get one from a leader that must leave.
    run.scenario.cluster.begin_shutdown(nodes[1]);
    run.run_load(Duration::from_millis(400));
    assert!(run.scenario.cluster.find_leader(0).is_some_and(|it| nodes[2..4].contains(&it)));
}

#[test]
fn a_hung_leader_steps_down_for_a_majority_of_which_it_reaches_only_a_part() {
    let mut run = start_run(1, 3, ReplicaCount::Three);
    let [leader, follower, _] = run.scenario.get_replica_nodes(0);
    block_link(&mut run, leader, follower);
    run.inject_fault(Fault::HungDisk(leader));
    run.run_load(Duration::from_secs(7));
    run.assert_commits(&[0]);
}

#[test]
fn the_voter_that_reaches_a_new_replica_leads_until_the_link_returns() {
    let mut run = start_run(1, 4, ReplicaCount::Three);
    let nodes @ [leader, _, dead_node] = run.scenario.get_replica_nodes(0);
    let target = (0..4).find(|node| !nodes.contains(node)).unwrap();
    block_link(&mut run, leader, target);
    run.inject_fault(Fault::Dead(dead_node, Stop::Kill));
    assert_node_is_replaced(&mut run, dead_node, Duration::from_secs(30));
    run.run_load(Duration::from_secs(10));
    assert_ne!(run.scenario.cluster.find_leader(0), Some(leader));
    assert!(run.scenario.cluster.get_node_status(target).unwrap().ready);
    run.scenario.cluster.network.clear_faults();
    run.scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(leader));
}

#[test]
fn a_dead_node_is_replaced_beside_a_blocked_link_also_if_only_one_target_exists() {
    for (shard_count, node_count) in [(64, 6), (12, 4)] {
        let mut run = start_run(shard_count, node_count, ReplicaCount::Three);
        block_link(&mut run, 0, 1);
        run.inject_fault(Fault::Dead(3, Stop::Kill));
        run.run_load(Duration::from_secs(60));
        for shard in run.list_shards() {
            // The two ends of the link are no majority.
            let Some(voters) = run.get_voters(shard) else { continue };
            assert!(!voters.contains(&3), "shard {shard} has the voters {voters:?}");
        }
    }
}

#[test]
fn a_node_with_a_slow_or_hung_disk_is_drained() {
    for fault in [Fault::SlowDisk(1, Duration::from_millis(1500)), Fault::HungDisk(1)] {
        let mut run = start_run(2, 4, ReplicaCount::Three);
        run.inject_fault(fault);
        run.run_load(Duration::from_secs(3));
        assert!(run.update_map(|map| map.nodes[1].state = NodeState::Draining));
        // Before the hung node would count as dead.
        assert_node_is_replaced(&mut run, 1, Duration::from_secs(5));
    }
}

#[test]
fn a_copy_moves_on_from_a_target_that_its_shard_cannot_reach() {
    let mut run = start_run(1, 5, ReplicaCount::Three);
    let [leader, follower, drained_node] = run.scenario.get_replica_nodes(0);
    let target = (0..5).find(|it| ![leader, follower, drained_node].contains(it)).unwrap();
    [leader, follower].into_iter().for_each(|node| block_link(&mut run, node, target));
    assert!(run.update_map(|map| {
        if map.nodes[drained_node as usize].state == NodeState::Active {
            map.nodes[drained_node as usize].state = NodeState::Draining;
            map.placement[0] = vec![leader, follower, target];
        }
    }));
    assert_node_is_replaced(&mut run, drained_node, Duration::from_secs(20));
}

#[test]
fn with_an_archive_a_voter_waits_for_its_link_to_a_successor_unless_that_stays_down() {
    let mut run = FaultRun::new(1, 4, ReplicaCount::Three, 3);
    assert!(run.scenario.cluster.get_map().archive.is_some());
    run.run_load(Duration::from_secs(8));
    let nodes @ [leader, follower, drained_node] = run.scenario.get_replica_nodes(0);
    let target = (0..4).find(|node| !nodes.contains(node)).unwrap();
    block_link(&mut run, drained_node, target);
    assert!(run.update_map(|map| {
        map.nodes[drained_node as usize].state = NodeState::Draining;
        map.placement[0] = vec![leader, follower, target];
    }));
    run.run_load(Duration::from_millis(2500));
    assert!(run.get_voters(0).unwrap().contains(&drained_node), "no store was compared");
    assert_node_is_replaced(&mut run, drained_node, Duration::from_secs(5));
}

#[test]
fn a_new_leader_of_the_map_puts_no_replica_on_a_dead_node() {
    let mut run = start_run(12, 5, ReplicaCount::Three);
    run.inject_fault(Fault::Dead(4, Stop::Kill));
    assert_node_is_replaced(&mut run, 4, Duration::from_secs(60));
    for _ in 0..3 {
        let leader = run.scenario.cluster.find_leader(0).unwrap();
        let nodes = run.scenario.cluster.get_map().get_replica_nodes(0).to_vec();
        let successor = nodes.iter().position(|&node| node != leader).unwrap();
        assert!(run.update_map(|map| {
            map.placement[0].sort_by_key(|&node| node != nodes[successor]);
        }));
        for _ in 0..40 {
            run.run_load(Duration::from_millis(200));
            assert_eq!(run.scenario.cluster.get_map().get_assigned_shards(4).next(), None);
        }
    }
}

#[test]
fn a_slow_node_is_reported_and_loses_its_leaderships_beside_a_dead_or_hung_one() {
    for fault in [Fault::Dead(3, Stop::Kill), Fault::HungDisk(3)] {
        let mut run = start_run(12, 4, ReplicaCount::Three);
        run.inject_fault(fault);
        run.run_load(Duration::from_secs(3));
        run.inject_fault(Fault::SlowDisk(0, Duration::from_millis(300)));
        run.run_load(Duration::from_secs(5));
        let status = run.scenario.cluster.get_node_status(0).unwrap();
        assert_eq!(status.health.fault, Some(NodeFault::SlowDisk));
        let placement = &run.scenario.cluster.get_map().placement;
        for (shard, _) in (0..).zip(placement).filter(|(_, nodes)| !nodes.contains(&3)) {
            assert_ne!(run.scenario.cluster.find_leader(shard), Some(0));
        }
    }
}
