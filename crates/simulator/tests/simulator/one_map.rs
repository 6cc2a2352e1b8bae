//! Maps that the log of the map's shard lacks: those of drills, and of recoveries beside a majority.

use std::time::Duration;

use bursa_protocol::{
    CLUSTER_MAP_SHARD, ClusterMap, HealthVerdict, NodeId, NodeState, Operation, Request, Response,
    Scope, ShardCondition, ShardSurvey, TokenInfo,
};
use bursa_replica::Node;
use bursa_simulator::{Loss, RecoveredClone, Stop, create_archive_config, create_node_info};

use crate::membership::update_map;
use crate::recovered_map::{
    create_admin_token, list_maps, replace_after_drill, start_nodes, wait_for_maps,
};
use crate::rewinds::assert_recovery;
use crate::scenario::{Scenario, TIMEOUT};
use crate::verification::stop_nodes;

const LIVE_DIGEST: [u8; 32] = [1; 32];

/// Long enough for a replica to be replaced and deleted.
const REPLACEMENT_DURATION: Duration = Duration::from_secs(10);

fn create_scenario(shard_count: u32, node_count: u32) -> Scenario {
    let mut scenario = Scenario::new(shard_count, node_count);
    let token = TokenInfo::new("live".into(), Scope::Read, LIVE_DIGEST);
    update_map(&mut scenario, |map| map.tokens.push(token));
    scenario.advance(Duration::from_secs(2));
    scenario
}

fn find_spare_node(scenario: &Scenario) -> NodeId {
    let map = scenario.cluster.get_map();
    let mut nodes = scenario.cluster.get_node_ids();
    nodes.find(|&node| map.get_assigned_shards(node).next().is_none()).unwrap()
}

fn apply_drill_changes(map: &mut ClusterMap) {
    map.tokens[1].is_revoked = true;
    map.tokens.push(create_admin_token(9));
    map.archive = Some(create_archive_config(1));
}

fn recover_drill_clone(scenario: &mut Scenario, node: NodeId) -> RecoveredClone {
    let clone = scenario.cluster.recover_clone_with_map(node, apply_drill_changes);
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    clone
}

/// Requires that after `connect_clone` no live node ever has a change of the drill, that `clone_node`
/// loses them, and that the cluster ends with one map. The clone's recovered replicas stop their
/// shards, which the operator then recovers from a live node. A recovery of the map's shard must keep
/// the revocations of the history that it replaces, so only that one may pass on the drill's.
fn assert_drill_map_ignored(
    scenario: &mut Scenario,
    clone_node: NodeId,
    connect_clone: impl FnOnce(&mut Scenario),
) {
    let expected = scenario.cluster.get_map().clone();
    let shards = Vec::from_iter(expected.get_assigned_shards(clone_node));
    if !shards.is_empty() {
        scenario.expect_loss(shards.clone(), Loss::Overridden).unwrap();
    }
    let mut merged = ClusterMap::clone(&expected);
    merged.tokens[1].is_revoked = true;
    let observe_maps = |scenario: &mut Scenario, exempt_node| {
        for _ in 0..500 {
            scenario.advance(Duration::from_millis(10));
            for node in scenario.cluster.get_node_ids().filter(|&it| Some(it) != exempt_node) {
                let Some(map) = scenario.cluster.get_node(node).map(Node::get_map) else {
                    continue;
                };
                let is_merged = shards.contains(&CLUSTER_MAP_SHARD)
                    && map.recovered_version > 0
                    && map.tokens == merged.tokens;
                assert!(
                    (map.tokens == expected.tokens || is_merged) && map.archive == expected.archive,
                    "node {node} has a change of the drill, from node {clone_node}: {map:?}"
                );
            }
        }
    };
    connect_clone(scenario);
    (0..2).for_each(|_| observe_maps(scenario, Some(clone_node)));
    scenario.cluster.get_node_ids().for_each(|node| scenario.cluster.start_node(node));
    observe_maps(scenario, Some(clone_node));
    for &shard in &shards {
        if !scenario.needs_recovery(shard) {
            continue;
        }
        let live_node = scenario.find_best_log(shard, |epoch| epoch == 0).unwrap();
        if shard == CLUSTER_MAP_SHARD {
            scenario.checker.expect_foreign_map(&merged);
        }
        scenario.recover_shard_from(shard, live_node).unwrap();
    }
    observe_maps(scenario, Some(clone_node));
    observe_maps(scenario, None);
    match shards.is_empty() {
        true => scenario.assert_convergence(),
        false => assert_recovery(scenario),
    }
    assert_one_map(scenario);
}

