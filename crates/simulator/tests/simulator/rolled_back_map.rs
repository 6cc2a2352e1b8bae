//! All disks of the map's shard go back to before a revocation, which only shard 1's nodes know.

use std::time::Duration;

use bursa_protocol::{
    Asset, CLUSTER_MAP_SHARD, Caller, ClusterMap, Operation, Request, RequestError, Response,
};
use bursa_simulator::{Loss, Stop, create_archive_config, create_node_info};

use crate::membership::update_map;
use crate::recovered_map::{
    create_admin_token, recover_map_shard, start_nodes, update_map_without_survivor,
};
use crate::scenario::Scenario;
use crate::verification::stop_nodes;

const REVOKED_CALLER: Caller = Caller { token_digest: [1; 32], map_version: 1, connection_id: 0 };

/// Returns a scenario in which only the rolled-back nodes run.
fn roll_back_map_shard() -> Scenario {
    let mut scenario = Scenario::new(2, 6);
    let voters = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    update_map(&mut scenario, |map| map.tokens.extend([1, 2].map(create_admin_token)));
    scenario.advance(Duration::from_secs(2));
    let old_map = scenario.cluster.get_map().clone();
    let images = voters.map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(0, 2, 8);
    update_map(&mut scenario, |map| map.tokens[1].is_revoked = true);
    scenario.advance(Duration::from_secs(2));
    scenario.expect_loss([CLUSTER_MAP_SHARD], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2, 3, 4, 5], Stop::Reboot);
    for (node, image) in images {
        scenario.cluster.get_disk(node).restore_image(image);
    }
    scenario.cluster.rewind_map(old_map);
    start_nodes(&mut scenario, voters);
    scenario
}

/// A request without `caller` is one with the recovery key.
fn send_update(
    scenario: &mut Scenario,
    caller: Option<Caller>,
    change: fn(&mut ClusterMap),
) -> Result<(), RequestError> {
    let shard = CLUSTER_MAP_SHARD;
    let leader = scenario.cluster.find_leader(shard).unwrap();
    let request = Request::Shard { shard, operation: Operation::GetClusterMap };
    let response = scenario.request_node(leader, request).unwrap();
    let Response::ClusterMap(map) = response else { panic!("{response:?}") };
    let mut map = ClusterMap { version: map.version + 1, ..(*map).clone() };
    change(&mut map);
    let operation = Operation::UpdateClusterMap(map.into());
    let request = match caller {
        Some(caller) => Request::Forwarded { shard, caller, operation },
        None => Request::Shard { shard, operation },
    };
    match scenario.request_node(leader, request).unwrap() {
        Response::Failed(error) => Err(error),
        _ => Ok(()),
    }
}

fn add_successor(map: &mut ClusterMap) {
    map.tokens.push(create_admin_token(3));
}

fn set_archive(map: &mut ClusterMap) {
    map.archive = Some(create_archive_config(0));
}

#[track_caller]
fn assert_only_safe_updates(scenario: &mut Scenario, is_expected: fn(&RequestError) -> bool) {
    let result = send_update(scenario, Some(REVOKED_CALLER), set_archive);
    assert!(result.as_ref().is_err_and(is_expected), "the new archive: {result:?}");
    assert_only_safe_updates_except_archive(scenario, is_expected);
}

#[track_caller]
fn assert_only_safe_updates_except_archive(
    scenario: &mut Scenario,
    is_expected: fn(&RequestError) -> bool,
) {
    let add_asset = |map: &mut ClusterMap| {
        map.add_asset(&Asset { code: "USD".into(), decimals: 2, fee_ceiling: 1 }).unwrap();
    };
    let refused_updates: [(_, fn(&mut ClusterMap)); 4] = [
        (Some(REVOKED_CALLER), add_successor),
        (Some(REVOKED_CALLER), add_asset),
        (None, add_asset),
        (None, |map| map.nodes.push(create_node_info(6))),
    ];
    for (index, (caller, change)) in refused_updates.into_iter().enumerate() {
        let result = send_update(scenario, caller, change);
        assert!(result.as_ref().is_err_and(is_expected), "update {index}: {result:?}");
    }
    let caller = Caller { token_digest: [0; 32], ..REVOKED_CALLER };
    assert_eq!(send_update(scenario, Some(caller), |map| map.tokens[2].is_revoked = true), Ok(()));
    assert_eq!(send_update(scenario, Some(caller), |map| map.placement[1].reverse()), Ok(()));
    assert_eq!(send_update(scenario, None, add_successor), Ok(()));
}

#[test]
fn a_map_shard_that_awaits_its_witness_issues_no_id_and_accepts_no_new_token() {
    let mut scenario = roll_back_map_shard();
    assert_only_safe_updates(&mut scenario, |it| matches!(it, RequestError::NotLeader { .. }));
}

#[test]
fn a_rewound_map_shard_issues_no_id_and_accepts_no_new_token() {
    let mut scenario = roll_back_map_shard();
    let witness_nodes = scenario.cluster.get_map().get_replica_nodes(1).to_vec();
    start_nodes(&mut scenario, witness_nodes);
    assert!(scenario.needs_recovery(CLUSTER_MAP_SHARD));
    assert_only_safe_updates(&mut scenario, |it| matches!(it, RequestError::Unavailable(_)));
}

fn recover_map_shard_without_revocation() -> Scenario {
    let mut scenario = Scenario::new(2, 6);
    update_map(&mut scenario, |map| map.tokens.extend([1, 2].map(create_admin_token)));
    let [leader, follower, survivor] = scenario.get_replica_nodes(CLUSTER_MAP_SHARD);
    update_map_without_survivor(&mut scenario, |map| map.tokens[1].is_revoked = true);
    recover_map_shard(&mut scenario, survivor, [leader, follower]);
    scenario
}

#[test]
fn a_recovered_map_shard_accepts_no_new_token_before_it_has_heard_from_every_shard() {
    let is_unavailable = |error: &_| matches!(error, &RequestError::Unavailable(_));
    let mut scenario = recover_map_shard_without_revocation();
    assert_only_safe_updates_except_archive(&mut scenario, is_unavailable);
}

#[test]
#[should_panic(expected = "a revoked token has changed the archive")]
fn known_issue_a_recovered_map_shard_accepts_an_archive_from_a_revoked_token() {
    let mut scenario = recover_map_shard_without_revocation();
    let result = send_update(&mut scenario, Some(REVOKED_CALLER), set_archive);
    assert!(result.is_err(), "a revoked token has changed the archive");
}

#[test]
#[should_panic(expected = "a revoked token has revoked another")]
fn known_issue_a_rolled_back_map_shard_accepts_a_revocation_from_a_revoked_token() {
    let mut scenario = roll_back_map_shard();
    let result =
        send_update(&mut scenario, Some(REVOKED_CALLER), |map| map.tokens[2].is_revoked = true);
    assert!(result.is_err(), "a revoked token has revoked another");
}
