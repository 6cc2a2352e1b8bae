//! Changes to the cluster map that the survivor of the map's shard has missed.

use std::time::Duration;

use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, NodeId, NodeInfo, NodeState, Operation, ReplicaCount, Response,
    Scope, Settings, TokenInfo,
};
use bursa_simulator::{
    Harness, Loss, RecoveredClone, Stop, create_archive_config, create_node_info,
};
use bursa_storage::Disk;

use crate::membership::update_map;
use crate::rewinds::assert_recovery;
use crate::scenario::{Scenario, TIMEOUT};

/// Stops the replica that will survive, and commits `change` without it.
pub fn update_map_without_survivor(scenario: &mut Scenario, change: impl FnOnce(&mut ClusterMap)) {
    scenario.advance(Duration::from_secs(1));
    let [.., survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    scenario.cluster.stop_node(survivor, Stop::Kill);
    update_map(scenario, change);
    scenario.advance(Duration::from_secs(1));
}

/// Recovers the map's shard while only `survivor` runs. Its `lost` replicas are wiped and stay down.
fn recover_map_shard_alone(scenario: &mut Scenario, survivor: NodeId, lost: [NodeId; 2]) {
    scenario.expect_loss([CLUSTER_MAP_SHARD], Loss::Noticed).unwrap();
    scenario.cluster.get_node_ids().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    lost.iter().for_each(|&node| scenario.cluster.get_disk(node).wipe());
    scenario.cluster.start_node(survivor);
    scenario.advance(Duration::from_secs(10));
    scenario.recover_shard_from(CLUSTER_MAP_SHARD, survivor).unwrap();
}

/// Like `recover_map_shard_alone`, but then starts the `lost` replicas.
pub fn recover_map_shard(scenario: &mut Scenario, survivor: NodeId, lost: [NodeId; 2]) {
    recover_map_shard_alone(scenario, survivor, lost);
    lost.iter().for_each(|&node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(5));
}

pub fn start_nodes(scenario: &mut Scenario, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(10));
}

pub fn list_maps(harness: &Harness) -> Vec<&ClusterMap> {
    let nodes = harness.cluster.get_node_ids().filter_map(|node| harness.cluster.get_node(node));
    nodes.map(|node| &**node.get_map()).collect()
}

/// A node without replicas exchanges maps only with random peers, which can take many seconds.
#[track_caller]
pub fn wait_for_maps(scenario: &mut Scenario, condition: impl Fn(&ClusterMap) -> bool) {
    let find_other_map = |harness: &Harness| {
        list_maps(harness).into_iter().find(|map| !condition(map)).map(|map| format!("{map:?}"))
    };
    scenario.wait_until_resolved("liveness", 6 * TIMEOUT, find_other_map).unwrap();
}