/// Requires that a new token reaches every node, and that each then has the committed map.
#[track_caller]
fn assert_one_map(scenario: &mut Scenario) {
    update_map(scenario, |map| map.tokens.push(TokenInfo::new("new".into(), Scope::Read, [8; 32])));
    wait_for_maps(scenario, |map| map.find_token(&[8; 32]).is_some());
    let committed = fetch_committed_map(scenario);
    wait_for_maps(scenario, |map| *map == committed || map.version > committed.version);
    assert!(list_maps(scenario).iter().all(|map| map.tokens == committed.tokens));
}

fn fetch_committed_map(scenario: &mut Scenario) -> ClusterMap {
    match scenario.execute(CLUSTER_MAP_SHARD, Operation::GetClusterMap) {
        Response::ClusterMap(map) => ClusterMap::clone(&map),
        response => panic!("expected a map, but got {response:?}"),
    }
}

#[test]
fn the_map_of_a_drill_is_ignored_whichever_node_the_clone_replaces() {
    for (shard_count, node_count) in [(4, 5), (6, 9), (2, 7)] {
        for node in 0..node_count {
            let mut scenario = create_scenario(shard_count, node_count);
            let clone = recover_drill_clone(&mut scenario, node);
            assert_drill_map_ignored(&mut scenario, node, |it| it.replace_with_clone(clone));
            assert_eq!(scenario.get_health().verdict, HealthVerdict::Healthy);
        }
    }
}

#[test]
fn the_map_of_a_drill_is_ignored_although_a_voter_of_its_shard_is_down() {
    for (shard_count, node_count) in [(1, 4), (4, 5), (6, 9)] {
        for node in 0..node_count {
            let mut scenario = create_scenario(shard_count, node_count);
            let voters @ [.., follower] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
            if !voters.contains(&node) {
                let clone = recover_drill_clone(&mut scenario, node);
                scenario.cluster.stop_node(follower, Stop::Kill);
                assert_drill_map_ignored(&mut scenario, node, |it| it.replace_with_clone(clone));
            }
        }
    }
}

#[test]
fn the_map_of_a_drill_is_ignored_after_every_replica_of_its_shard_was_rebuilt() {
    let mut scenario = create_scenario(2, 7);
    let node = find_spare_node(&scenario);
    let clone = recover_drill_clone(&mut scenario, node);
    for voter in scenario.get_replica_nodes(CLUSTER_MAP_SHARD) {
        scenario.cluster.stop_node(voter, Stop::Kill);
        scenario.cluster.recover_node(voter);
        scenario.assert_convergence();
    }
    assert_drill_map_ignored(&mut scenario, node, |it| it.replace_with_clone(clone));
}

/// The clone's second start continues its first, which was unverified.
#[test]
fn the_map_of_a_drill_is_ignored_if_the_clone_and_all_other_nodes_restart_at_once() {
    for stop in [Stop::Kill, Stop::Reboot, Stop::PowerLoss] {
        let mut scenario = create_scenario(2, 7);
        let node = find_spare_node(&scenario);
        let clone = recover_drill_clone(&mut scenario, node);
        assert_drill_map_ignored(&mut scenario, node, |scenario| {
            scenario.cluster.set_isolated(node, true);
            scenario.replace_with_clone(clone);
            scenario.advance(Duration::from_secs(2));
            (0..7).for_each(|node| scenario.cluster.stop_node(node, stop));
            scenario.cluster.set_isolated(node, false);
            (0..7).for_each(|node| scenario.cluster.start_node(node));
        });
    }
}

/// The clone's map lists none of the nodes that the shards have moved to.
#[test]
fn the_map_of_a_drill_hides_no_shard_that_has_moved_to_added_nodes() {
    let mut scenario = create_scenario(2, 7);
    let node = find_spare_node(&scenario);
    let clone = recover_drill_clone(&mut scenario, node);
    update_map(&mut scenario, |map| {
        map.nodes.extend((7..10).map(create_node_info));
        map.placement = vec![vec![7, 8, 9], vec![8, 9, 7]];
    });
    scenario.advance(3 * TIMEOUT);
    assert_drill_map_ignored(&mut scenario, node, |it| it.replace_with_clone(clone));

    let map = list_maps(&scenario).into_iter().max_by_key(|map| map.version).unwrap();
    assert_eq!(map.get_members().count(), 10);
    let statuses = Vec::from_iter(scenario.get_node_statuses().into_iter().flatten());
    assert_ne!(ShardSurvey::new(map, 1, &statuses).get_condition(), ShardCondition::Stateless);
}

