//! Recoveries beside a history that goes on: drills on clones, commands that miss a majority, and
//! nodes that return. No clock and no epoch number decides between two histories.

use std::time::Duration;

use bursa_protocol::{
    NodeId, NodeState, RecoveryCommand, Response, Role, Scope, TokenInfo, Transfer, TransferResult,
    Wait, get_replica_node,
};
use bursa_replica::{get_recovery_epoch, list_retained_histories};
use bursa_simulator::{Cluster, Harness, Loss, RecoveredClone, Stop, create_transfer_operation};

use crate::membership::update_map;
use crate::recovered_map::wait_for_maps;
use crate::rewinds::{assert_recovery, recover_from_survivor};
use crate::scenario::{INITIAL_BALANCE, Scenario, TIMEOUT};

/// Long enough for a replica to be replaced and deleted.
const REPLACEMENT_DURATION: Duration = Duration::from_secs(10);

/// For the node that is recovered: a correct clock, a minute either way, and 31 years behind.
pub const CLOCK_OFFSETS_MS: [i64; 4] = [0, 60_000, -60_000, -1_000_000_000_000];

fn get_roles(scenario: &Scenario) -> Vec<Role> {
    scenario.get_replicas(0).iter().map(|(_, replica)| replica.role).collect()
}

fn count_retained_histories(scenario: &Scenario, node: NodeId) -> usize {
    list_retained_histories(scenario.cluster.get_disk(node)).unwrap().len()
}

/// Settles a transfer within shard 0 through `node`, whichever other node leads too.
pub fn settle_through(scenario: &mut Scenario, node: NodeId) -> Vec<Transfer> {
    let transfers = scenario.create_transfers(0, 2, 1);
    let operation = create_transfer_operation(transfers.clone(), Wait::Saved);
    let call = scenario.send_to_node(node, 0, operation);
    assert!(scenario.wait_for_call(call).unwrap().is_settled());
    transfers
}

/// Replaces the random epoch of `command`.
pub fn set_epoch(command: &mut RecoveryCommand, epoch: u64) {
    command.plan.epoch = epoch;
    command.fences.iter_mut().for_each(|(_, fence)| fence.epoch = epoch);
}

/// Requires that shard 0 stops with both of its histories, and stays so.
#[track_caller]
pub fn assert_divergence(scenario: &mut Scenario) {
    scenario.advance(TIMEOUT);
    let replicas = scenario.get_replicas(0);
    assert_eq!(scenario.cluster.find_leader(0), None, "{:?}", get_roles(scenario));
    let diverged = replicas.iter().filter(|(_, replica)| replica.role == Role::Diverged);
    let mut epochs = Vec::from_iter(diverged.map(|(_, replica)| get_recovery_epoch(replica.term)));
    epochs.dedup();
    assert!(epochs.len() > 1, "expected two stopped epochs, but the replicas are {replicas:?}");
}

/// Recovers shard 0 with `--node`. Its epoch must then be the highest, and it must have `transfers`.
#[track_caller]
pub fn keep_history(scenario: &mut Scenario, node: NodeId, transfers: &[Transfer]) {
    let term_max = scenario.get_replicas(0).iter().map(|(_, it)| it.term).max().unwrap();
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, node).unwrap();
    assert!(get_recovery_epoch(scenario.get_replica(node, 0).term) > get_recovery_epoch(term_max));
    scenario.assert_replayed(transfers);
    assert_recovery(scenario);
}

fn wait_for_drill(scenario: &mut Scenario, clone: &RecoveredClone) {
    let drill_duration = clone.end_time.saturating_sub(scenario.get_time());
    scenario.advance(drill_duration);
}