#[test]
fn a_removed_node_drains_before_its_removal_if_the_map_shard_is_recovered_from_it() {
    for state in [NodeState::Active, NodeState::Draining] {
        let mut scenario = Scenario::new(1, 5);
        scenario.advance(Duration::from_secs(1));
        let replicas @ [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
        let other_nodes = Vec::from_iter((0..5).filter(|node| !replicas.contains(node)));
        let [replacement, witness] = other_nodes.try_into().unwrap();
        // `survivor` is unassigned, but stays a voter while `replacement` is down.
        scenario.cluster.stop_node(replacement, Stop::Kill);
        update_map(&mut scenario, |map| {
            map.placement[0] = vec![leader, follower, replacement];
            map.nodes[survivor as usize].state = state;
        });
        scenario.advance(Duration::from_secs(1));
        let survivor_map = scenario.cluster.get_map().clone();
        scenario.cluster.stop_node(survivor, Stop::Kill);
        update_map(&mut scenario, |map| map.nodes[survivor as usize].state = NodeState::Removed);
        scenario.wait_until(|harness| list_maps(harness).iter().all(|it| !it.is_member(survivor)));
        scenario.advance(Duration::from_secs(1));

        // The command reads the map from `survivor`, the only running node.
        scenario.cluster.rewind_map(survivor_map);
        recover_map_shard_alone(&mut scenario, survivor, [leader, follower]);
        start_nodes(&mut scenario, [witness]);
        let is_member = scenario.cluster.get_node(survivor).unwrap().get_map().is_member(survivor);
        assert!(is_member, "the only replica's node was removed in state {state:?}");
        start_nodes(&mut scenario, [leader, follower, replacement]);
        wait_for_removal(&mut scenario, survivor);
        assert_recovery(&mut scenario);
    }
}

#[track_caller]
fn wait_for_removal(scenario: &mut Scenario, node: NodeId) {
    scenario
        .wait_until_resolved("liveness", 6 * TIMEOUT, |harness| {
            harness.cluster.get_map().is_member(node).then(|| format!("node {node} is a member"))
        })
        .unwrap();
    scenario.cluster.stop_node(node, Stop::Kill);
    wait_for_maps(scenario, |map| !map.is_member(node));
}

#[test]
fn a_recovery_keeps_the_removal_of_an_unassigned_node() {
    let mut scenario = Scenario::new(1, 5);
    let replicas @ [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let other_nodes = Vec::from_iter((0..5).filter(|node| !replicas.contains(node)));
    let [removed_node, witness] = other_nodes.try_into().unwrap();
    scenario.cluster.stop_node(removed_node, Stop::Kill);
    update_map_without_survivor(&mut scenario, |map| {
        map.nodes[removed_node as usize].state = NodeState::Removed
    });
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    assert!(list_maps(&scenario).iter().all(|map| map.is_member(removed_node)));
    start_nodes(&mut scenario, [witness]);
    assert_recovery(&mut scenario);
    let is_removed = list_maps(&scenario).iter().all(|map| !map.is_member(removed_node));
    assert!(is_removed, "the recovery reverted the removal of node {removed_node}");
}

#[test]
fn a_recovery_keeps_the_removal_of_a_node_that_it_assigns_a_shard() {
    let mut scenario = Scenario::new(2, 6);
    let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let [witness, other_witness, removed_node] = scenario.get_replica_nodes(1);
    scenario.cluster.stop_node(removed_node, Stop::Kill);
    update_map_without_survivor(&mut scenario, |map| {
        map.placement[1][2] = leader;
        map.nodes[removed_node as usize].state = NodeState::Removed;
    });
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    start_nodes(&mut scenario, [witness, other_witness]);
    let state = scenario.cluster.get_map().nodes[removed_node as usize].state;
    assert!(state.has_removal(), "the recovery reverted the removal of node {removed_node}");
    wait_for_removal(&mut scenario, removed_node);
    assert_recovery(&mut scenario);
}

/// No command lists the retained histories of a removed node.
#[test]
fn a_merged_removal_does_not_hide_a_retained_history() {
    [false, true].into_iter().for_each(assert_retaining_node_stays_member);
}

/// With `is_down`, the leader that completes removals has never had a report from the node.
fn assert_retaining_node_stays_member(is_down: bool) {
    let mut scenario = Scenario::new(1, 5);
    scenario.advance(Duration::from_secs(1));
    let replicas @ [leader, removed_node, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let other_nodes = Vec::from_iter((0..5).filter(|node| !replicas.contains(node)));
    let [replacement, witness] = other_nodes.try_into().unwrap();
    scenario.cluster.stop_node(survivor, Stop::Kill);
    scenario.settle_new_transfers(0, 1, 100);
    scenario.advance(Duration::from_secs(1));
    // `removed_node` commits its own removal, and is then stopped.
    scenario.cluster.stop_node(replacement, Stop::Kill);
    update_map(&mut scenario, |map| {
        map.placement[0] = vec![leader, replacement, survivor];
        map.nodes[removed_node as usize].state = NodeState::Removed;
    });
    scenario.advance(Duration::from_millis(300));
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    scenario.cluster.get_node_ids().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.get_disk(leader).wipe();
    start_nodes(&mut scenario, [survivor]);
    scenario.recover_shard_from(CLUSTER_MAP_SHARD, survivor).unwrap();
    start_nodes(&mut scenario, [leader, replacement, removed_node]);
    let status = scenario.cluster.get_node_status(removed_node).unwrap();
    assert_eq!(status.history.retained_histories.len(), 1);
    if is_down {
        scenario.cluster.get_node_ids().for_each(|it| scenario.cluster.stop_node(it, Stop::Kill));
        start_nodes(&mut scenario, [leader, replacement, survivor]);
    }
    start_nodes(&mut scenario, [witness]);
    scenario.advance(Duration::from_secs(60));
    let map = scenario.cluster.get_node(survivor).unwrap().get_map();
    assert_eq!(map.nodes[removed_node as usize].state, NodeState::Removing, "is_down is {is_down}");
}

/// Peers know a node by the id in its certificate, which the removed node still has.
#[test]
fn a_new_node_with_the_id_of_a_removed_one_drains_before_it_is_removed() {
    let mut scenario = Scenario::new(1, 5);
    let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let removed = NodeInfo { state: NodeState::Removed, ..create_node_info(5) };
    update_map_without_survivor(&mut scenario, |map| map.nodes.push(removed));
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    update_map(&mut scenario, |map| {
        map.nodes.push(create_node_info(5));
        map.placement[0] = vec![5, follower, survivor];
    });
    scenario.cluster.reinstall_node(5);
    start_nodes(&mut scenario, [5]);
    assert!(scenario.get_replicas(0).iter().any(|&(node, _)| node == 5));
    start_nodes(&mut scenario, 0..5);
    wait_for_removal(&mut scenario, 5);
    assert_recovery(&mut scenario);
}

#[test]
fn a_witness_restores_the_permanent_changes_that_a_recovery_lost_also_after_a_reboot() {
    for stop in [Stop::Kill, Stop::Reboot] {
        let mut scenario = Scenario::new(1, 4);
        update_map(&mut scenario, |map| map.tokens.push(create_admin_token(1)));
        let replicas @ [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
        let witness = (0..4).find(|node| !replicas.contains(node)).unwrap();
        update_map_without_survivor(&mut scenario, |map| {
            map.tokens[1].is_revoked = true;
            map.tokens.push(create_admin_token(2));
            map.nodes.push(NodeInfo { state: NodeState::Draining, ..create_node_info(4) });
            map.archive = Some(create_archive_config(0));
        });
        let lost_map = scenario.cluster.get_map().clone();
        scenario.cluster.stop_node(witness, stop);
        recover_map_shard(&mut scenario, survivor, [leader, follower]);
        assert!(list_maps(&scenario).iter().all(|map| map.find_token(&[1; 32]).is_some()));

        start_nodes(&mut scenario, [witness]);
        let is_restored = |map: &ClusterMap| {
            (&map.tokens[..], &map.nodes, &map.archive)
                == (&lost_map.tokens[..2], &lost_map.nodes, &lost_map.archive)
        };
        wait_for_maps(&mut scenario, is_restored);
        scenario.advance(Duration::from_secs(1));
        let response = scenario.execute(CLUSTER_MAP_SHARD, Operation::GetClusterMap);
        assert!(matches!(&response, Response::ClusterMap(map) if is_restored(map)), "{response:?}");
    }
}

#[test]
fn a_recovery_keeps_the_settings_that_its_survivor_has_missed() {
    let mut scenario = Scenario::new(2, 6);
    let replicas @ [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let settings = Settings { receipt_quota: 32, ..scenario.cluster.get_map().get_settings() };
    scenario.checker.model.settings.record_request(settings);
    update_map_without_survivor(&mut scenario, |map| {
        map.set_replica_count(ReplicaCount::Five).unwrap();
        map.set_settings(settings);
    });
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    assert_eq!(list_maps(&scenario)[0].get_replica_count(), ReplicaCount::Three);

    start_nodes(&mut scenario, (0..6).filter(|node| !replicas.contains(node)));
    wait_for_maps(&mut scenario, |map| {
        map.get_settings() == settings && map.placement.iter().all(|nodes| nodes.len() == 5)
    });
    assert_recovery(&mut scenario);
}

#[test]
fn the_log_of_another_shard_restores_a_revocation_that_every_map_file_has_lost() {
    let mut scenario = Scenario::new(2, 6);
    update_map(&mut scenario, |map| map.tokens.push(create_admin_token(1)));
    let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let other_nodes = scenario.get_replica_nodes(1);
    update_map_without_survivor(&mut scenario, |map| map.tokens[1].is_revoked = true);
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    for node in other_nodes {
        scenario.cluster.get_disk(node).remove_file("cluster-map").unwrap();
    }
    start_nodes(&mut scenario, other_nodes);
    wait_for_maps(&mut scenario, |map| map.is_revoked(&[1; 32]));
    assert_recovery(&mut scenario);
}

pub fn create_admin_token(byte: u8) -> TokenInfo {
    TokenInfo::new(format!("token-{byte}"), Scope::Admin, [byte; 32])
}

pub fn replace_after_drill(scenario: &mut Scenario, clone: RecoveredClone) {
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    scenario.replace_with_clone(clone);
}
