//! Recoveries beside a history that goes on: drills on clones, and commands that miss a majority.

use std::time::Duration;

use bursa_protocol::{
    Amount, ClusterMap, NodeId, NodeState, Operation, Request, Role, Scope, TokenInfo, Transfer,
    TransferResult, Wait, get_replica_node,
};
use bursa_replica::{Node, get_recovery_epoch, list_retained_histories};
use bursa_simulator::{
    Cluster, Harness, Loss, RecoveredClone, Stop, create_archive_config, create_node_info,
    create_transfer_operation,
};

use crate::membership::update_map;
use crate::recovered_map::{list_maps, replace_after_drill, start_nodes, wait_for_maps};
use crate::rewinds::{assert_recovery, recover_from_survivor};
use crate::scenario::{INITIAL_BALANCE, Scenario, TIMEOUT};

/// Long enough for a replica to be replaced and deleted.
const REPLACEMENT_DURATION: Duration = Duration::from_secs(10);

fn get_roles(scenario: &Scenario) -> Vec<Role> {
    scenario.get_replicas(0).iter().map(|(_, replica)| replica.role).collect()
}

/// Settles a transfer within shard 0 through `node`, whichever other node leads too.
pub fn settle_through(scenario: &mut Scenario, node: NodeId) -> Vec<Transfer> {
    let transfers = scenario.create_transfers(0, 2, 1);
    let operation = create_transfer_operation(transfers.clone(), Wait::Saved);
    let call = scenario.send_to_node(node, 0, operation);
    assert!(scenario.wait_for_call(call).unwrap().is_settled());
    transfers
}

#[test]
fn a_recovered_clone_is_rebuilt_and_changes_neither_the_ledger_nor_the_map() {
    for (shard_count, node_count, restarts_nodes) in [(2, 3, false), (2, 3, true), (6, 7, false)] {
        for index in 0..3 {
            let mut scenario = Scenario::new(shard_count, node_count);
            scenario.settle_new_transfers(0, 1, 5);
            let clone = scenario.cluster.recover_clone(scenario.get_replica_nodes(0)[index]);
            assert!(clone.epochs.iter().any(|&(shard, _)| shard == 0));
            let transfers = scenario.settle_new_transfers(0, 1, 5);
            let token = TokenInfo::new("later".into(), Scope::Read, [1; 32]);
            update_map(&mut scenario, |map| map.tokens.push(token.clone()));
            let drill_duration = clone.end_time - scenario.get_time();
            scenario.advance(drill_duration);
            for node in scenario.cluster.get_node_ids().filter(|_| restarts_nodes) {
                scenario.cluster.stop_node(node, Stop::Kill);
                scenario.cluster.start_node(node);
                scenario.assert_convergence();
            }

            scenario.replace_with_clone(clone);
            scenario.assert_replayed(&transfers);
            scenario.assert_convergence();
            update_map(&mut scenario, |_| {});
            scenario.advance(Duration::from_secs(3));
            for node in scenario.cluster.get_node_ids() {
                let map = scenario.cluster.get_node(node).unwrap().get_map();
                assert!(map.tokens.contains(&token), "node {node} has {map:?}");
            }
        }
    }
}

/// Runs a drill on copies of all nodes that creates a token, revokes one and sets an archive.
fn recover_clone_with_drill_map(scenario: &mut Scenario, node: NodeId) -> RecoveredClone {
    update_map(scenario, |map| {
        map.tokens.push(TokenInfo::new("live".into(), Scope::Read, [1; 32]))
    });
    scenario.advance(Duration::from_secs(2));
    let clone = scenario.cluster.recover_clone_with_map(node, |map| {
        map.tokens.last_mut().unwrap().is_revoked = true;
        map.tokens.push(TokenInfo::new("drill".into(), Scope::Admin, [2; 32]));
        map.archive = Some(create_archive_config(1));
    });
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    clone
}

/// Requires that no live node ever has a change of the drill, and that the clone loses them.
fn assert_drill_map_ignored(scenario: &mut Scenario, clone: RecoveredClone) {
    let (expected, clone_node) = (scenario.cluster.get_map().clone(), clone.node);
    scenario.replace_with_clone(clone);
    for step in 0..1500 {
        scenario.advance(Duration::from_millis(10));
        for node in scenario.cluster.get_node_ids().filter(|&it| it != clone_node || step > 1200) {
            let Some(map) = scenario.cluster.get_node(node).map(Node::get_map) else { continue };
            let is_unchanged = map.tokens == expected.tokens && map.archive == expected.archive;
            assert!(
                is_unchanged,
                "node {node} has a change of the drill, from node {clone_node}: {map:?}"
            );
        }
    }
    let nodes = scenario.cluster.get_node_ids();
    nodes.for_each(|node| scenario.cluster.start_node(node));
    scenario.assert_convergence();
}

#[test]
fn the_map_of_a_drill_is_ignored_whichever_node_the_clone_replaces() {
    for (shard_count, node_count) in [(4, 5), (6, 9)] {
        for node in 0..node_count {
            let mut scenario = Scenario::new(shard_count, node_count);
            let clone = recover_clone_with_drill_map(&mut scenario, node);
            assert_drill_map_ignored(&mut scenario, clone);
        }
    }
}

fn find_node_without_map_shard(scenario: &mut Scenario) -> NodeId {
    let nodes = scenario.get_replica_nodes(0);
    scenario.cluster.get_node_ids().find(|node| !nodes.contains(node)).unwrap()
}