/// Starts `clone` in its original's place, and requires that the live history keeps `transfers`.
#[track_caller]
fn assert_clone_replaces_nothing(
    scenario: &mut Scenario,
    clone: RecoveredClone,
    transfers: &[Transfer],
) {
    wait_for_drill(scenario, &clone);
    let (clone_node, live_nodes) = (clone.node, scenario.get_replica_nodes(0));
    let live_node = live_nodes.into_iter().rfind(|&it| it != clone_node);
    let shards = Vec::from_iter(clone.epochs.iter().map(|&(shard, _)| shard));
    scenario.expect_loss(shards, Loss::Overridden).unwrap();
    scenario.replace_with_clone(clone);
    assert_divergence(scenario);
    keep_history(scenario, live_node.unwrap(), transfers);
    scenario.advance(REPLACEMENT_DURATION);
    let has_replica = scenario.get_replicas(0).iter().any(|&(node, _)| node == clone_node);
    assert_eq!(has_replica, scenario.cluster.get_map().get_replica_nodes(0).contains(&clone_node));
}

#[test]
fn a_recovered_clone_replaces_nothing_whatever_its_clock_says() {
    for (offset_ms, index) in CLOCK_OFFSETS_MS.into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
        let mut scenario = Scenario::new(1, 3);
        let original = scenario.get_replica_nodes(0)[index];
        scenario.cluster.jump_clocks(original, offset_ms, Duration::ZERO);
        let clone = scenario.cluster.recover_clone(original);
        let transfers = scenario.settle_new_transfers(0, 1, 5);
        assert_clone_replaces_nothing(&mut scenario, clone, &transfers);
    }
}

#[test]
fn a_recovered_clone_of_several_shards_changes_neither_the_ledger_nor_the_map() {
    for (shard_count, node_count, restarts_nodes) in [(2, 3, false), (2, 3, true), (6, 7, false)] {
        for index in 0..3 {
            let mut scenario = Scenario::new(shard_count, node_count);
            scenario.settle_new_transfers(0, 1, 5);
            let clone = scenario.cluster.recover_clone(scenario.get_replica_nodes(0)[index]);
            let shards = Vec::from_iter(clone.epochs.iter().map(|&(shard, _)| shard));
            let mut transfers = scenario.settle_new_transfers(0, 1, 5);
            transfers.extend(scenario.settle_new_transfers(0, shard_count.into(), 5));
            let token = TokenInfo::new("later".into(), Scope::Read, [1; 32]);
            update_map(&mut scenario, |map| map.tokens.push(token.clone()));
            wait_for_drill(&mut scenario, &clone);
            for node in scenario.cluster.get_node_ids().filter(|_| restarts_nodes) {
                scenario.cluster.stop_node(node, Stop::Kill);
                scenario.cluster.start_node(node);
                scenario.assert_convergence();
            }

            scenario.expect_loss(shards.clone(), Loss::Overridden).unwrap();
            scenario.replace_with_clone(clone);
            assert_divergence(&mut scenario);
            scenario.expect_loss(shards.clone(), Loss::Overridden).unwrap();
            for shard in shards {
                let live_node = scenario.find_best_log(shard, |epoch| epoch == 0).unwrap();
                scenario.recover_shard_from(shard, live_node).unwrap();
            }
            scenario.assert_replayed(&transfers);
            assert_recovery(&mut scenario);
            wait_for_maps(&mut scenario, |map| map.tokens.contains(&token));
        }
    }
}

#[test]
fn a_recovered_clone_replaces_nothing_although_its_original_was_down() {
    let mut scenario = Scenario::new(1, 3);
    let [.., original] = scenario.get_replica_nodes(0);
    let clone = scenario.cluster.recover_clone(original);
    let transfers = scenario.settle_new_transfers(0, 1, 1);
    scenario.cluster.stop_node(original, Stop::Kill);
    assert_clone_replaces_nothing(&mut scenario, clone, &transfers);
}

