//! Consequences of the known issues in `forks.rs` and `recovered_map.rs`.

use std::time::Duration;

use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, HealthVerdict, NodeId, Operation, Response, Role, Scope,
    ShardCondition, ShardSurvey, TokenInfo,
};
use bursa_simulator::{Stop, create_archive_config, create_node_info};

use crate::forks::{
    recover_again, recover_beside_majority, recover_beside_unequal_replicas, settle_through,
    wait_for_divergence,
};
use crate::membership::update_map;
use crate::recovered_map::{list_maps, replace_after_drill, start_nodes, wait_for_maps};
use crate::scenario::{INITIAL_BALANCE, Scenario, TIMEOUT};

#[test]
#[should_panic(expected = "the recovery replaced a later transfer of the majority")]
fn known_issue_a_majority_loses_to_a_recovery_whose_clock_is_ahead_without_stopping_the_shard() {
    let mut scenario = Scenario::new(1, 3);
    let [.., survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.jump_clocks(survivor, 60_000, Duration::ZERO);
    let [leader, _] = recover_beside_majority(&mut scenario);
    settle_through(&mut scenario, leader);
    scenario.cluster.set_isolated(survivor, false);
    scenario.advance(Duration::from_secs(10));
    let is_safe =
        scenario.cluster.find_leader(0).is_none() || scenario.get_balance(2) == INITIAL_BALANCE + 1;
    assert!(is_safe, "the recovery replaced a later transfer of the majority");
}

#[test]
#[should_panic(expected = "a second returning replica stopped the shard again")]
fn known_issue_a_replica_that_missed_a_stop_repeats_it_after_the_leader_has_restarted() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, follower, survivor] = recover_beside_unequal_replicas(&mut scenario);
    scenario.cluster.start_node(leader);
    wait_for_divergence(&mut scenario);
    recover_again(&mut scenario, survivor);
    scenario.advance(Duration::from_secs(10));
    for node in [leader, survivor] {
        scenario.cluster.stop_node(node, Stop::Kill);
    }
    start_nodes(&mut scenario, [leader, survivor]);
    assert!(scenario.cluster.find_leader(0).is_some(), "the restart alone stopped the shard");

    start_nodes(&mut scenario, [follower]);
    let is_stopped = scenario.get_replicas(0).iter().any(|(_, it)| it.role == Role::Diverged);
    assert!(!is_stopped, "a second returning replica stopped the shard again");
}

/// Stops a follower of the map's shard, and replaces a node without replicas with its clone from a
/// drill that has applied `change`. Returns the follower too.
fn connect_drill_map(change: impl FnOnce(&mut ClusterMap)) -> (Scenario, NodeId) {
    connect_drill_map_to(Scenario::new(2, 7), change)
}

fn find_spare_node(scenario: &Scenario) -> NodeId {
    let map = scenario.cluster.get_map();
    (0..7).find(|&node| map.get_assigned_shards(node).next().is_none()).unwrap()
}

fn connect_drill_map_to(
    mut scenario: Scenario,
    change: impl FnOnce(&mut ClusterMap),
) -> (Scenario, NodeId) {
    scenario.advance(Duration::from_secs(2));
    let spare = find_spare_node(&scenario);
    let [.., follower] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    scenario.cluster.stop_node(follower, Stop::Kill);
    let clone = scenario.cluster.recover_clone_with_map(spare, change);
    replace_after_drill(&mut scenario, clone);
    (scenario, follower)
}

#[test]
#[should_panic(expected = "the live token has not reached every node")]
fn known_issue_only_the_nodes_outside_the_map_shard_adopt_a_drills_map_if_its_voters_all_run() {
    let (mut scenario, follower) = connect_drill_map(|_| {});
    start_nodes(&mut scenario, [follower]);
    scenario.advance(3 * TIMEOUT);
    let [leader, ..] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let mut map = ClusterMap::clone(scenario.cluster.get_node(leader).unwrap().get_map());
    let token = TokenInfo::new("live".into(), Scope::Read, [1; 32]);
    map.version += 1;
    map.tokens.push(token.clone());
    let response = scenario.execute(CLUSTER_MAP_SHARD, Operation::UpdateClusterMap(map.into()));
    assert!(matches!(response, Response::ClusterMap(_)), "{response:?}");
    scenario.advance(3 * TIMEOUT);
    for node in scenario.cluster.get_node_ids() {
        let tokens = &scenario.cluster.get_node(node).unwrap().get_map().tokens;
        assert!(tokens.contains(&token), "the live token has not reached every node");
    }
}

/// `token list` and `token revoke` read the map of shard 0's leader.
#[test]
#[should_panic(expected = "accepts a token that the map's shard does not list")]
fn known_issue_a_drills_token_is_valid_outside_the_map_shard_which_cannot_revoke_it() {
    let token = TokenInfo::new("drill".into(), Scope::Admin, [2; 32]);
    let (mut scenario, follower) = connect_drill_map(|map| map.tokens.push(token.clone()));
    start_nodes(&mut scenario, [follower]);
    scenario.advance(3 * TIMEOUT);
    let has_token =
        |node| scenario.cluster.get_node(node).unwrap().get_map().tokens.contains(&token);
    let [leader, ..] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    for node in scenario.get_replica_nodes(1) {
        assert!(
            !has_token(node) || has_token(leader),
            "node {node} accepts a token that the map's shard does not list"
        );
    }
}