/// Runs a second cluster from the same seed, which stands for a drill on images of all disks. Its map
/// has the same recovery epoch, and `version_count` more versions. Returns it with its spare node.
fn run_image_drill(
    scenario: &mut Scenario,
    version_count: u64,
    change: fn(&mut ClusterMap),
) -> (Scenario, NodeId) {
    let mut drill = create_scenario(2, 7);
    update_map(&mut drill, change);
    (1..version_count).for_each(|_| update_map(&mut drill, |_| {}));
    let version = drill.cluster.get_map().version;
    wait_for_maps(&mut drill, |map| map.version == version);
    let end_time = drill.get_time().max(scenario.get_time()) + Duration::from_secs(1);
    for scenario in [&mut drill, &mut *scenario] {
        let duration = end_time - scenario.get_time();
        scenario.advance(duration);
    }
    let node = find_spare_node(scenario);
    (drill, node)
}

/// After `Stop::Kill` the drill's machine keeps its runtime record, so its map stays verified.
fn connect_drill_machine(scenario: &mut Scenario, drill: &mut Scenario, node: NodeId, stop: Stop) {
    scenario.cluster.stop_node(node, Stop::Kill);
    drill.cluster.stop_node(node, stop);
    if stop == Stop::Kill {
        let live_map = scenario.cluster.get_map().clone();
        for map in [&live_map, drill.cluster.get_map()] {
            scenario.checker.expect_foreign_map(map);
        }
    }
    scenario.cluster.swap_machine(&mut drill.cluster, node);
    scenario.cluster.start_node(node);
}

#[test]
fn the_map_of_a_drill_on_disk_images_is_ignored_whatever_its_version() {
    for version_count in 1..=3 {
        let mut scenario = create_scenario(2, 7);
        (0..2).for_each(|_| update_map(&mut scenario, |_| {}));
        let (mut drill, node) = run_image_drill(&mut scenario, version_count, apply_drill_changes);
        assert_drill_map_ignored(&mut scenario, node, |scenario| {
            connect_drill_machine(scenario, &mut drill, node, Stop::Reboot)
        });
    }
}

#[test]
fn the_leader_supersedes_a_verified_map_of_its_epoch_and_keeps_only_its_permanent_changes() {
    let mut scenario = create_scenario(2, 7);
    update_map(&mut scenario, |map| map.tokens.push(create_admin_token(2)));
    let (mut drill, node) = run_image_drill(&mut scenario, 5, apply_drill_changes);
    connect_drill_machine(&mut scenario, &mut drill, node, Stop::Kill);
    let drill_version = drill.cluster.get_map().version;
    wait_for_maps(&mut scenario, |map| map.version > drill_version && map.is_revoked(&LIVE_DIGEST));
    assert_one_map(&mut scenario);
    let map = fetch_committed_map(&mut scenario);
    assert!(map.find_token(&[2; 32]).is_some() && map.find_token(&[9; 32]).is_none(), "{map:?}");
}

#[test]
fn a_drill_that_replaced_the_last_admin_token_does_not_pass_on_its_own() {
    let mut scenario = create_scenario(2, 7);
    let (mut drill, node) = run_image_drill(&mut scenario, 5, |map| {
        map.tokens[0].is_revoked = true;
        map.tokens.push(create_admin_token(9));
    });
    connect_drill_machine(&mut scenario, &mut drill, node, Stop::Kill);
    let drill_version = drill.cluster.get_map().version;
    wait_for_maps(&mut scenario, |map| map.version > drill_version);
    assert_eq!(fetch_committed_map(&mut scenario).find_token(&[9; 32]), None);
    update_map(&mut scenario, |map| map.tokens.push(create_admin_token(3)));
    assert_one_map(&mut scenario);
}

#[test]
fn the_map_can_gain_an_admin_token_after_two_histories_have_revoked_each_others() {
    let mut scenario = create_scenario(2, 7);
    update_map(&mut scenario, |map| {
        map.tokens[0].is_revoked = true;
        map.tokens.push(create_admin_token(2));
    });
    let (mut drill, node) = run_image_drill(&mut scenario, 5, |map| {
        map.tokens.push(TokenInfo { is_revoked: true, ..create_admin_token(2) })
    });
    connect_drill_machine(&mut scenario, &mut drill, node, Stop::Kill);
    wait_for_maps(&mut scenario, |map| !map.has_admin_token());
    scenario.advance(Duration::from_secs(2));
    // These requests have no caller, like those with the recovery key.
    update_map(&mut scenario, |map| map.nodes[node as usize].state = NodeState::Draining);
    update_map(&mut scenario, |map| map.tokens.push(create_admin_token(3)));
    wait_for_maps(&mut scenario, |map| map.find_token(&[3; 32]).is_some());
}