#[test]
fn a_recovered_clone_replaces_nothing_after_all_replicas_have_restarted() {
    for stop in [Stop::Kill, Stop::PowerLoss] {
        let mut scenario = Scenario::new(1, 3);
        let clone = scenario.cluster.recover_clone(2);
        let transfers = scenario.settle_new_transfers(0, 1, 1);
        wait_for_drill(&mut scenario, &clone);
        (0..3).for_each(|node| scenario.cluster.stop_node(node, stop));
        (0..3).for_each(|node| scenario.cluster.start_node(node));
        scenario.assert_convergence();
        assert_clone_replaces_nothing(&mut scenario, clone, &transfers);
    }
}

#[test]
fn a_recovered_clone_that_returns_with_a_restart_of_all_nodes_replaces_nothing() {
    for stop in [Stop::Kill, Stop::PowerLoss] {
        let mut scenario = Scenario::new(1, 3);
        let [leader, follower, original] = scenario.get_replica_nodes(0);
        let clone = scenario.cluster.recover_clone(original);
        wait_for_drill(&mut scenario, &clone);
        let transfers = scenario.settle_new_transfers(0, 1, 5);
        scenario.expect_loss([0], Loss::Overridden).unwrap();
        (0..3).for_each(|node| scenario.cluster.stop_node(node, stop));
        scenario.advance(Duration::from_secs(1));
        scenario.replace_with_clone(clone);
        [leader, follower].into_iter().for_each(|node| scenario.cluster.start_node(node));
        assert_divergence(&mut scenario);
        keep_history(&mut scenario, follower, &transfers);
    }
}

#[test]
fn a_clone_of_a_replica_that_has_moved_replaces_nothing() {
    for (index, is_restarted) in [(0, false), (2, false), (2, true)] {
        let mut scenario = Scenario::new(1, 4);
        let mut nodes = scenario.get_replica_nodes(0);
        let spare = (0..4).find(|node| !nodes.contains(node)).unwrap();
        let original = std::mem::replace(&mut nodes[index], spare);
        let clone = scenario.cluster.recover_clone_after(original, 2 * REPLACEMENT_DURATION);
        update_map(&mut scenario, |map| map.placement[0] = nodes.to_vec());
        scenario.advance(REPLACEMENT_DURATION);
        assert!(scenario.get_replicas(0).iter().all(|&(node, _)| node != original));
        if is_restarted {
            scenario.cluster.stop_node(original, Stop::Kill);
            scenario.cluster.start_node(original);
        }
        let transfers = scenario.settle_new_transfers(0, 1, 5);
        assert_clone_replaces_nothing(&mut scenario, clone, &transfers);
    }
}

#[test]
fn a_recovered_clone_that_is_started_with_recover_is_rebuilt_and_stops_nothing() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, _, original] = scenario.get_replica_nodes(0);
    let clone = scenario.cluster.recover_clone(original);
    let transfers = scenario.settle_new_transfers(0, 1, 5);
    wait_for_drill(&mut scenario, &clone);
    scenario.cluster.set_isolated(original, true);
    scenario.replace_with_clone(clone);
    scenario.cluster.stop_node(original, Stop::Kill);
    scenario.cluster.set_isolated(original, false);
    scenario.cluster.recover_node(original);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
    assert_eq!(get_recovery_epoch(scenario.get_replica(leader, 0).term), 0);
    assert_eq!(count_retained_histories(&scenario, original), 1);
}

/// Recovers shard 0 on a node that is cut off from the working majority. Returns their leader and it.
pub fn recover_beside_majority(scenario: &mut Scenario) -> [NodeId; 2] {
    let [leader, _, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    scenario.advance(Duration::from_secs(3));
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    let command = scenario.plan_recovery(0, &[survivor]).unwrap();
    let response = scenario.run_recovery_command(&command).unwrap();
    assert!(matches!(response, Response::ShardRecovered(_)), "{response:?}");
    scenario.advance(Duration::from_secs(1));
    [leader, survivor]
}

#[test]
fn a_majority_that_a_recovery_missed_stops_the_shard_and_either_history_can_be_kept() {
    for (offset_ms, kept_index) in CLOCK_OFFSETS_MS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut scenario = Scenario::new(1, 3);
        let [.., survivor] = scenario.get_replica_nodes(0);
        scenario.cluster.jump_clocks(survivor, offset_ms, Duration::ZERO);
        let nodes = recover_beside_majority(&mut scenario);
        let transfers = nodes.map(|node| settle_through(&mut scenario, node));
        scenario.cluster.set_isolated(survivor, false);
        assert_divergence(&mut scenario);
        keep_history(&mut scenario, nodes[kept_index], &transfers[kept_index]);
        assert_eq!(count_retained_histories(&scenario, nodes[1 - kept_index]), 1);
    }
}