#[test]
fn the_map_of_a_drill_is_ignored_after_a_replica_of_its_shard_was_rebuilt() {
    let mut scenario = Scenario::new(4, 5);
    let node = find_node_without_map_shard(&mut scenario);
    let clone = recover_clone_with_drill_map(&mut scenario, node);
    let [.., follower] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.cluster.recover_node(follower);
    scenario.assert_convergence();
    assert_drill_map_ignored(&mut scenario, clone);
}

#[test]
fn the_map_of_a_drill_is_ignored_although_a_replica_of_its_shard_is_down_since() {
    for (shard_count, node_count) in [(4, 5), (6, 9)] {
        for node in 0..node_count {
            let mut scenario = Scenario::new(shard_count, node_count);
            let nodes @ [.., follower] = scenario.get_replica_nodes(0);
            if nodes.contains(&node) {
                continue;
            }
            scenario.cluster.stop_node(follower, Stop::Kill);
            let clone = recover_clone_with_drill_map(&mut scenario, node);
            assert_drill_map_ignored(&mut scenario, clone);
        }
    }
}

/// The clone's map does not list the leader, so the clone drops the leader's messages.
#[test]
fn the_voters_ignore_the_map_of_a_drill_although_their_leader_was_added_after_the_copy() {
    let mut scenario = Scenario::new(1, 4);
    let node = find_node_without_map_shard(&mut scenario);
    let [_, first_follower, second_follower] = scenario.get_replica_nodes(0);
    let clone = recover_clone_with_drill_map(&mut scenario, node);
    let voters @ [added_node, ..] = [4, first_follower, second_follower];
    update_map(&mut scenario, |map| map.nodes.push(create_node_info(added_node)));
    scenario.advance(Duration::from_secs(2));
    update_map(&mut scenario, |map| map.placement[0] = voters.to_vec());
    scenario.advance(REPLACEMENT_DURATION);
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(added_node));
    let expected = scenario.cluster.get_node(added_node).unwrap().get_map().clone();

    scenario.replace_with_clone(clone);
    scenario.advance(Duration::from_secs(60));
    for voter in voters {
        let map = scenario.cluster.get_node(voter).unwrap().get_map();
        assert_eq!(*map, expected, "voter {voter} has replaced the live map");
    }
    settle_through(&mut scenario, added_node);
}

/// Nothing shows that the node is a clone, and the stopped voter may have been recovered.
#[test]
#[should_panic(expected = "has a change of the drill")]
fn known_issue_the_map_of_a_drill_is_adopted_if_the_clone_has_no_replica() {
    let mut scenario = Scenario::new(1, 4);
    let node = find_node_without_map_shard(&mut scenario);
    let [.., follower] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(follower, Stop::Kill);
    let clone = recover_clone_with_drill_map(&mut scenario, node);
    assert_drill_map_ignored(&mut scenario, clone);
}

/// Returns whether shard 0 keeps its epoch when a recovered clone replaces `node`.
fn is_clone_refused(scenario: &mut Scenario, node: NodeId) -> bool {
    let clone = scenario.cluster.recover_clone(node);
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.replace_with_clone(clone);
    scenario.advance(Duration::from_secs(10));
    scenario.get_replicas(0).iter().all(|(_, replica)| get_recovery_epoch(replica.term) == 0)
}

#[test]
fn a_clone_is_refused_after_many_replacements_although_its_clock_is_behind() {
    let mut scenario = Scenario::new(1, 3);
    scenario.cluster.jump_clocks(0, -86_400_000, Duration::ZERO);
    for node in [1, 2].repeat(3) {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.recover_node(node);
        scenario.assert_convergence();
    }
    assert!(is_clone_refused(&mut scenario, 0));
}

#[test]
#[should_panic(expected = "the live replicas gave way to the clone")]
fn known_issue_a_clone_whose_clock_is_years_off_is_taken_for_a_real_recovery() {
    let mut scenario = Scenario::new(1, 3);
    scenario.cluster.jump_clocks(0, -1_000_000_000_000, Duration::ZERO);
    assert!(is_clone_refused(&mut scenario, 0), "the live replicas gave way to the clone");
}

/// Confirms a transfer that the clone lacks, and replaces the clone's original after `interrupt`,
/// which must run the drill to its end. Returns the payee's balance.
fn get_balance_after_clone(interrupt: fn(&mut Scenario, NodeId, Duration)) -> Amount {
    let mut scenario = Scenario::new(1, 3);
    let [.., original] = scenario.get_replica_nodes(0);
    let clone = scenario.cluster.recover_clone(original);
    scenario.settle_new_transfers(0, 1, 1);
    let drill_duration = clone.end_time - scenario.get_time();
    interrupt(&mut scenario, original, drill_duration);
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.replace_with_clone(clone);
    scenario.advance(Duration::from_secs(10));
    scenario.get_balance(1)
}

#[test]
#[should_panic(expected = "the clone replaced a confirmed transfer")]
fn known_issue_a_clone_whose_original_was_down_is_taken_for_a_real_recovery() {
    let balance = get_balance_after_clone(|scenario, original, drill_duration| {
        scenario.cluster.stop_node(original, Stop::Kill);
        scenario.advance(drill_duration);
    });
    assert_eq!(balance, INITIAL_BALANCE + 1, "the clone replaced a confirmed transfer");
}