#[test]
#[should_panic(expected = "a cluster with two maps is healthy")]
fn known_issue_a_cluster_that_is_split_between_two_maps_is_healthy() {
    let (mut scenario, follower) = connect_drill_map(|_| {});
    start_nodes(&mut scenario, [follower]);
    scenario.advance(3 * TIMEOUT);
    let has_one_map = list_maps(&scenario).windows(2).all(|maps| maps[0] == maps[1]);
    let is_healthy = scenario.get_health().verdict == HealthVerdict::Healthy;
    assert!(has_one_map || !is_healthy, "a cluster with two maps is healthy");
}

/// `bursa status` surveys the members of the map with the highest version, and advises a restore for
/// `ShardCondition::Stateless`.
#[test]
#[should_panic(expected = "the survey finds no state of a shard that has a leader")]
fn known_issue_a_drills_map_hides_a_shard_that_has_moved_to_added_nodes() {
    let mut scenario = Scenario::new(2, 7);
    scenario.advance(Duration::from_secs(2));
    let clone = scenario.cluster.recover_clone_with_map(find_spare_node(&scenario), |_| {});
    let added_nodes = 7..10;
    update_map(&mut scenario, |map| {
        map.nodes.extend(added_nodes.clone().map(create_node_info));
        map.placement[1] = added_nodes.clone().collect();
    });
    scenario.advance(3 * TIMEOUT);
    assert!(scenario.get_replicas(1).iter().all(|(node, _)| added_nodes.contains(node)));
    scenario.replace_with_clone(clone);
    scenario.advance(3 * TIMEOUT);

    assert!(scenario.cluster.find_leader(1).is_some(), "shard 1 has stopped");
    let map = list_maps(&scenario).into_iter().max_by_key(|map| map.version).unwrap();
    let statuses = scenario.get_node_statuses().into_iter().flatten();
    let statuses = Vec::from_iter(statuses.filter(|status| map.is_member(status.node)));
    assert_ne!(
        ShardSurvey::new(map, 1, &statuses).get_condition(),
        ShardCondition::Stateless,
        "the survey finds no state of a shard that has a leader"
    );
}

#[test]
#[should_panic(expected = "no node has a valid admin token")]
fn known_issue_a_restart_of_all_nodes_merges_the_revocations_of_both_admin_tokens() {
    let mut scenario = Scenario::new(2, 7);
    let token = TokenInfo::new("second".into(), Scope::Admin, [1; 32]);
    update_map(&mut scenario, |map| map.tokens.push(token));
    let (mut scenario, follower) =
        connect_drill_map_to(scenario, |map| map.tokens[1].is_revoked = true);
    start_nodes(&mut scenario, [follower]);
    scenario.advance(3 * TIMEOUT);
    let [leader, ..] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let mut map = ClusterMap::clone(scenario.cluster.get_node(leader).unwrap().get_map());
    map.version += 1;
    map.tokens[0].is_revoked = true;
    let response = scenario.execute(CLUSTER_MAP_SHARD, Operation::UpdateClusterMap(map.into()));
    assert!(matches!(response, Response::ClusterMap(_)), "{response:?}");
    scenario.advance(TIMEOUT);
    let has_admin_token = |scenario: &Scenario| {
        let mut tokens = list_maps(scenario).into_iter().flat_map(|map| map.get_valid_tokens());
        tokens.any(|token| token.scope == Scope::Admin)
    };
    assert!(has_admin_token(&scenario), "both tokens were revoked before the restart");

    (0..7).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    start_nodes(&mut scenario, 0..7);
    scenario.advance(3 * TIMEOUT);
    assert!(has_admin_token(&scenario), "no node has a valid admin token");
}

#[test]
#[should_panic(expected = "the late refusal dropped an archive that holds live segments")]
fn known_issue_a_late_refusal_drops_the_archive_that_a_drill_had_set() {
    let archive = Some(create_archive_config(0));
    let (mut scenario, follower) = connect_drill_map(|map| map.archive = archive.clone());
    wait_for_maps(&mut scenario, |map| map.archive == archive);
    start_nodes(&mut scenario, [follower]);
    scenario.settle_new_transfers(1, 3, 330);
    let nodes = scenario.get_replica_nodes(1);
    scenario.wait_until(|harness| {
        let get_history = |node| harness.cluster.get_node_status(node).unwrap().history;
        nodes.map(get_history).iter().all(|it| it.archived_segment_count > 0 && it.local_bytes == 0)
    });

    let clone = scenario.cluster.recover_clone(nodes[0]);
    replace_after_drill(&mut scenario, clone);
    scenario.advance(Duration::from_secs(10));
    assert_eq!(
        scenario.cluster.get_map().archive,
        archive,
        "the late refusal dropped an archive that holds live segments"
    );
}