#[test]
fn an_idle_majority_does_not_replace_a_recovery_whose_clock_was_set_back_across_a_restart() {
    let mut scenario = Scenario::new(1, 3);
    scenario.advance(Duration::from_secs(20));
    let [.., survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    scenario.cluster.stop_node(survivor, Stop::Kill);
    scenario.cluster.jump_clocks(survivor, -10_000, Duration::ZERO);
    scenario.cluster.start_node(survivor);
    recover_beside_majority(&mut scenario);
    let transfers = settle_through(&mut scenario, survivor);
    scenario.cluster.set_isolated(survivor, false);
    assert_divergence(&mut scenario);
    keep_history(&mut scenario, survivor, &transfers);
}

/// The others have removed the replica, but its node still holds it.
#[test]
fn a_recovery_from_a_replica_that_missed_its_removal_stops_the_shard() {
    let mut scenario = Scenario::new(1, 4);
    let nodes @ [leader, follower, survivor] = scenario.get_replica_nodes(0);
    let spare = (0..4).find(|node| !nodes.contains(node)).unwrap();
    scenario.cluster.set_isolated(survivor, true);
    update_map(&mut scenario, |map| map.placement[0] = vec![leader, follower, spare]);
    scenario.advance(REPLACEMENT_DURATION);
    let voter_ids = scenario.get_replica(leader, 0).voter_ids;
    assert!(voter_ids.iter().all(|&id| get_replica_node(id) != survivor));
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    let command = scenario.plan_recovery(0, &[survivor]).unwrap();
    scenario.run_recovery_command(&command).unwrap();
    scenario.advance(Duration::from_secs(1));
    let transfers = settle_through(&mut scenario, survivor);
    scenario.cluster.set_isolated(survivor, false);
    assert_divergence(&mut scenario);
    keep_history(&mut scenario, survivor, &transfers);
}

/// Confirms a transfer on two nodes that then stop, and recovers shard 0 from the third, whose clock
/// is off by `offset_ms`. Returns the old leader, its follower and the third, and the transfer.
fn recover_beside_stopped_majority(
    scenario: &mut Scenario,
    offset_ms: i64,
) -> ([NodeId; 3], Vec<Transfer>) {
    let nodes @ [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    let transfers = settle_through(scenario, leader);
    scenario.advance(Duration::from_secs(1));
    [leader, follower].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.set_isolated(survivor, false);
    scenario.cluster.jump_clocks(survivor, offset_ms, Duration::ZERO);
    scenario.advance(Duration::from_secs(3));
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, survivor).unwrap();
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(survivor));
    (nodes, transfers)
}

#[test]
fn one_returning_replica_stops_nothing_and_is_rebuilt_once_the_other_is_empty_or_given_up() {
    let returns: [fn(&mut Cluster, NodeId); 2] = [Cluster::recover_node, |cluster, node| {
        cluster.get_disk(node).wipe();
        cluster.start_node(node);
    }];
    for (offset_ms, start) in CLOCK_OFFSETS_MS.into_iter().flat_map(|it| returns.map(|f| (it, f))) {
        let mut scenario = Scenario::new(1, 3);
        let ([leader, follower, survivor], _) =
            recover_beside_stopped_majority(&mut scenario, offset_ms);
        scenario.cluster.start_node(leader);
        scenario.advance(TIMEOUT);
        let transfers = settle_through(&mut scenario, survivor);
        // Both processes forget what they have heard.
        for node in [leader, survivor] {
            scenario.cluster.stop_node(node, Stop::Kill);
            scenario.cluster.start_node(node);
        }
        scenario.advance(TIMEOUT);
        assert_eq!(scenario.cluster.find_leader(0), Some(survivor));
        assert_eq!(scenario.get_replica(leader, 0).role, Role::Diverged);

        start(&mut scenario.cluster, follower);
        scenario.wait_until(Harness::is_healthy);
        scenario.assert_replayed(&transfers);
        assert_eq!(count_retained_histories(&scenario, leader), 1);
        assert_recovery(&mut scenario);
    }
}