#[test]
fn a_node_with_the_map_of_a_drill_receives_a_live_revocation_that_it_has_missed() {
    let mut scenario = create_scenario(2, 7);
    let node = find_spare_node(&scenario);
    let clone = scenario.cluster.recover_clone_with_map(node, |_| {});
    scenario.cluster.stop_node(node, Stop::Kill);
    update_map(&mut scenario, |map| map.tokens[1].is_revoked = true);
    replace_after_drill(&mut scenario, clone);
    let request = Request::ConfirmRevocation { digest: LIVE_DIGEST };
    assert!(matches!(scenario.request_node(node, request.clone()).unwrap(), Response::Failed(_)));
    scenario.advance(TIMEOUT);
    assert_eq!(scenario.request_node(node, request).unwrap(), Response::RevocationConfirmed);
}

#[test]
fn a_majority_merges_the_revocation_of_a_recovery_whose_node_is_lost() {
    let mut scenario = create_scenario(1, 5);
    let nodes @ [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    let other_nodes = Vec::from_iter((0..5).filter(|node| !nodes.contains(node)));
    let [replacement, carrier] = other_nodes.try_into().unwrap();
    wait_for_maps(&mut scenario, |map| map.find_token(&LIVE_DIGEST).is_some());
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.stop_node(carrier, Stop::Kill);
    scenario.cluster.set_isolated(survivor, true);
    update_map(&mut scenario, |map| {
        map.placement[0] = vec![leader, follower, replacement];
        map.tokens.push(create_admin_token(2));
    });
    scenario.advance(REPLACEMENT_DURATION);
    scenario.expect_loss([CLUSTER_MAP_SHARD], Loss::Overridden).unwrap();
    let command = scenario.plan_recovery(CLUSTER_MAP_SHARD, &[survivor]).unwrap();
    let response = scenario.run_recovery_command(&command).unwrap();
    assert!(matches!(response, Response::ShardRecovered(_)), "{response:?}");
    scenario.advance(Duration::from_secs(1));
    let mut map = ClusterMap::clone(scenario.cluster.get_node(survivor).unwrap().get_map());
    map.version += 1;
    map.tokens[1].is_revoked = true;
    let call = scenario.send_to_node(survivor, 0, Operation::UpdateClusterMap(map.into()));
    scenario.wait_for_call(call).unwrap();

    // Only `carrier` receives that map, and then rejoins the majority.
    scenario.cluster.set_isolated(carrier, true);
    scenario.cluster.network.set_blocked(survivor, carrier, false);
    scenario.cluster.network.set_blocked(carrier, survivor, false);
    start_nodes(&mut scenario, [carrier]);
    assert!(scenario.cluster.get_node(carrier).unwrap().get_map().is_revoked(&LIVE_DIGEST));
    [survivor, carrier].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.set_isolated(carrier, false);
    scenario.cluster.start_node(carrier);
    wait_for_maps(&mut scenario, |map| {
        map.is_revoked(&LIVE_DIGEST) && map.find_token(&[2; 32]).is_some()
    });
    scenario.advance(Duration::from_secs(2));
    assert_one_map(&mut scenario);
}

#[test]
fn a_second_recovery_keeps_a_revocation_that_only_rebooted_nodes_have_from_the_first() {
    let mut scenario = create_scenario(1, 5);
    let nodes @ [first_survivor, erased, second_survivor] =
        scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    scenario.expect_loss([CLUSTER_MAP_SHARD], Loss::Overridden).unwrap();
    stop_nodes(&mut scenario, &[erased, second_survivor], Stop::Kill);
    scenario.cluster.get_disk(erased).wipe();
    scenario.advance(Duration::from_secs(2));
    scenario.recover_shard_from(CLUSTER_MAP_SHARD, first_survivor).unwrap();
    start_nodes(&mut scenario, [erased]);
    update_map(&mut scenario, |map| map.tokens[1].is_revoked = true);
    wait_for_maps(&mut scenario, |map| map.is_revoked(&LIVE_DIGEST));
    scenario.advance(Duration::from_secs(1));

    scenario.expect_loss([CLUSTER_MAP_SHARD], Loss::Overridden).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2, 3, 4], Stop::PowerLoss);
    [first_survivor, erased].into_iter().for_each(|node| scenario.cluster.get_disk(node).wipe());
    start_nodes(&mut scenario, (0..5).filter(|it| !nodes.contains(it)).chain([second_survivor]));
    scenario.recover_shard_from(CLUSTER_MAP_SHARD, second_survivor).unwrap();
    start_nodes(&mut scenario, [first_survivor, erased]);
    wait_for_maps(&mut scenario, |map| map.is_revoked(&LIVE_DIGEST));
    assert!(fetch_committed_map(&mut scenario).is_revoked(&LIVE_DIGEST));
}