#[test]
#[should_panic(expected = "the clone replaced a confirmed transfer")]
fn known_issue_a_clone_is_taken_for_a_real_recovery_after_all_replicas_have_restarted() {
    let balance = get_balance_after_clone(|scenario, _, drill_duration| {
        scenario.advance(drill_duration);
        (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
        (0..3).for_each(|node| scenario.cluster.start_node(node));
        scenario.assert_convergence();
    });
    assert_eq!(balance, INITIAL_BALANCE + 1, "the clone replaced a confirmed transfer");
}

/// Moves a replica of shard 0 between its copy and the recovery of that copy. Returns the clone.
fn recover_clone_of_moved_replica(scenario: &mut Scenario, index: usize) -> RecoveredClone {
    let mut nodes = scenario.get_replica_nodes(0);
    let spare = (0..4).find(|node| !nodes.contains(node)).unwrap();
    scenario.settle_new_transfers(0, 1, 5);
    let original = std::mem::replace(&mut nodes[index], spare);
    let clone = scenario.cluster.recover_clone_after(original, 2 * REPLACEMENT_DURATION);
    update_map(scenario, |map| map.placement[0] = nodes.to_vec());
    scenario.advance(REPLACEMENT_DURATION);
    assert!(scenario.get_replicas(0).iter().all(|&(node, _)| node != original));
    clone
}

#[test]
fn a_clone_of_a_replica_that_was_moved_before_the_drill_is_refused() {
    for (index, settles_after_drill) in [(0, false), (0, true), (2, false), (2, true)] {
        let mut scenario = Scenario::new(1, 4);
        let clone = recover_clone_of_moved_replica(&mut scenario, index);
        let mut transfers = scenario.settle_new_transfers(0, 1, 5);
        let drill_duration = clone.end_time - scenario.get_time();
        scenario.advance(drill_duration);
        if settles_after_drill {
            transfers.extend(scenario.settle_new_transfers(0, 1, 5));
        }
        scenario.replace_with_clone(clone);
        scenario.advance(Duration::from_secs(10));
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

#[test]
fn a_clone_of_a_replica_that_was_moved_away_and_back_before_the_drill_is_refused() {
    let mut scenario = Scenario::new(1, 4);
    let nodes = scenario.get_replica_nodes(0);
    let clone = recover_clone_of_moved_replica(&mut scenario, 2);
    update_map(&mut scenario, |map| map.placement[0] = nodes.to_vec());
    let transfers = scenario.settle_new_transfers(0, 1, 5);
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    scenario.replace_with_clone(clone);
    scenario.advance(Duration::from_secs(10));
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

#[test]
fn a_refused_clone_leaves_a_node_that_its_shard_has_left_since_the_drill() {
    let mut scenario = Scenario::new(1, 4);
    let nodes @ [leader, follower, original] = scenario.get_replica_nodes(0);
    let spare = (0..4).find(|node| !nodes.contains(node)).unwrap();
    let clone = scenario.cluster.recover_clone(original);
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    update_map(&mut scenario, |map| map.placement[0] = vec![leader, follower, spare]);
    scenario.advance(REPLACEMENT_DURATION);
    scenario.replace_with_clone(clone);
    scenario.advance(REPLACEMENT_DURATION);
    assert!(scenario.get_replicas(0).iter().all(|&(node, _)| node != original));
    scenario.assert_convergence();
}

/// The process that discarded the replica has ended before the drill.
#[test]
#[should_panic(expected = "the live replicas gave way to the clone")]
fn known_issue_a_clone_of_a_moved_replica_is_not_refused_after_its_node_has_restarted() {
    let mut scenario = Scenario::new(1, 4);
    let clone = recover_clone_of_moved_replica(&mut scenario, 2);
    scenario.cluster.stop_node(clone.node, Stop::Kill);
    scenario.cluster.start_node(clone.node);
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    scenario.settle_new_transfers(0, 1, 5);
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.replace_with_clone(clone);
    scenario.advance(Duration::from_secs(10));
    assert!(scenario.cluster.find_leader(0).is_some(), "the live replicas gave way to the clone");
}

/// The others have removed the replica, but its node still holds it.
#[test]
fn a_recovery_from_a_replica_that_missed_its_removal_is_not_taken_for_a_clone() {
    let mut scenario = Scenario::new(1, 4);
    let nodes @ [leader, follower, survivor] = scenario.get_replica_nodes(0);
    let spare = (0..4).find(|node| !nodes.contains(node)).unwrap();
    scenario.cluster.set_isolated(survivor, true);
    update_map(&mut scenario, |map| map.placement[0] = vec![leader, follower, spare]);
    scenario.advance(Duration::from_secs(10));
    assert!(
        scenario
            .get_replica(leader, 0)
            .voter_ids
            .iter()
            .all(|&id| get_replica_node(id) != survivor)
    );
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, survivor).unwrap();
    scenario.advance(Duration::from_secs(1));
    let transfers = settle_through(&mut scenario, survivor);
    scenario.cluster.set_isolated(survivor, false);
    assert_recovery(&mut scenario);
    scenario.assert_replayed(&transfers);
}

/// Revokes the token `[1; 32]` in a recovery beside a working majority, which has replaced the
/// survivor's replica. Only a node without replicas receives that map, and then rejoins the majority.
/// Returns the survivor, which is still isolated, that node, and a transfer of the recovery.
fn revoke_in_isolated_recovery(scenario: &mut Scenario) -> (NodeId, NodeId, Vec<Transfer>) {
    let nodes @ [leader, follower, survivor] = scenario.get_replica_nodes(0);
    let other_nodes = Vec::from_iter((0..5).filter(|node| !nodes.contains(node)));
    let [replacement, carrier] = other_nodes.try_into().unwrap();
    update_map(scenario, |map| {
        map.tokens.push(TokenInfo::new("live".into(), Scope::Read, [1; 32]))
    });
    wait_for_maps(scenario, |map| map.find_token(&[1; 32]).is_some());
    scenario.cluster.stop_node(carrier, Stop::Kill);
    scenario.cluster.set_isolated(survivor, true);
    update_map(scenario, |map| map.placement[0] = vec![leader, follower, replacement]);
    scenario.advance(REPLACEMENT_DURATION);
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, survivor).unwrap();
    scenario.advance(Duration::from_secs(1));
    let transfers = settle_through(scenario, survivor);
    let mut map = ClusterMap::clone(scenario.cluster.get_node(survivor).unwrap().get_map());
    map.version += 1;
    map.tokens.last_mut().unwrap().is_revoked = true;
    let call = scenario.send_to_node(survivor, 0, Operation::UpdateClusterMap(map.into()));
    scenario.wait_for_call(call).unwrap();

    scenario.cluster.set_isolated(carrier, true);
    scenario.cluster.network.set_blocked(survivor, carrier, false);
    scenario.cluster.network.set_blocked(carrier, survivor, false);
    scenario.cluster.start_node(carrier);
    scenario.advance(TIMEOUT);
    scenario.cluster.stop_node(carrier, Stop::Kill);
    scenario.cluster.set_isolated(carrier, false);
    scenario.cluster.set_isolated(survivor, true);
    scenario.cluster.start_node(carrier);
    scenario.advance(3 * TIMEOUT);
    (survivor, carrier, transfers)
}

fn is_revoked_on_every_node(scenario: &Scenario) -> bool {
    list_maps(scenario).iter().all(|map| map.find_token(&[1; 32]).is_none())
}

#[test]
fn the_map_of_a_recovery_from_a_removed_replica_is_not_refused_while_its_node_is_silent() {
    let mut scenario = Scenario::new(1, 5);
    let (survivor, _, transfers) = revoke_in_isolated_recovery(&mut scenario);
    scenario.cluster.set_isolated(survivor, false);
    assert_recovery(&mut scenario);
    scenario.assert_replayed(&transfers);
    assert!(is_revoked_on_every_node(&scenario));
}

#[test]
#[should_panic(expected = "the voters accept a token that a connected node has revoked")]
fn known_issue_a_majority_ignores_the_revocation_of_a_recovery_whose_node_is_lost() {
    let mut scenario = Scenario::new(1, 5);
    let (survivor, carrier, _) = revoke_in_isolated_recovery(&mut scenario);
    scenario.cluster.stop_node(survivor, Stop::Kill);
    let leader = scenario.cluster.find_leader(0).unwrap();
    let live_map = scenario.cluster.get_node(leader).unwrap().get_map().clone();
    update_map(&mut scenario, |map| {
        *map = ClusterMap { version: live_map.version + 1, ..ClusterMap::clone(&live_map) };
        map.nodes[survivor as usize].state = NodeState::Removed;
    });
    scenario.advance(3 * TIMEOUT);
    let map = scenario.cluster.get_node(carrier).unwrap().get_map();
    assert_eq!(map.find_token(&[1; 32]), None, "node {carrier} has dropped the revocation");
    assert!(
        is_revoked_on_every_node(&scenario),
        "the voters accept a token that a connected node has revoked"
    );
}

/// The version of the live map is the lower one, so gossip by revision does not deliver it.
#[test]
fn a_node_with_an_ignored_map_receives_a_live_revocation_that_it_has_missed() {
    let mut scenario = Scenario::new(1, 4);
    // A silent node is sent the map by each node with a higher id.
    let (voters, node) = ([0, 1, 2], 3);
    update_map(&mut scenario, |map| {
        map.placement[0] = voters.to_vec();
        map.tokens.push(TokenInfo::new("live".into(), Scope::Read, [1; 32]))
    });
    scenario.advance(REPLACEMENT_DURATION);
    let clone = scenario.cluster.recover_clone_with_map(node, |_| {});
    replace_after_drill(&mut scenario, clone);
    scenario.advance(TIMEOUT);
    scenario.cluster.stop_node(node, Stop::Kill);
    let live_map = scenario.cluster.get_node(voters[0]).unwrap().get_map().clone();
    scenario.cluster.rewind_map(live_map);
    update_map(&mut scenario, |map| map.tokens.last_mut().unwrap().is_revoked = true);
    // A restart discards the copy of the map that a voter has queued for `node`.
    for voter in voters {
        scenario.cluster.stop_node(voter, Stop::Kill);
        start_nodes(&mut scenario, [voter]);
    }
    scenario.cluster.start_node(node);
    scenario.advance(3 * TIMEOUT);
    let versions = Vec::from_iter(list_maps(&scenario).iter().map(|map| map.version));
    assert!(versions[0] < versions[3], "expected two maps, but the versions are {versions:?}");
    assert!(is_revoked_on_every_node(&scenario), "node {node} has missed the live revocation");
}

/// Repeats elections on a slow network until one has two candidates. Returns its winner and its loser.
fn run_contested_election(scenario: &mut Scenario) -> [NodeId; 2] {
    let latency = scenario.cluster.network.latency.clone();
    for _ in 0..200 {
        scenario.cluster.network.latency = Duration::from_millis(50)..=Duration::from_millis(200);
        if let Some(node) = scenario.cluster.find_leader(0) {
            scenario.cluster.stop_node(node, Stop::PowerLoss);
            scenario.cluster.start_node(node);
        }
        scenario.wait_until(|harness| harness.cluster.find_leader(0).is_some());
        scenario.cluster.network.latency = latency.clone();
        scenario.advance(Duration::from_secs(1));
        let Some(leader) = scenario.cluster.find_leader(0) else { continue };
        let term = scenario.get_replica(leader, 0).term;
        let requests = &scenario.cluster.network.vote_requests;
        if let Some(loser) = (0..3).find(|&it| it != leader && requests.contains(&(it, 0, term))) {
            return [leader, loser];
        }
    }
    panic!("no election had two candidates");
}

#[test]
fn a_recovery_from_a_follower_that_lost_the_election_keeps_its_last_entry() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, survivor] = run_contested_election(&mut scenario);
    let third = 3 - leader - survivor;
    scenario.cluster.stop_node(third, Stop::Kill);
    settle_through(&mut scenario, leader);
    [leader, survivor].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    scenario.cluster.start_node(survivor);
    scenario.advance(Duration::from_secs(10));
    scenario.recover_shard_from(0, survivor).unwrap();
    let ledger = scenario.cluster.get_node(survivor).unwrap().get_ledger(0).unwrap();
    let balance = ledger.get_account(2).unwrap().balance;
    assert_eq!(balance, INITIAL_BALANCE + 1, "the recovery omitted a confirmed transfer");
}