#[test]
fn a_returning_replica_is_rebuilt_once_the_other_is_removed() {
    let mut scenario = Scenario::new(1, 4);
    let (nodes @ [leader, follower, survivor], _) =
        recover_beside_stopped_majority(&mut scenario, 0);
    let spare = (0..4).find(|node| !nodes.contains(node)).unwrap();
    scenario.cluster.start_node(leader);
    scenario.advance(Duration::from_secs(2));
    assert_eq!(scenario.get_replica(leader, 0).role, Role::Diverged);
    update_map(&mut scenario, |map| {
        map.placement[0] = vec![survivor, leader, spare];
        map.nodes[follower as usize].state = NodeState::Removed;
    });
    scenario.wait_until(Harness::is_healthy);
    assert_eq!(count_retained_histories(&scenario, leader), 1);
    assert_recovery(&mut scenario);
}

#[test]
fn a_returning_replica_that_the_operator_gives_up_is_rebuilt_while_the_other_is_down() {
    let mut scenario = Scenario::new(1, 3);
    let ([leader, follower, _], _) = recover_beside_stopped_majority(&mut scenario, 0);
    scenario.cluster.start_node(leader);
    scenario.advance(Duration::from_secs(2));
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.cluster.recover_node(leader);
    scenario.advance(REPLACEMENT_DURATION);
    assert!(matches!(scenario.get_replica(leader, 0).role, Role::Leader | Role::Follower));
    scenario.cluster.start_node(follower);
    scenario.wait_until(Harness::is_healthy);
    assert_eq!([leader, follower].map(|node| count_retained_histories(&scenario, node)), [1, 1]);
    assert_recovery(&mut scenario);
}

/// They may have confirmed the transfer before or after the recovery.
#[test]
fn two_returning_replicas_stop_the_shard_together_or_in_turn() {
    for (offset_ms, delay_s) in CLOCK_OFFSETS_MS.into_iter().flat_map(|it| [(it, 0), (it, 10)]) {
        let mut scenario = Scenario::new(1, 3);
        let ([leader, follower, _], transfers) =
            recover_beside_stopped_majority(&mut scenario, offset_ms);
        scenario.cluster.start_node(leader);
        scenario.advance(Duration::from_secs(delay_s));
        scenario.cluster.start_node(follower);
        assert_divergence(&mut scenario);
        keep_history(&mut scenario, leader, &transfers);
    }
}

/// The survivor had every commit, and the two have confirmed nothing since.
#[test]
#[should_panic(expected = "the two returning replicas have stopped the shard")]
fn known_issue_two_returning_replicas_stop_the_shard_although_they_confirmed_nothing() {
    let mut scenario = Scenario::new(1, 3);
    let [survivor, lost_nodes @ ..] = scenario.get_replica_nodes(0);
    scenario.settle_new_transfers(0, 2, 1);
    lost_nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.advance(Duration::from_secs(3));
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, survivor).unwrap();
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(survivor));
    for node in lost_nodes {
        scenario.cluster.start_node(node);
        scenario.advance(TIMEOUT);
    }
    let leader = scenario.cluster.find_leader(0);
    assert!(leader.is_some(), "the two returning replicas have stopped the shard");
}

