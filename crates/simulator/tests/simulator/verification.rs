//! What a shard does after restarts, reboots and the rollback of one disk.

use std::time::Duration;

use bursa_memory_storage::{CopyMode, DiskImage, MemoryDisk};
use bursa_protocol::{
    NodeId, NodeState, Request, Role, ShardHealth, ShardId, ShardSurvey, Transfer,
};
use bursa_simulator::{ClusterOptions, Harness, Stop, create_node_info};

use crate::membership::update_map;
use crate::restores::stop_during_move;
use crate::scenario::{Scenario, create_options};

pub fn stop_nodes(scenario: &mut Scenario, nodes: &[NodeId], stop: Stop) {
    nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, stop));
}

pub fn start_nodes(scenario: &mut Scenario, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| scenario.cluster.start_node(node));
}

/// Starts `node` on another machine with a copy of its files, and returns the original.
pub fn move_files(scenario: &mut Scenario, node: NodeId) -> DiskImage {
    scenario.cluster.stop_node(node, Stop::Reboot);
    let original = scenario.cluster.get_disk(node).get_image();
    scenario.cluster.get_disk(node).copy_image(original.clone());
    scenario.cluster.start_node(node);
    original
}

#[track_caller]
pub fn assert_no_leader(scenario: &mut Scenario, shard: ShardId) {
    scenario.advance(Duration::from_secs(10));
    assert_eq!(scenario.cluster.find_leader(shard), None, "shard {shard} has a leader");
}

/// Returns each awaited node with the node that it is to verify, and whether `resume-shard` applies.
fn survey_waits(scenario: &Scenario, shard: ShardId) -> (Vec<(NodeId, NodeId)>, bool) {
    let statuses = scenario.get_node_statuses();
    let survey = ShardSurvey::new(scenario.cluster.get_map(), shard, statuses.iter().flatten());
    let mut waits = Vec::from_iter(survey.list_verification_waits());
    waits.sort_unstable();
    (waits, survey.awaits_unreached_nodes())
}

/// Does what `resume-shard --lost-nodes` does.
pub fn declare_lost_nodes(scenario: &mut Scenario, shard: ShardId, lost_nodes: &[NodeId]) {
    for (node, _) in scenario.get_replicas(shard) {
        let request = Request::VerifyWithoutNodes { shard, lost_nodes: lost_nodes.into() };
        scenario.request_node(node, request).unwrap();
    }
}

fn create_paid_scenario(shard_count: u32, node_count: u32) -> (Scenario, Vec<Transfer>) {
    let mut scenario = Scenario::new(shard_count, node_count);
    let transfers = scenario.settle_new_transfers(0, 1, 40);
    (scenario, transfers)
}

#[test]
fn any_majority_serves_after_process_restarts_even_right_after_a_reboot() {
    for absent_node in 0..3 {
        let (mut scenario, transfers) = create_paid_scenario(2, 3);
        stop_nodes(&mut scenario, &[0, 1, 2], Stop::PowerLoss);
        start_nodes(&mut scenario, &[0, 1, 2]);
        scenario.step_until(Harness::is_healthy);
        for _ in 0..3 {
            stop_nodes(&mut scenario, &[0, 1, 2], Stop::Kill);
            start_nodes(&mut scenario, &Vec::from_iter((0..3).filter(|&it| it != absent_node)));
            scenario.assert_replayed(&transfers);
        }
    }
}

#[test]
fn the_reboot_of_a_follower_costs_no_election_and_no_replica() {
    for stop in [Stop::Reboot, Stop::PowerLoss] {
        let (mut scenario, _) = create_paid_scenario(1, 3);
        let [leader, follower, _] = scenario.get_replica_nodes(0);
        let before = scenario.get_replica(leader, 0);
        scenario.cluster.stop_node(follower, stop);
        scenario.settle_new_transfers(0, 1, 8);
        scenario.cluster.start_node(follower);
        assert!(scenario.wait_until(Harness::is_healthy) < Duration::from_secs(1));
        let after = scenario.get_replica(leader, 0);
        assert_eq!((after.role, after.term), (Role::Leader, before.term));
        assert_eq!(after.voter_ids, before.voter_ids);
    }
}