/// No process remembers that the original kept working.
#[test]
fn a_recovered_clone_that_returns_with_a_restart_of_all_nodes_rewinds_nothing() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, follower, original] = scenario.get_replica_nodes(0);
    let clone = scenario.cluster.recover_clone(original);
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    let transfers = scenario.settle_new_transfers(0, 1, 5);
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.advance(Duration::from_secs(1));
    scenario.replace_with_clone(clone);
    [leader, follower].into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(10));
    assert_eq!(scenario.cluster.find_leader(0), None);

    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, leader).unwrap();
    scenario.assert_replayed(&transfers);
    assert_recovery(&mut scenario);
}

/// Recovers shard 0 on a node that is cut off from the working majority. Returns their leader and it.
pub fn recover_beside_majority(scenario: &mut Scenario) -> [NodeId; 2] {
    let [leader, _, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    scenario.advance(Duration::from_secs(3));
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, survivor).unwrap();
    scenario.advance(Duration::from_secs(1));
    [leader, survivor]
}

#[test]
fn a_majority_that_confirmed_transfers_after_a_recovery_stops_the_shard() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, survivor] = recover_beside_majority(&mut scenario);
    let transfers = settle_through(&mut scenario, leader);
    scenario.cluster.set_isolated(survivor, false);
    scenario.advance(Duration::from_secs(10));
    assert_eq!(scenario.cluster.find_leader(0), None);
    assert_eq!(scenario.get_replica(survivor, 0).role, Role::Diverged);

    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, leader).unwrap();
    scenario.assert_replayed(&transfers);
    assert_recovery(&mut scenario);
}

