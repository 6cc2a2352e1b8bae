//! A shard refuses a revoked token by itself, whatever its nodes have cached.

use std::time::Duration;

use bursa_protocol::{
    CLUSTER_MAP_SHARD, Caller, ClusterVersion, LedgerOperation, NodeId, Operation, Request,
    RequestError, Response, Scope, TokenInfo, Wait,
};
use bursa_simulator::{ClusterOptions, Stop, create_transfer_operation};
use bursa_storage::Disk;

use crate::membership::update_map;
use crate::scenario::{Scenario, create_options, is_committed};

/// The token of the first map, which every node falls back to.
const CALLER: Caller = Caller { token_digest: [0; 32], map_version: 1, connection_id: 0 };

fn revoke_first_token(scenario: &mut Scenario) {
    update_map(scenario, |map| {
        map.tokens[0].is_revoked = true;
        map.tokens.push(TokenInfo::new("successor".into(), Scope::Admin, [1; 32]));
    });
}

fn send_as_caller(scenario: &mut Scenario, node: NodeId, operation: Operation) -> Response {
    scenario.request_node(node, Request::Forwarded { shard: 1, caller: CALLER, operation }).unwrap()
}

#[test]
fn a_shard_that_was_down_commits_a_revocation_and_keeps_it_without_any_cache() {
    let mut scenario = Scenario::new(2, 6);
    let read = || Operation::Ledger(LedgerOperation::GetAccounts { accounts: vec![1] });
    let nodes = scenario.get_replica_nodes(1);
    assert!(matches!(send_as_caller(&mut scenario, nodes[0], read()), Response::Accounts(_)));
    nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
    revoke_first_token(&mut scenario);
    nodes.iter().for_each(|&node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(10));

    for node in scenario.cluster.get_node_ids() {
        scenario.cluster.stop_node(node, Stop::Kill);
    }
    for node in nodes {
        scenario.cluster.get_disk(node).remove_file("cluster-map").unwrap();
        scenario.cluster.start_node(node);
    }
    // The request reaches the new leader before it has applied its log.
    scenario.step_until(|harness| harness.cluster.find_leader(1).is_some());
    let leader = scenario.cluster.find_leader(1).unwrap();
    assert_eq!(
        send_as_caller(&mut scenario, leader, read()),
        Response::Failed(RequestError::Unauthorized)
    );
}

#[test]
fn an_erased_node_doubts_its_first_map_through_any_restarts() {
    let mut scenario = Scenario::new(2, 3);
    revoke_first_token(&mut scenario);
    scenario.advance(Duration::from_secs(1));
    (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.get_disk(2).wipe();
    for _ in 0..3 {
        scenario.cluster.stop_node(2, Stop::Kill);
        scenario.cluster.start_node(2);
        scenario.advance(Duration::from_secs(3));
        assert!(!scenario.cluster.get_node(2).unwrap().is_map_confirmed());
    }
    (0..2).for_each(|node| scenario.cluster.start_node(node));
    scenario.wait_until(|harness| harness.cluster.get_node(2).unwrap().is_map_confirmed());
    assert!(scenario.cluster.get_node(2).unwrap().get_map().tokens[0].is_revoked);
}

#[test]
fn no_transfer_of_a_token_is_saved_after_its_revocation_is_confirmed() {
    let mut scenario = Scenario::new(3, 9);
    let (leader, destination_nodes) =
        (scenario.get_replica_nodes(1)[0], scenario.get_replica_nodes(2));
    assert!(!destination_nodes.contains(&scenario.get_replica_nodes(CLUSTER_MAP_SHARD)[0]));
    destination_nodes.iter().for_each(|&node| scenario.cluster.set_paused(node, true));
    // More than the window, so that the rest waits, unsaved, for the destination.
    let transfers = scenario.create_transfers(1, 2, 200);
    let operation = create_transfer_operation(transfers.clone(), Wait::Saved);
    let request = Request::Forwarded { shard: 1, caller: CALLER, operation: operation.clone() };
    let request = scenario.cluster.send_request(leader, request);
    scenario.checker.record_request(request, 1, operation);
    scenario.advance(Duration::from_millis(50));
    revoke_first_token(&mut scenario);
    let delay = scenario
        .wait_until(|harness| harness.cluster.get_node(leader).unwrap().get_map().version >= 2);
    assert!(delay < Duration::from_millis(100), "the map took {delay:?}");
    let count_saved =
        |scenario: &Scenario| transfers.iter().filter(|it| is_committed(scenario, it)).count();
    assert!((1..transfers.len()).contains(&count_saved(&scenario)));

    destination_nodes.iter().for_each(|&node| scenario.cluster.set_paused(node, false));
    let operation = Operation::ConfirmRevocation { digest: CALLER.token_digest };
    let confirmation = Request::Shard { shard: 1, operation };
    assert_eq!(scenario.request_node(leader, confirmation).unwrap(), Response::RevocationConfirmed);
    let saved_count = count_saved(&scenario);
    scenario.advance(Duration::from_secs(5));
    assert_eq!(count_saved(&scenario), saved_count);
    scenario.assert_convergence();
}

/// Returns the bytes per shard that a revocation beside `token_count` tokens adds to the nodes' traffic.
fn measure_revocation_bytes(cluster_version: ClusterVersion, token_count: u8) -> u64 {
    const SHARD_COUNT: u32 = 32;
    let options = ClusterOptions { cluster_version, ..create_options(SHARD_COUNT, 3) };
    let mut scenario = Scenario::with_options(options);
    let create_token = |number| TokenInfo::new(format!("t{number}"), Scope::Read, [number; 32]);
    update_map(&mut scenario, |map| map.tokens.extend((2..token_count).map(create_token)));
    scenario.advance(Duration::from_secs(2));
    let count_bytes = |scenario: &Scenario| scenario.cluster.counters.get("network/bytes");
    let first_bytes = count_bytes(&scenario);
    scenario.advance(Duration::from_secs(1));
    let idle_bytes = count_bytes(&scenario) - first_bytes;

    revoke_first_token(&mut scenario);
    scenario.advance(Duration::from_secs(1));
    let added_bytes = (count_bytes(&scenario) - first_bytes).saturating_sub(2 * idle_bytes);
    let operation = Operation::ConfirmRevocation { digest: CALLER.token_digest };
    let leader = scenario.cluster.find_leader(1).unwrap();
    let response = scenario.request_node(leader, Request::Shard { shard: 1, operation });
    assert_eq!(response.unwrap(), Response::RevocationConfirmed);
    added_bytes / u64::from(SHARD_COUNT)
}

#[test]
fn from_version_9_on_a_token_write_logs_only_its_change_in_the_other_shards() {
    const TOKEN_COUNT: u8 = 250;
    let [whole_bytes, delta_bytes] =
        [8, 9].map(|version| measure_revocation_bytes(ClusterVersion(version), TOKEN_COUNT));
    let digest_bytes = 32 * u64::from(TOKEN_COUNT);
    assert!(whole_bytes > 2 * digest_bytes, "whole_bytes is {whole_bytes}");
    assert!(delta_bytes < digest_bytes / 2, "delta_bytes is {delta_bytes}");
}