/// The followers see no closed connection, and learn of the restart from the registration.
#[test]
fn a_leader_that_reboots_is_replaced_within_an_election_timeout() {
    let (mut scenario, transfers) = create_paid_scenario(1, 3);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(leader, Stop::PowerLoss);
    scenario.cluster.start_node(leader);
    let delay = scenario.wait_until(|harness| harness.cluster.find_leader(0).is_some());
    assert!(delay < Duration::from_millis(700), "the election took {delay:?}");
    scenario.assert_replayed(&transfers);
}

#[test]
fn a_cluster_resumes_by_itself_after_a_power_loss_even_if_one_node_returns_empty() {
    for node_count in [1, 2, 3, 4, 7] {
        let nodes = Vec::from_iter(0..node_count);
        let empty_nodes = nodes.iter().copied().filter(|_| node_count >= 3).map(Some);
        for empty_node in empty_nodes.chain([None]) {
            let (mut scenario, transfers) = create_paid_scenario(3, node_count);
            stop_nodes(&mut scenario, &nodes, Stop::PowerLoss);
            empty_node.into_iter().for_each(|node| scenario.cluster.get_disk(node).wipe());
            start_nodes(&mut scenario, &nodes);
            scenario.assert_replayed(&transfers);
            scenario.assert_convergence();
        }
    }
}

/// One node returns with its disk, empty, or with an image from before the move.
#[test]
fn a_power_loss_at_any_step_of_a_replica_move_needs_no_operator_and_loses_nothing() {
    let faults = (0..4).flat_map(|node| [Some((node, false)), Some((node, true))]);
    for fault in faults.chain([None]) {
        for change_count in 1.. {
            let mut scenario = Scenario::new(1, 4);
            let fault = fault.map(|(node, has_image)| {
                (node, has_image.then(|| scenario.cluster.get_disk(node).get_image()))
            });
            let Some(transfers) = stop_during_move(&mut scenario, change_count, Stop::PowerLoss)
            else {
                assert!(change_count > 6, "the move ended at change_count {change_count}");
                break;
            };
            if let Some((node, image)) = fault {
                scenario.cluster.get_disk(node).restore_image(image.unwrap_or_default());
            }
            start_nodes(&mut scenario, &[0, 1, 2, 3]);
            scenario.assert_replayed(&transfers);
            scenario.assert_convergence();
        }
    }
}