#[test]
fn an_idle_majority_gives_way_to_a_recovery_even_if_its_clock_was_set_back() {
    for clock_offset_ms in [0, -5_000] {
        let mut scenario = Scenario::new(1, 3);
        scenario.advance(Duration::from_secs(5));
        let [.., survivor] = scenario.get_replica_nodes(0);
        scenario.cluster.set_isolated(survivor, true);
        scenario.advance(Duration::from_secs(2));
        scenario.cluster.jump_clocks(survivor, 2 * clock_offset_ms, Duration::ZERO);
        recover_beside_majority(&mut scenario);
        let transfers = settle_through(&mut scenario, survivor);
        scenario.cluster.set_isolated(survivor, false);
        assert_recovery(&mut scenario);
        scenario.assert_replayed(&transfers);
    }
}

/// The restart erases the node's own record of when it followed a leader.
#[test]
#[should_panic(expected = "the majority refused a real recovery")]
fn known_issue_a_recovery_is_taken_for_a_clone_if_its_clock_was_set_back_across_a_restart() {
    let mut scenario = Scenario::new(1, 3);
    scenario.advance(Duration::from_secs(20));
    let [.., survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    scenario.cluster.stop_node(survivor, Stop::Kill);
    scenario.cluster.jump_clocks(survivor, -10_000, Duration::ZERO);
    scenario.cluster.start_node(survivor);
    recover_beside_majority(&mut scenario);
    settle_through(&mut scenario, survivor);
    scenario.cluster.set_isolated(survivor, false);
    scenario.advance(Duration::from_secs(10));
    assert_eq!(
        scenario.get_balance(2),
        INITIAL_BALANCE + 1,
        "the majority refused a real recovery"
    );
}

/// Confirms a transfer on two nodes that then stop, and recovers shard 0 from the third. The clocks
/// show the recovery first, whatever the real order. Returns the old leader, the third and the transfer.
fn recover_beside_lost_transfer(
    scenario: &mut Scenario,
    is_recovery_first: bool,
) -> ([NodeId; 2], Vec<Transfer>) {
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    match is_recovery_first {
        true => drop(recover_beside_majority(scenario)),
        false => scenario.cluster.set_isolated(survivor, true),
    }
    let transfers = settle_through(scenario, leader);
    // The leader stores its commit index meanwhile.
    scenario.advance(Duration::from_secs(1));
    [leader, follower].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.set_isolated(survivor, false);
    if !is_recovery_first {
        scenario.cluster.jump_clocks(survivor, -60_000, Duration::ZERO);
        scenario.advance(Duration::from_secs(5));
        scenario.expect_loss([0], Loss::Overridden).unwrap();
        scenario.recover_shard_from(0, survivor).unwrap();
    }
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(survivor));
    ([leader, survivor], transfers)
}