#[test]
fn a_replica_that_missed_the_operators_choice_does_not_stop_the_shard_again() {
    let mut scenario = Scenario::new(1, 3);
    let ([leader, follower, survivor], _) =
        recover_beside_stopped_majority(&mut scenario, -600_000);
    [leader, follower].into_iter().for_each(|node| scenario.cluster.start_node(node));
    assert_divergence(&mut scenario);
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.recover_shard_from(0, survivor).unwrap();
    scenario.advance(REPLACEMENT_DURATION);
    [follower, survivor].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    (0..3).for_each(|node| scenario.cluster.start_node(node));
    scenario.wait_until(Harness::is_healthy);
    assert_eq!([leader, follower].map(|node| count_retained_histories(&scenario, node)), [1, 1]);
    assert_recovery(&mut scenario);
}

#[test]
fn a_replica_that_has_heard_of_a_recovery_does_not_serve_after_that_history_is_lost() {
    let mut scenario = Scenario::new(1, 3);
    let ([leader, follower, survivor], transfers) =
        recover_beside_stopped_majority(&mut scenario, 0);
    scenario.cluster.start_node(leader);
    scenario.advance(Duration::from_secs(2));
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    [leader, survivor].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.get_disk(survivor).wipe();
    (0..3).for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(TIMEOUT);
    assert_eq!(scenario.cluster.find_leader(0), None);
    keep_history(&mut scenario, follower, &transfers);
}

/// The second command reaches no node that knows of the first, so either epoch can be the higher.
#[test]
fn two_recoveries_that_know_nothing_of_each_other_stop_the_shard() {
    for (offset_ms, epochs) in [(0, [5, 6]), (0, [6, 5]), (-60_000, [5, 6]), (-60_000, [6, 5])] {
        for kept_index in 0..2 {
            let mut scenario = Scenario::new(1, 3);
            let [lost_node, nodes @ ..] = scenario.get_replica_nodes(0);
            (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
            scenario.cluster.jump_clocks(nodes[1], offset_ms, Duration::ZERO);
            let transfers = [0, 1].map(|index| {
                let node = nodes[index];
                scenario.expect_loss([0], Loss::Overridden).unwrap();
                scenario.cluster.start_node(node);
                scenario.advance(Duration::from_secs(3));
                let mut command = scenario.plan_recovery(0, &[node]).unwrap();
                set_epoch(&mut command, epochs[index]);
                scenario.run_recovery_command(&command).unwrap();
                scenario.advance(Duration::from_secs(1));
                let transfers = settle_through(&mut scenario, node);
                scenario.advance(Duration::from_secs(1));
                scenario.cluster.stop_node(node, Stop::Kill);
                transfers
            });
            [nodes[0], nodes[1], lost_node]
                .into_iter()
                .for_each(|it| scenario.cluster.start_node(it));
            assert_divergence(&mut scenario);
            keep_history(&mut scenario, nodes[kept_index], &transfers[kept_index]);
            assert_eq!(count_retained_histories(&scenario, nodes[1 - kept_index]), 1);
        }
    }
}

/// Up to 0.3.0, an epoch was the number of 32 ms steps since 2025.
#[test]
fn a_recovery_follows_an_epoch_that_was_taken_from_a_clock() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    [leader, follower].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.advance(Duration::from_secs(3));
    let (mut command, clock_epoch) = (scenario.plan_recovery(0, &[survivor]).unwrap(), 1 << 35);
    set_epoch(&mut command, clock_epoch);
    scenario.run_recovery_command(&command).unwrap();
    [leader, follower].into_iter().for_each(|node| scenario.cluster.recover_node(node));
    assert_recovery(&mut scenario);

    let transfers = scenario.settle_new_transfers(0, 1, 3);
    scenario.advance(Duration::from_secs(1));
    recover_from_survivor(&mut scenario, 0, survivor, [leader, follower]);
    assert!(get_recovery_epoch(scenario.get_replica(survivor, 0).term) > clock_epoch);
    scenario.assert_replayed(&transfers);
    assert_recovery(&mut scenario);
}