/// Of the image's three voters, one has kept that membership, and one has left and deleted its state.
#[test]
fn an_image_from_before_two_moves_does_not_serve_with_a_former_voter() {
    let mut scenario = Scenario::new(1, 5);
    let [restored, former, departed] = scenario.get_replica_nodes(0);
    let current = Vec::from_iter((0..5).filter(|it| ![restored, former, departed].contains(it)));
    let image = scenario.cluster.get_disk(restored).get_image();
    scenario.cluster.stop_node(former, Stop::Kill);
    update_map(&mut scenario, |map| map.placement[0] = vec![restored, current[0], current[1]]);
    scenario.wait_until(|harness| harness.get_replicas(0).iter().all(|it| it.0 != departed));
    let transfers = scenario.settle_new_transfers(0, 1, 8);

    stop_nodes(&mut scenario, &[restored, current[0], current[1]], Stop::Reboot);
    scenario.cluster.get_disk(restored).restore_image(image);
    start_nodes(&mut scenario, &[restored, former]);
    assert_no_leader(&mut scenario, 0);
    start_nodes(&mut scenario, &current);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

#[test]
fn a_reboot_beside_a_stopped_voter_waits_until_that_node_starts_even_empty() {
    for is_empty in [false, true] {
        let (mut scenario, transfers) = create_paid_scenario(1, 3);
        scenario.cluster.stop_node(2, Stop::PowerLoss);
        scenario.cluster.stop_node(0, Stop::Reboot);
        scenario.cluster.start_node(0);
        scenario.advance(Duration::from_secs(600));
        assert_no_leader(&mut scenario, 0);
        assert_eq!(survey_waits(&scenario, 0), (vec![(2, 0)], true));
        if is_empty {
            scenario.cluster.get_disk(2).wipe();
        }
        scenario.cluster.start_node(2);
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

#[test]
fn only_the_shards_of_a_dead_node_need_an_operator_after_a_power_loss_and_none_is_rewound() {
    let (mut scenario, transfers) = create_paid_scenario(4, 7);
    let dead_node = scenario.get_replica_nodes(0)[0];
    let nodes = Vec::from_iter(0..7);
    stop_nodes(&mut scenario, &nodes, Stop::PowerLoss);
    start_nodes(&mut scenario, &Vec::from_iter((0..7).filter(|&node| node != dead_node)));
    scenario.advance(Duration::from_secs(10));
    let map = scenario.cluster.get_map().clone();
    let waiting_shards = Vec::from_iter(map.get_assigned_shards(dead_node));
    assert!(waiting_shards.len() < 4);
    for shard in 0..4 {
        let is_waiting = waiting_shards.contains(&shard);
        assert_eq!(survey_waits(&scenario, shard).1, is_waiting, "shard {shard}");
        match is_waiting {
            true => assert_eq!(scenario.cluster.find_leader(shard), None),
            // Each of four shards is a witness of the others.
            false => {
                assert_eq!(scenario.get_health().shards[shard as usize], ShardHealth::Refusing)
            }
        }
    }
    waiting_shards.iter().for_each(|&it| declare_lost_nodes(&mut scenario, it, &[dead_node]));
    scenario.assert_replayed(&transfers);
    (0..4).for_each(|account| drop(scenario.settle_new_transfers(account, account + 4, 1)));

    // The replica that was declared lost is fenced, and is rebuilt if it does return.
    let former_ids = scenario.get_replicas(0)[0].1.voter_ids.clone();
    scenario.cluster.start_node(dead_node);
    scenario.assert_convergence();
    assert_ne!(scenario.get_replica(dead_node, 0).voter_ids, former_ids);
}

#[test]
fn a_volume_that_is_mounted_late_ends_the_verification_that_its_absence_blocked() {
    for is_other_disk_lost in [false, true] {
        let (mut scenario, transfers) = create_paid_scenario(2, 3);
        stop_nodes(&mut scenario, &[0, 1, 2], Stop::PowerLoss);
        let volumes = [0, 1].map(|node| (node, scenario.cluster.get_disk(node).get_image()));
        [0, 1].into_iter().for_each(|node| scenario.cluster.get_disk(node).wipe());
        start_nodes(&mut scenario, &[0, 1, 2]);
        assert_no_leader(&mut scenario, 0);

        stop_nodes(&mut scenario, &[0, 1], Stop::Kill);
        for (node, volume) in volumes.into_iter().take(if is_other_disk_lost { 1 } else { 2 }) {
            scenario.cluster.get_disk(node).restore_image(volume);
        }
        start_nodes(&mut scenario, &[0, 1]);
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

#[test]
fn a_node_that_was_removed_is_not_waited_for() {
    let mut scenario = Scenario::new(2, 6);
    let transfers = scenario.settle_new_transfers(1, 3, 8);
    let [dead_node, rebooted, _] = scenario.get_replica_nodes(1);
    let successor = scenario.get_replica_nodes(0)[0];
    stop_nodes(&mut scenario, &[dead_node, rebooted], Stop::PowerLoss);
    scenario.cluster.start_node(rebooted);
    assert_no_leader(&mut scenario, 1);
    update_map(&mut scenario, |map| {
        map.nodes[dead_node as usize].state = NodeState::Removed;
        map.placement[1].retain(|&node| node != dead_node);
        map.placement[1].push(successor);
    });
    scenario.assert_replayed(&transfers);
}

#[test]
fn lost_nodes_do_not_verify_a_minority_or_a_stale_replica() {
    for is_stale in [false, true] {
        let (mut scenario, transfers) = create_paid_scenario(1, 3);
        stop_nodes(&mut scenario, &[0, 1, 2], Stop::Reboot);
        let lost_nodes = if is_stale { &[2][..] } else { &[1, 2] };
        if is_stale {
            move_files(&mut scenario, 1);
        }
        scenario.cluster.start_node(0);
        assert_no_leader(&mut scenario, 0);
        assert!(!survey_waits(&scenario, 0).1);
        declare_lost_nodes(&mut scenario, 0, lost_nodes);
        assert_no_leader(&mut scenario, 0);
        start_nodes(&mut scenario, lost_nodes);
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

#[test]
fn trusted_disks_serve_with_any_majority_after_a_power_loss_unless_one_is_a_copy() {
    let mut options = create_options(1, 3);
    options.node.trusts_rebooted_disks = true;
    let mut scenario = Scenario::with_options(options);
    let transfers = scenario.settle_new_transfers(0, 1, 8);
    stop_nodes(&mut scenario, &[0, 1, 2], Stop::PowerLoss);
    start_nodes(&mut scenario, &[0, 1]);
    scenario.assert_replayed(&transfers);
    move_files(&mut scenario, 0);
    assert_no_leader(&mut scenario, 0);
}

#[test]
fn one_stale_disk_of_two_catches_up() {
    for node in 0..2 {
        let mut scenario = Scenario::new(1, 2);
        let image = scenario.cluster.get_disk(node).get_image();
        let transfers = scenario.settle_new_transfers(0, 1, 40);
        scenario.cluster.stop_node(node, Stop::Reboot);
        scenario.cluster.get_disk(node).copy_image(image);
        scenario.cluster.start_node(node);
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

#[test]
fn a_single_node_waits_only_if_it_is_stale() {
    let (mut scenario, transfers) = create_paid_scenario(1, 1);
    scenario.cluster.stop_node(0, Stop::PowerLoss);
    scenario.cluster.start_node(0);
    assert!(scenario.wait_until(Harness::is_healthy) < Duration::from_millis(500));
    scenario.assert_replayed(&transfers);
    move_files(&mut scenario, 0);
    assert_no_leader(&mut scenario, 0);
    assert!(scenario.plan_recovery(0, &[0]).unwrap().plan.is_lossless);
}

/// The floor comes from an entry that only the old leader had, which then loses its disk.
#[test]
fn a_floor_that_nobody_holds_any_more_is_lowered() {
    let (mut scenario, transfers) = create_paid_scenario(1, 3);
    let [leader, first, second] = scenario.get_replica_nodes(0);
    scenario.cluster.network.control_only_sender = Some(leader);
    scenario.advance(Duration::from_millis(300));
    stop_nodes(&mut scenario, &[0, 1, 2], Stop::PowerLoss);
    start_nodes(&mut scenario, &[0, 1, 2]);
    let is_below_floor = |harness: &Harness, node| {
        let replicas = harness.get_replicas(0);
        let end = replicas.iter().find(|it| it.0 == node).and_then(|it| it.1.log_end);
        end.is_some_and(|end| end.vote_floor > Some(end.last_entry))
    };
    scenario.step_until(|it| is_below_floor(it, first) && is_below_floor(it, second));
    scenario.cluster.stop_node(leader, Stop::PowerLoss);
    scenario.cluster.network.clear_faults();
    assert_no_leader(&mut scenario, 0);
    assert!(survey_waits(&scenario, 0).1);
    scenario.cluster.get_disk(leader).wipe();
    scenario.cluster.start_node(leader);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// Nodes 0 and 1 commit transfers while node 2 is down. Both lose power, and `restore` rolls node 0
/// back. Nodes 0 and 2 must then wait for node 1.
#[track_caller]
fn assert_rollback_loses_nothing(mut scenario: Scenario, restore: impl FnOnce(&mut Scenario)) {
    scenario.cluster.stop_node(2, Stop::Kill);
    let transfers = scenario.settle_new_transfers(0, 2, 8);
    stop_nodes(&mut scenario, &[0, 1], Stop::PowerLoss);
    restore(&mut scenario);
    start_nodes(&mut scenario, &[0, 2]);
    assert_no_leader(&mut scenario, 0);
    start_nodes(&mut scenario, &[1]);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// Node 2 is down since before the copy, so nodes 0 and 2 hold what a power loss at that time leaves.
fn assert_unseen_rollback_loses_nothing(seed: u64, restore: impl FnOnce(&MemoryDisk, DiskImage)) {
    let mut scenario = Scenario::with_options(ClusterOptions { seed, ..create_options(1, 3) });
    scenario.cluster.stop_node(2, Stop::Kill);
    scenario.settle_new_transfers(0, 1, 8);
    let image = scenario.cluster.get_disk(0).get_image();
    assert_rollback_loses_nothing(scenario, |it| restore(it.cluster.get_disk(0), image));
}

#[test]
fn a_disk_image_waits_for_the_only_other_holder_of_a_commit() {
    assert_unseen_rollback_loses_nothing(1, MemoryDisk::restore_image);
}

#[test]
fn an_overwrite_after_a_power_loss_waits_for_the_only_other_holder_of_a_commit() {
    let mode = CopyMode { is_in_place: true, skips_unchanged: false, deletes_others: true };
    for seed in 0..200 {
        let overwrite = |disk: &MemoryDisk, copy| disk.copy_files(&copy, mode, |_| true);
        assert_unseen_rollback_loses_nothing(seed, overwrite);
    }
}

#[test]
fn the_original_of_moved_files_is_not_trusted() {
    for (move_count, has_node_file) in [(1, true), (3, true), (20, true), (1, false)] {
        let mut scenario = Scenario::new(1, 3);
        let original = move_files(&mut scenario, 0);
        if !has_node_file {
            scenario.cluster.stop_node(0, Stop::Kill);
            scenario.cluster.get_disk(0).lose_file("node");
            scenario.cluster.start_node(0);
        }
        for _ in 1..move_count {
            scenario.wait_until(Harness::is_healthy);
            move_files(&mut scenario, 0);
        }
        scenario.wait_until(Harness::is_healthy);
        assert_rollback_loses_nothing(scenario, |it| {
            it.cluster.get_disk(0).restore_image(original)
        });
    }
}

/// A start with no free byte can store neither its WAL nonce nor a state record.
#[test]
fn no_restarts_hide_a_rollback_even_on_a_full_disk() {
    for (restart_count, uptime_ms) in [(1, 3000), (5, 1500), (300, 20)] {
        for stop in [Stop::Kill, Stop::PowerLoss] {
            for capacity_bytes in [None, Some(0)] {
                let scenario = Scenario::new(1, 3);
                let image = scenario.cluster.get_disk(0).get_image();
                assert_rollback_loses_nothing(scenario, |scenario| {
                    scenario.cluster.get_disk(0).restore_image(image);
                    scenario.cluster.get_disk(0).set_capacity(capacity_bytes);
                    for _ in 0..restart_count {
                        scenario.cluster.start_node(0);
                        scenario.advance(Duration::from_millis(uptime_ms));
                        scenario.cluster.stop_node(0, stop);
                    }
                    scenario.cluster.get_disk(0).set_capacity(None);
                });
            }
        }
    }
}

#[test]
fn a_cluster_that_reboots_on_full_disks_is_verified_and_answers() {
    let mut scenario =
        Scenario::with_options(ClusterOptions { node: Default::default(), ..create_options(1, 3) });
    scenario.settle_new_transfers(0, 1, 8);
    let balance = scenario.get_balance(1);
    scenario.advance(Duration::from_secs(1));
    stop_nodes(&mut scenario, &[0, 1, 2], Stop::Reboot);
    for node in 0..3 {
        let disk = scenario.cluster.get_disk(node);
        disk.set_capacity(Some(disk.get_used_bytes()));
    }
    start_nodes(&mut scenario, &[0, 1, 2]);
    assert_eq!(scenario.get_balance(1), balance);
}

#[test]
fn two_voters_that_cannot_write_their_node_files_serve_after_a_restart() {
    let mut scenario = Scenario::new(1, 3);
    stop_nodes(&mut scenario, &[0, 1, 2], Stop::Kill);
    (0..2).for_each(|node| scenario.cluster.get_disk(node).set_failing_prefix(Some("node")));
    start_nodes(&mut scenario, &[0, 1]);
    scenario.settle_new_transfers(0, 1, 1);
    (0..2).for_each(|node| scenario.cluster.get_disk(node).set_failing_prefix(None));
    scenario.advance(Duration::from_secs(2));
    scenario.settle_new_transfers(0, 1, 1);
    start_nodes(&mut scenario, &[2]);
    scenario.assert_convergence();
}

/// Moves the follower twice while the leader is paused. The first move can leave a learner, whose
/// removal the leader logs at the start of the second.
#[test]
fn a_moved_voter_of_two_resumes_beside_the_uncommitted_removal_of_a_learner() {
    let mut scenario = Scenario::new(1, 2);
    let leader = scenario.cluster.find_leader(0).unwrap();
    let follower = 1 - leader;
    scenario.cluster.set_paused(leader, true);
    move_files(&mut scenario, follower);
    scenario.advance(Duration::from_secs(5));
    scenario.cluster.set_paused(leader, false);
    let transfers = scenario.settle_new_transfers(0, 1, 1);

    scenario.cluster.set_paused(leader, true);
    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.advance(Duration::from_secs(5));
    scenario.cluster.set_paused(leader, false);
    scenario.advance(Duration::from_millis(200));
    move_files(&mut scenario, follower);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// If the learner is caught up, the leader logs its promotion while the follower is down.
#[test]
fn a_moved_voter_of_two_resumes_beside_a_learner_or_its_uncommitted_promotion() {
    for is_caught_up in [false, true] {
        let (mut scenario, transfers) = create_paid_scenario(1, 2);
        let follower = 1 - scenario.cluster.find_leader(0).unwrap();
        update_map(&mut scenario, |map| map.nodes.push(create_node_info(2)));
        scenario.step_until(|it| {
            let replicas = it.get_replicas(0);
            let mut members = replicas.iter().flat_map(|(_, replica)| &replica.members);
            members.any(|member| !member.voter && member.caught_up == is_caught_up)
        });
        scenario.cluster.stop_node(follower, Stop::Kill);
        scenario.cluster.set_paused(2, !is_caught_up);
        scenario.advance(Duration::from_secs(2));
        move_files(&mut scenario, follower);
        scenario.cluster.set_paused(2, false);
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

#[test]
fn the_first_node_of_a_grown_cluster_rejoins_with_an_empty_disk() {
    let (mut scenario, transfers) = create_paid_scenario(2, 1);
    update_map(&mut scenario, |map| map.nodes.extend((1..3).map(create_node_info)));
    scenario.wait_until(Harness::is_healthy);
    scenario.cluster.stop_node(0, Stop::Kill);
    scenario.cluster.get_disk(0).wipe();
    for _ in 0..2 {
        scenario.cluster.stop_node(0, Stop::Kill);
        scenario.cluster.start_node(0);
        scenario.advance(Duration::from_millis(1));
    }
    scenario.wait_until(Harness::is_healthy);
    scenario.assert_replayed(&transfers);
}
