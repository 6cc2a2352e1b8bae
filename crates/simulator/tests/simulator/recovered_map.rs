//! Changes to the cluster map that the survivor of the map's shard has missed.

use std::time::Duration;

use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, NodeId, NodeInfo, NodeState, Scope, TokenInfo,
};
use bursa_simulator::{Harness, Loss, RecoveredClone, Stop, create_archive_config};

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
fn a_removed_node_stays_a_member_if_the_map_shard_is_recovered_from_it() {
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
        assert_recovery(&mut scenario);
    }
}

#[test]
#[should_panic(expected = "the recovery reverted the removal")]
fn known_issue_a_recovery_reverts_the_removal_of_an_unassigned_node() {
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
#[should_panic(expected = "the recovery reverted the removal")]
fn known_issue_a_recovery_reverts_the_removal_of_a_node_that_it_assigns_a_shard() {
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
    let is_member = scenario.cluster.get_map().is_member(removed_node);
    assert!(!is_member, "the recovery reverted the removal of node {removed_node}");
}

/// No command lists the retained histories of a removed node.
#[test]
fn a_reverted_removal_does_not_hide_a_retained_history() {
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
    start_nodes(&mut scenario, [witness]);
    scenario.advance(Duration::from_secs(60));
    let is_member = scenario.cluster.get_node(survivor).unwrap().get_map().is_member(removed_node);
    assert!(is_member, "node {removed_node} was removed with a retained history");
}

#[test]
fn a_reverted_removal_does_not_apply_to_a_new_node_with_the_same_id() {
    let mut scenario = Scenario::new(1, 5);
    let replicas @ [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let witness = (0..5).find(|node| !replicas.contains(node)).unwrap();
    let info = NodeInfo { host: "new".into(), ..scenario.cluster.get_map().nodes[0].clone() };
    let removed = NodeInfo { state: NodeState::Removed, ..info.clone() };
    update_map_without_survivor(&mut scenario, |map| map.nodes.push(removed));
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    update_map(&mut scenario, |map| map.nodes.push(info));
    start_nodes(&mut scenario, [witness]);
    scenario.advance(Duration::from_secs(60));
    assert!(
        scenario.cluster.get_map().is_member(5),
        "a node that was added after the recovery was removed"
    );
}

#[test]
fn a_merged_change_survives_the_late_refusal_of_a_drills_map() {
    for is_merged_before_drill in [true, false] {
        let mut scenario = Scenario::new(2, 8);
        let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
        let other_nodes = scenario.get_replica_nodes(1);
        let map = scenario.cluster.get_map();
        let spare_nodes = (0..8).filter(|&node| map.get_assigned_shards(node).next().is_none());
        let [witness, spare] = Vec::from_iter(spare_nodes).try_into().unwrap();
        scenario.advance(Duration::from_secs(1));

        // Only `witness` keeps the archive.
        let uninformed_nodes = [&other_nodes[..], &[spare]].concat();
        uninformed_nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
        let archive = Some(create_archive_config(1));
        update_map_without_survivor(&mut scenario, |map| map.archive = archive.clone());
        let expected_tokens = scenario.cluster.get_map().tokens.clone();
        recover_map_shard(&mut scenario, survivor, [leader, follower]);
        start_nodes(&mut scenario, uninformed_nodes);
        assert!(list_maps(&scenario).iter().all(|map| map.archive.is_none()));
        start_nodes(&mut scenario, is_merged_before_drill.then_some(witness));
        wait_for_maps(&mut scenario, |map| (map.archive == archive) == is_merged_before_drill);
        // The leader commits the merged map meanwhile.
        scenario.advance(Duration::from_secs(2));

        // A clone without replicas is not recognized, so its map is adopted while `follower` is down.
        scenario.cluster.stop_node(follower, Stop::Kill);
        let clone = scenario.cluster.recover_clone_with_map(spare, |map| {
            map.tokens.push(TokenInfo::new("drill".into(), Scope::Admin, [2; 32]))
        });
        replace_after_drill(&mut scenario, clone);
        scenario.advance(Duration::from_secs(25));
        start_nodes(&mut scenario, [witness, follower]);
        for map in list_maps(&scenario) {
            assert!(map.archive == archive && map.tokens.len() > expected_tokens.len(), "{map:?}");
        }

        // The refusal of another clone ends the drill's map.
        let clone = scenario.cluster.recover_clone(other_nodes[0]);
        replace_after_drill(&mut scenario, clone);
        scenario.advance(Duration::from_secs(10));
        for map in list_maps(&scenario) {
            assert_eq!((&map.archive, &map.tokens), (&archive, &expected_tokens));
        }
    }
}

/// A node keeps the revocations from before its map's epoch only in memory.
#[test]
#[should_panic(expected = "the revoked token is valid; has_restarts is true")]
fn known_issue_a_late_refusal_drops_a_merged_revocation_after_every_node_has_restarted() {
    for has_restarts in [false, true] {
        let mut scenario = Scenario::new(2, 8);
        update_map(&mut scenario, |map| map.tokens.push(create_admin_token(1)));
        let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
        let other_nodes = scenario.get_replica_nodes(1);
        let map = scenario.cluster.get_map();
        let spare_nodes = (0..8).filter(|&node| map.get_assigned_shards(node).next().is_none());
        let [witness, spare] = Vec::from_iter(spare_nodes).try_into().unwrap();
        let is_valid = |map: &ClusterMap, byte| map.find_token(&[byte; 32]).is_some();
        wait_for_maps(&mut scenario, |map| is_valid(map, 1));

        // Only `witness` keeps the revocation.
        let uninformed_nodes = [&other_nodes[..], &[spare]].concat();
        uninformed_nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
        update_map_without_survivor(&mut scenario, |map| map.tokens[1].is_revoked = true);
        wait_for_maps(&mut scenario, |map| !is_valid(map, 1));
        recover_map_shard(&mut scenario, survivor, [leader, follower]);
        start_nodes(&mut scenario, uninformed_nodes);

        scenario.cluster.stop_node(follower, Stop::Kill);
        let add_token = |map: &mut ClusterMap| map.tokens.push(create_admin_token(9));
        let clone = scenario.cluster.recover_clone_with_map(spare, add_token);
        replace_after_drill(&mut scenario, clone);
        scenario.advance(Duration::from_secs(25));
        start_nodes(&mut scenario, [witness, follower]);
        wait_for_maps(&mut scenario, |map| is_valid(map, 9) && !is_valid(map, 1));
        for node in scenario.cluster.get_node_ids().filter(|_| has_restarts) {
            scenario.cluster.stop_node(node, Stop::Kill);
            start_nodes(&mut scenario, [node]);
        }

        let clone = scenario.cluster.recover_clone(other_nodes[0]);
        replace_after_drill(&mut scenario, clone);
        wait_for_maps(&mut scenario, |map| !is_valid(map, 9));
        scenario.advance(TIMEOUT);
        let is_revoked = list_maps(&scenario).iter().all(|map| !is_valid(map, 1));
        assert!(is_revoked, "the revoked token is valid; has_restarts is {has_restarts}");
    }
}

/// Has the cluster adopt the map of a drill, which adds admin token 9 and revokes the tokens `revoked_names`.
fn adopt_drill_map(scenario: &mut Scenario, revoked_names: &[&str]) {
    scenario.advance(Duration::from_secs(2));
    let map = scenario.cluster.get_map();
    let spare = (0..7).find(|&node| map.get_assigned_shards(node).next().is_none()).unwrap();
    let [.., follower] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    scenario.cluster.stop_node(follower, Stop::Kill);
    let clone = scenario.cluster.recover_clone_with_map(spare, |map| {
        map.tokens.iter_mut().for_each(|it| it.is_revoked |= revoked_names.contains(&&*it.name));
        map.tokens.push(create_admin_token(9));
    });
    replace_after_drill(scenario, clone);
    scenario.advance(Duration::from_secs(25));
    start_nodes(scenario, [follower]);
    assert!(list_maps(scenario).iter().all(|map| map.find_token(&[9; 32]).is_some()));
}

fn create_admin_token(byte: u8) -> TokenInfo {
    TokenInfo::new(format!("token-{byte}"), Scope::Admin, [byte; 32])
}

/// Has another clone refused, and requires the valid tokens whose digests repeat `expected_bytes`.
#[track_caller]
fn assert_tokens_after_refusal(scenario: &mut Scenario, expected_bytes: &[u8]) {
    let [node, ..] = scenario.get_replica_nodes(1);
    let clone = scenario.cluster.recover_clone(node);
    replace_after_drill(scenario, clone);
    scenario.advance(Duration::from_secs(10));
    for map in list_maps(scenario) {
        let bytes = Vec::from_iter((0..10).filter(|&byte| map.find_token(&[byte; 32]).is_some()));
        assert_eq!(bytes, expected_bytes, "the valid tokens differ after the refusal");
    }
}

#[test]
fn a_late_refusal_drops_the_drills_token_from_a_map_that_had_never_changed() {
    for is_changed_later in [false, true] {
        let mut scenario = Scenario::new(2, 7);
        adopt_drill_map(&mut scenario, &[]);
        if is_changed_later {
            update_map(&mut scenario, |_| {});
        }
        assert_tokens_after_refusal(&mut scenario, &[0]);
    }
}

#[test]
fn a_late_refusal_reverts_the_drills_token_changes_and_keeps_later_ones() {
    let mut scenario = Scenario::new(2, 7);
    update_map(&mut scenario, |map| map.tokens.extend([1, 2].map(create_admin_token)));
    adopt_drill_map(&mut scenario, &["token-1"]);
    update_map(&mut scenario, |map| map.tokens[2].is_revoked = true);
    update_map(&mut scenario, |map| map.tokens.push(create_admin_token(3)));
    assert_tokens_after_refusal(&mut scenario, &[0, 1, 3]);
}

/// A snapshot does not hold the map from before the adoption.
#[test]
#[should_panic(expected = "the valid tokens differ after the refusal")]
fn known_issue_a_late_refusal_keeps_the_drills_token_after_a_map_change_and_a_rebuild() {
    let mut scenario = Scenario::new(2, 7);
    adopt_drill_map(&mut scenario, &[]);
    update_map(&mut scenario, |_| {});
    for node in scenario.get_replica_nodes(CLUSTER_MAP_SHARD) {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.recover_node(node);
        scenario.assert_convergence();
    }
    assert_tokens_after_refusal(&mut scenario, &[0]);
}

pub fn replace_after_drill(scenario: &mut Scenario, clone: RecoveredClone) {
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    scenario.replace_with_clone(clone);
}