#[test]
#[should_panic(expected = "the returning replica stopped the recovered shard")]
fn known_issue_a_returning_replica_stops_a_shard_recovered_with_a_clock_that_is_behind() {
    let mut scenario = Scenario::new(1, 3);
    let ([leader, survivor], _) = recover_beside_lost_transfer(&mut scenario, false);
    scenario.cluster.start_node(leader);
    scenario.advance(Duration::from_secs(10));
    let role = scenario.get_replica(survivor, 0).role;
    assert_ne!(role, Role::Diverged, "the returning replica stopped the recovered shard");
}

/// Leaves shard 0 with two stopped replicas, of which the old leader has one more transfer. Recovers
/// it from the third, whose clock is behind. Returns the leader, the follower and the third.
pub fn recover_beside_unequal_replicas(scenario: &mut Scenario) -> [NodeId; 3] {
    let nodes @ [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(survivor, Stop::Kill);
    settle_through(scenario, leader);
    scenario.advance(Duration::from_secs(1));
    let image = scenario.cluster.get_disk(follower).get_image();
    settle_through(scenario, leader);
    scenario.advance(Duration::from_secs(1));
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    [leader, follower].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.get_disk(follower).restore_image(image);
    scenario.cluster.jump_clocks(survivor, -600_000, Duration::ZERO);
    scenario.cluster.start_node(survivor);
    scenario.advance(Duration::from_secs(5));
    scenario.recover_shard_from(0, survivor).unwrap();
    nodes
}

#[track_caller]
pub fn wait_for_divergence(scenario: &mut Scenario) {
    scenario.wait_until(|it| it.get_replicas(0).iter().any(|(_, it)| it.role == Role::Diverged));
    scenario.advance(Duration::from_secs(2));
}

#[track_caller]
pub fn recover_again(scenario: &mut Scenario, node: NodeId) {
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, node).unwrap();
}

#[track_caller]
fn assert_healthy_with_retained_histories(scenario: &mut Scenario, nodes: [NodeId; 2]) {
    scenario.wait_until(Harness::is_healthy);
    for node in nodes {
        assert_eq!(list_retained_histories(scenario.cluster.get_disk(node)).unwrap().len(), 1);
    }
    assert_recovery(scenario);
}

#[test]
fn a_replica_with_no_later_events_than_an_accepted_loss_stops_no_recovery() {
    for is_led_by_rebuilt_replica in [false, true] {
        let mut scenario = Scenario::new(1, 3);
        let [leader, follower, survivor] = recover_beside_unequal_replicas(&mut scenario);
        scenario.cluster.start_node(leader);
        wait_for_divergence(&mut scenario);
        recover_again(&mut scenario, survivor);
        if is_led_by_rebuilt_replica {
            scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(leader));
        }
        scenario.cluster.start_node(follower);
        assert_healthy_with_retained_histories(&mut scenario, [leader, follower]);
    }
}

#[test]
fn a_replica_with_later_events_stops_the_next_recovery_unless_it_has_seen_the_stopped_shard() {
    for has_seen_stopped_shard in [true, false] {
        let mut scenario = Scenario::new(1, 3);
        let [leader, follower, survivor] = recover_beside_unequal_replicas(&mut scenario);
        scenario.cluster.start_node(follower);
        wait_for_divergence(&mut scenario);
        if has_seen_stopped_shard {
            scenario.cluster.start_node(leader);
            scenario.advance(Duration::from_secs(2));
        } else {
            recover_again(&mut scenario, survivor);
            scenario.cluster.start_node(leader);
            wait_for_divergence(&mut scenario);
        }
        recover_again(&mut scenario, survivor);
        assert_healthy_with_retained_histories(&mut scenario, [leader, follower]);
    }
}

/// The nodes cannot tell this from the known issue of a clock that is behind, so a fix of that would lose this transfer.
#[test]
fn a_transfer_from_after_a_recovery_stops_the_shard_although_its_node_was_down_and_clocks_differ() {
    for clock_offset_ms in [0, -60_000] {
        let mut scenario = Scenario::new(1, 3);
        let ([leader, survivor], transfers) = recover_beside_lost_transfer(&mut scenario, true);
        scenario.cluster.jump_clocks(survivor, clock_offset_ms, Duration::ZERO);
        scenario.cluster.start_node(leader);
        scenario.advance(Duration::from_secs(10));
        assert_eq!(scenario.get_replica(survivor, 0).role, Role::Diverged);

        scenario.expect_loss([0], Loss::Overridden).unwrap();
        scenario.recover_shard_from(0, leader).unwrap();
        scenario.assert_replayed(&transfers);
    }
}

/// Recovers shard 0 on a node that then stops, and again on another, which confirms a transfer.
/// The first node returns. `clock_offset_ms` moves the second node's clock, and `plan_offset_ms`
/// only the time in its plan.
fn recover_twice(scenario: &mut Scenario, clock_offset_ms: i64, plan_offset_ms: i64) {
    let [lost_node, first_node, last_node] = scenario.get_replica_nodes(0);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    [lost_node, last_node]
        .into_iter()
        .for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.advance(Duration::from_secs(3));
    scenario.recover_shard_from(0, first_node).unwrap();
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.stop_node(first_node, Stop::Kill);

    scenario.cluster.jump_clocks(last_node, clock_offset_ms, Duration::ZERO);
    scenario.cluster.start_node(last_node);
    scenario.advance(Duration::from_secs(3));
    let (_, mut plan) = scenario.plan_recovery(0, &[last_node]).unwrap();
    plan.unix_ms = plan.unix_ms.saturating_add_signed(plan_offset_ms);
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    let harness = &mut **scenario;
    harness.checker.expect_recovery_on(&harness.cluster, 0, last_node, &plan);
    scenario
        .request_node(last_node, Request::RecoverShard { shard: 0, plan: plan.into() })
        .unwrap();
    scenario.advance(Duration::from_secs(1));
    settle_through(scenario, last_node);

    [first_node, lost_node].into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(10));
}