/// Repeats elections on a slow network until one has two candidates. Returns its winner and its loser.
fn run_contested_election(scenario: &mut Scenario) -> [NodeId; 2] {
    let latency = scenario.cluster.network.latency.clone();
    for _ in 0..200 {
        scenario.cluster.network.latency = Duration::from_millis(50)..=Duration::from_millis(350);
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
    let mut command = scenario.plan_recovery(1, &[last_node]).unwrap();
    set_epoch(&mut command, get_recovery_epoch(scenario.get_replica(first_node, 1).term) + 1);
    scenario.fence_replicas(&command).unwrap();
    scenario.cluster.send_request(last_node, command.create_recovery_request());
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

            let command = scenario.plan_recovery(shard, &[survivor]).unwrap();
            scenario.fence_replicas(&command).unwrap();
            scenario.cluster.send_request(survivor, command.create_recovery_request());
            // The node answers in the step that makes it the only voter.
            scenario.step_until(|harness| harness.get_replicas(shard)[0].1.voter_ids.len() == 1);
            scenario.cluster.stop_node(survivor, Stop::PowerLoss);
            scenario.cluster.start_node(survivor);
            lost_nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
            scenario.advance(Duration::from_secs(10));
            let leader = scenario.cluster.find_leader(shard);
            let term = leader.map(|leader| scenario.get_replica(leader, shard).term);
            assert_eq!(term.map(get_recovery_epoch), Some(command.plan.epoch), "restart {index}");
            assert_recovery(&mut scenario);
            scenario.assert_replayed(&transfers);
        }
    }
}

#[test]
fn two_recoveries_that_share_an_epoch_stop_the_shard() {
    let mut scenario = Scenario::new(1, 3);
    let [lost_node, nodes @ ..] = scenario.get_replica_nodes(0);
    scenario.expect_loss([0], Loss::Overridden).unwrap();
    scenario.cluster.stop_node(lost_node, Stop::Kill);
    scenario.cluster.set_isolated(nodes[0], true);
    scenario.advance(Duration::from_secs(3));
    for mut command in nodes.map(|node| scenario.plan_recovery(0, &[node]).unwrap()) {
        set_epoch(&mut command, 5);
        scenario.run_recovery_command(&command).unwrap();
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

    // The first recovery admits the other replicas before the second happens.
    scenario.cluster.set_isolated(former_member, true);
    for mut command in [leader, former_member].map(|it| scenario.plan_recovery(0, &[it]).unwrap()) {
        set_epoch(&mut command, 5);
        scenario.run_recovery_command(&command).unwrap();
        scenario.advance(Duration::from_secs(3));
    }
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
fn a_resend_returns_the_funds_that_the_recovery_account_replaced() {
    let mut scenario = Scenario::new(2, 6);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(survivor, true);
    let lost_transfers = scenario.settle_new_transfers(2, 0, 1);
    let transfer = scenario.create_transfer(0, 1, INITIAL_BALANCE + 1);
    scenario.settle_transfers(&[transfer]);
    recover_from_survivor(&mut scenario, 0, survivor, [leader, follower]);
    scenario.assert_replayed(&[transfer]);
    let get_state = |scenario: &Scenario| {
        let ledger = scenario.cluster.get_node(survivor).unwrap().get_ledger(0).unwrap();
        (ledger.get_account(0).unwrap().debt, ledger.capture_audit().unwrap().recovery_adjustment)
    };
    assert_eq!(get_state(&scenario), (1, 1));
    scenario.settle_transfers(&lost_transfers);
    scenario.advance(Duration::from_secs(1));
    assert_eq!(get_state(&scenario), (0, 0));
    let balances = [0, 1, 2].map(|account| scenario.get_balance(account));
    assert_eq!(balances, [0, 2 * INITIAL_BALANCE + 1, INITIAL_BALANCE - 1]);
}