#[test]
fn a_later_recovery_that_loses_by_its_clock_is_retained() {
    let mut scenario = Scenario::new(1, 3);
    let [.., last_node] = scenario.get_replica_nodes(0);
    recover_twice(&mut scenario, -60_000, 0);
    assert_recovery(&mut scenario);
    assert_eq!(list_retained_histories(scenario.cluster.get_disk(last_node)).unwrap().len(), 1);
}

#[test]
fn a_replica_outside_the_placement_is_retained_and_removed_after_its_recovery_is_interrupted() {
    let mut scenario = Scenario::new(2, 6);
    let [lost_node, first_node, last_node] = scenario.get_replica_nodes(1);
    let [spare_node, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(first_node, Stop::Kill);
    scenario.settle_new_transfers(1, 3, 1);
    scenario.advance(Duration::from_secs(1));
    scenario.expect_loss([1], Loss::Overridden).unwrap();
    for node in [lost_node, last_node] {
        scenario.cluster.stop_node(node, Stop::Kill);
    }
    scenario.cluster.get_disk(lost_node).wipe();
    scenario.cluster.start_node(first_node);
    scenario.advance(Duration::from_secs(3));
    scenario.recover_shard_from(1, first_node).unwrap();
    scenario.cluster.start_node(lost_node);
    update_map(&mut scenario, |map| map.placement[1] = vec![first_node, lost_node, spare_node]);

    scenario.cluster.set_isolated(last_node, true);
    scenario.cluster.recover_node(last_node);
    scenario.advance(Duration::from_secs(3));
    let (_, plan) = scenario.plan_recovery(1, &[last_node]).unwrap();
    scenario.cluster.send_request(last_node, Request::RecoverShard { shard: 1, plan: plan.into() });
    // The recovery's snapshot is durable now, and the state record that makes it valid is not.
    scenario.step_until(|harness| {
        let replicas = harness.get_replicas(1);
        replicas.iter().any(|(node, replica)| *node == last_node && replica.voter_ids.len() == 1)
    });
    scenario.cluster.stop_node(last_node, Stop::PowerLoss);
    // A start without `--recover` would complete the recovery.
    scenario.cluster.recover_node(last_node);
    scenario.advance(Duration::from_secs(3));
    let replica = scenario.get_replica(last_node, 1);
    assert_eq!(replica.role, Role::Recovering);
    assert!(replica.term > scenario.get_replica(first_node, 1).term);

    scenario.cluster.set_isolated(last_node, false);
    scenario.advance(REPLACEMENT_DURATION);
    assert!(scenario.get_replicas(1).iter().all(|&(node, _)| node != last_node));
    assert_eq!(list_retained_histories(scenario.cluster.get_disk(last_node)).unwrap().len(), 1);
    assert_recovery(&mut scenario);
}

#[test]
fn a_recovery_survives_a_power_loss_at_the_moment_of_its_answer() {
    let restarts: [fn(&mut Cluster, NodeId); 3] =
        [Cluster::start_node, Cluster::recover_node, |cluster, node| {
            cluster.get_disk(node).copy_image(cluster.get_disk(node).get_image());
            cluster.start_node(node);
        }];
    for (index, restart) in restarts.into_iter().enumerate() {
        for shard in 0..2 {
            let mut scenario = Scenario::new(2, 6);
            let transfers = scenario.settle_new_transfers(shard.into(), u64::from(shard) + 2, 3);
            scenario.advance(Duration::from_secs(1));
            let nodes @ [lost_nodes @ .., survivor] = scenario.get_replica_nodes(shard);
            scenario.expect_loss([shard], Loss::Noticed).unwrap();
            nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
            lost_nodes.into_iter().for_each(|node| scenario.cluster.get_disk(node).wipe());
            restart(&mut scenario.cluster, survivor);
            scenario.advance(Duration::from_secs(5));

            let (_, plan) = scenario.plan_recovery(shard, &[survivor]).unwrap();
            scenario
                .cluster
                .send_request(survivor, Request::RecoverShard { shard, plan: plan.into() });
            // The node answers in the step that makes it the only voter.
            scenario.step_until(|harness| harness.get_replicas(shard)[0].1.voter_ids.len() == 1);
            scenario.cluster.stop_node(survivor, Stop::PowerLoss);
            scenario.cluster.start_node(survivor);
            scenario.advance(Duration::from_secs(10));
            assert_eq!(scenario.cluster.find_leader(shard), Some(survivor), "restart {index}");
            lost_nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
            assert_recovery(&mut scenario);
            scenario.assert_replayed(&transfers);
        }
    }
}

#[test]
fn the_checker_rejects_a_later_recovery_that_loses_although_every_clock_is_correct() {
    let mut scenario = Scenario::new(1, 3);
    recover_twice(&mut scenario, 0, -60_000);
    let violation = scenario.verify_recovery(2 * TIMEOUT).unwrap_err();
    assert!(violation.to_string().contains("shard 0 has lost"), "{violation}");
}

#[test]
#[should_panic(expected = "the earlier recovery replaced a confirmed transfer")]
fn known_issue_a_later_recovery_whose_clock_is_behind_loses_without_stopping_the_shard() {
    let mut scenario = Scenario::new(1, 3);
    recover_twice(&mut scenario, -60_000, 0);
    let is_safe =
        scenario.cluster.find_leader(0).is_none() || scenario.get_balance(2) == INITIAL_BALANCE + 1;
    assert!(is_safe, "the earlier recovery replaced a confirmed transfer");
}

#[test]
fn two_recoveries_that_share_an_epoch_stop_the_shard() {
    let mut scenario = Scenario::new(1, 3);
    let [lost_node, nodes @ ..] = scenario.get_replica_nodes(0);
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.cluster.stop_node(lost_node, Stop::Kill);
    scenario.cluster.set_isolated(nodes[0], true);
    scenario.advance(Duration::from_secs(3));
    let plans = nodes.map(|node| scenario.plan_recovery(0, &[node]).unwrap());
    for (node, plan) in plans {
        scenario.request_node(node, Request::RecoverShard { shard: 0, plan: plan.into() }).unwrap();
    }
    scenario.advance(Duration::from_secs(1));
    let epochs = nodes.map(|node| get_recovery_epoch(scenario.get_replica(node, 0).term));
    assert_eq!(epochs[0], epochs[1]);
    nodes.into_iter().for_each(|node| drop(settle_through(&mut scenario, node)));

    scenario.cluster.set_isolated(nodes[0], false);
    scenario.advance(TIMEOUT);
    assert_eq!(scenario.cluster.find_leader(0), None, "{:?}", get_roles(&scenario));
}

/// The map places no replica on `former_member`, whose log is the longer one.
#[test]
fn two_recoveries_that_share_an_epoch_stop_the_shard_although_one_is_outside_the_placement() {
    let mut scenario = Scenario::new(1, 4);
    let nodes @ [leader, follower, former_member] = scenario.get_replica_nodes(0);
    let spare = (0..4).find(|node| !nodes.contains(node)).unwrap();
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.stop_node(spare, Stop::Kill);
    update_map(&mut scenario, |map| map.placement[0] = vec![leader, follower, spare]);
    scenario.advance(Duration::from_secs(1));
    let images = [leader, follower].map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(0, 1, 8);
    scenario.advance(Duration::from_secs(10));
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    images.iter().for_each(|&(node, _)| scenario.cluster.stop_node(node, Stop::Kill));
    for (node, image) in images {
        scenario.cluster.get_disk(node).copy_image(image);
        scenario.cluster.start_node(node);
    }
    scenario.cluster.start_node(spare);
    scenario.advance(Duration::from_secs(3));

    // The first recovery admits the other replicas before the second is durable. The second would
    // be aborted if its node heard of that.
    scenario.cluster.set_disk_stalled(former_member, true);
    scenario.cluster.set_isolated(former_member, true);
    let plans = [former_member, leader].map(|node| scenario.plan_recovery(0, &[node]).unwrap());
    for (node, plan) in plans {
        scenario.cluster.send_request(node, Request::RecoverShard { shard: 0, plan: plan.into() });
    }
    scenario.advance(Duration::from_secs(3));
    scenario.cluster.set_disk_stalled(former_member, false);
    scenario.wait_until(|it| {
        let mut replicas = it.get_replicas(0).into_iter();
        replicas
            .any(|(node, replica)| node == former_member && get_recovery_epoch(replica.term) > 0)
    });
    scenario.cluster.set_isolated(former_member, false);
    scenario.advance(TIMEOUT);
    let terms = [former_member, leader].map(|node| scenario.get_replica(node, 0).term);
    assert_eq!(get_recovery_epoch(terms[0]), get_recovery_epoch(terms[1]));
    assert_eq!(scenario.cluster.find_leader(0), None, "{:?}", get_roles(&scenario));
}

/// Each side is what a whole cluster would be if the other were destroyed.
#[test]
#[should_panic(expected = "both sides of the partition spent the same funds")]
fn known_issue_a_majority_serves_until_it_hears_of_a_recovery() {
    let mut scenario = Scenario::new(1, 3);
    let is_paid = recover_beside_majority(&mut scenario).map(|node| {
        let transfer = scenario.create_transfer(0, 2, INITIAL_BALANCE);
        let operation = create_transfer_operation(vec![transfer], Wait::Saved);
        let call = scenario.send_to_node(node, 0, operation);
        let results = scenario.wait_for_call(call).unwrap().get_results();
        matches!(results[..], [Some(TransferResult::Credited { .. })])
    });
    assert_ne!(is_paid, [true; 2], "both sides of the partition spent the same funds");
}

#[test]
#[should_panic(expected = "a transfer that two lost disks held is gone")]
fn known_issue_the_loss_of_two_disks_loses_what_only_they_held() {
    let mut scenario = Scenario::new(2, 6);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    scenario.settle_new_transfers(0, 2, 1);
    recover_from_survivor(&mut scenario, 0, survivor, [leader, follower]);
    let balance = scenario.get_balance(2);
    assert_eq!(balance, INITIAL_BALANCE + 1, "a transfer that two lost disks held is gone");
}

#[test]
#[should_panic(expected = "the recovery account paid a shortfall")]
fn known_issue_the_recovery_account_replaces_funds_that_two_lost_disks_held() {
    let mut scenario = Scenario::new(2, 6);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    scenario.settle_new_transfers(2, 0, 1);
    let transfer = scenario.create_transfer(0, 1, INITIAL_BALANCE + 1);
    scenario.settle_transfers(&[transfer]);
    recover_from_survivor(&mut scenario, 0, survivor, [leader, follower]);
    scenario.assert_replayed(&[transfer]);
    let shortfall = scenario.get_replica(survivor, 0).summary.unwrap().recovery.shortfall;
    assert_eq!(shortfall, 0, "the recovery account paid a shortfall");
}
