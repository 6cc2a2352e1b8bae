//! Restored files, and rollbacks that no verification covers: of several disks, or of trusted ones.

use std::time::Duration;

use bursa_memory_storage::{CopyMode, DiskImage, MemoryDisk};
use bursa_protocol::{
    ClusterMap, NodeId, NodeState, Operation, Response, Role, ShardHealth, ShardId, Transfer, Wait,
};
use bursa_simulator::{
    ClusterOptions, Harness, Loss, Stop, create_node_info, create_transfer_operation,
};
use bursa_storage::{read_mirrored_file, write_file};

use crate::membership::update_map;
use crate::scenario::{INITIAL_BALANCE, Scenario, TIMEOUT, create_options};
use crate::verification::{assert_no_leader, move_files, start_nodes, stop_nodes};

const IN_PLACE: CopyMode =
    CopyMode { is_in_place: true, skips_unchanged: true, deletes_others: true };

/// With `trust_rebooted_disks`, one image does what otherwise takes a majority of them.
fn create_trusting_options(node_count: u32) -> ClusterOptions {
    let mut options = create_options(1, node_count);
    options.node.trusts_rebooted_disks = true;
    options
}

/// A has restarted from `restore`, and C with it. Only B, which is down, has seen A commit.
struct UnseenCommit {
    scenario: Scenario,
    nodes: [NodeId; 3],
    transfers: Vec<Transfer>,
}

impl UnseenCommit {
    fn new(
        transfer_count: usize,
        stop: Stop,
        restore: impl FnOnce(&MemoryDisk, DiskImage),
    ) -> Self {
        Self::with_options(create_options(1, 3), transfer_count, stop, restore)
    }

    fn with_options(
        options: ClusterOptions,
        transfer_count: usize,
        stop: Stop,
        restore: impl FnOnce(&MemoryDisk, DiskImage),
    ) -> Self {
        let mut scenario = Scenario::with_options(options);
        let nodes @ [a, b, c] = scenario.get_replica_nodes(0);
        scenario.settle_new_transfers(0, 1, 40);
        scenario.cluster.stop_node(c, Stop::Kill);
        let image = scenario.cluster.get_disk(a).get_image();
        let transfers = scenario.settle_new_transfers(0, 2, transfer_count);
        if transfer_count > 1 {
            // B learns of the commits, and A's node file passes the image.
            scenario.advance(Duration::from_secs(1));
        }
        scenario.cluster.stop_node(a, stop);
        scenario.cluster.stop_node(b, Stop::Kill);
        restore(scenario.cluster.get_disk(a), image);
        scenario.cluster.start_node(a);
        scenario.cluster.start_node(c);
        Self { scenario, nodes, transfers }
    }

    /// Requires that A and C elect no leader without the transfers.
    #[track_caller]
    fn assert_nothing_is_lost(mut self) {
        self.scenario.advance(Duration::from_secs(5));
        self.scenario.cluster.start_node(self.nodes[1]);
        self.scenario.assert_replayed(&self.transfers);
        self.scenario.assert_convergence();
    }
}

#[test]
fn no_tool_restores_files_unnoticed() {
    for mode in CopyMode::list_all() {
        for (transfer_count, stop) in
            [(1, Stop::Kill), (100, Stop::Kill), (1, Stop::PowerLoss), (100, Stop::PowerLoss)]
        {
            let commit = UnseenCommit::new(transfer_count, stop, |disk, image| {
                disk.copy_files(&image, mode, |_| true)
            });
            assert_eq!(commit.scenario.get_replica(commit.nodes[0], 0).role, Role::Recovering);
            commit.assert_nothing_is_lost();
        }
    }
}

#[test]
fn no_subset_of_files_is_restored_at_a_loss() {
    let prefixes = ["wal-bounds", "wal-0", "node", "snapshot-"];
    for subset in 1..1 << prefixes.len() {
        let is_selected = |file: &str| {
            (0..)
                .zip(prefixes)
                .any(|(bit, prefix)| subset >> bit & 1 == 1 && file.starts_with(prefix))
        };
        for transfer_count in [1, 400] {
            let restore = |disk: &MemoryDisk, image| disk.copy_files(&image, IN_PLACE, is_selected);
            UnseenCommit::new(transfer_count, Stop::Kill, restore).assert_nothing_is_lost();
        }
    }
}

/// Nothing on A's disk reveals an image, so A and C go on without the transfers.
#[test]
fn a_peer_that_returns_with_lost_commits_stops_the_shard_until_it_is_recovered() {
    // The more that A and C commit, the less of B's history is left in their logs.
    for later_count in [0, 8, 1_000] {
        let UnseenCommit { mut scenario, nodes: [_, b, _], transfers } = UnseenCommit::with_options(
            create_trusting_options(3),
            100,
            Stop::Reboot,
            MemoryDisk::restore_image,
        );
        scenario.expect_loss([0], Loss::Unnoticed).unwrap();
        assert_eq!(scenario.get_balance(2), INITIAL_BALANCE);
        scenario.settle_new_transfers(0, 3, later_count);
        scenario.cluster.start_node(b);
        let is_diverged =
            |harness: &Harness| harness.get_health().shards == [ShardHealth::Diverged];
        assert!(scenario.wait_until(is_diverged) < Duration::from_secs(3));

        for node in scenario.cluster.get_node_ids() {
            scenario.cluster.stop_node(node, Stop::PowerLoss);
            scenario.cluster.start_node(node);
        }
        scenario.advance(Duration::from_secs(10));
        assert!(is_diverged(&scenario));
        assert_eq!(scenario.get_replica(b, 0).event_count, 140);

        scenario.recover_shard_from(0, b).unwrap();
        scenario.verify_recovery(TIMEOUT).unwrap();
        scenario.assert_replayed(&transfers);
    }
}

/// Only B holds the transfers, and its reply to A's verification is later than an election with C.
#[test]
fn a_rolled_back_node_does_not_vote_before_a_slow_peer_has_answered() {
    let mut scenario = Scenario::new(1, 3);
    let [a, b, c] = scenario.get_replica_nodes(0);
    scenario.cluster.set_isolated(c, true);
    let image = scenario.cluster.get_disk(a).get_image();
    let transfers = scenario.settle_new_transfers(0, 2, 16);
    scenario.advance(Duration::from_secs(2));

    scenario.cluster.set_isolated(c, false);
    scenario.cluster.set_isolated(b, true);
    restart_with(&mut scenario, a, |disk| disk.restore_image(image));
    scenario.advance(Duration::from_millis(700));
    assert_eq!(scenario.cluster.find_leader(0), None);
    scenario.cluster.set_isolated(b, false);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// The lost history has a term that A wins again, so its entries have the positions of new ones.
#[test]
fn lost_commits_are_detected_in_a_term_that_is_led_twice() {
    for (log_cache_bytes, later_count) in [(1 << 20, 200), (1 << 10, 200), (1 << 20, 0)] {
        let mut options = create_trusting_options(3);
        options.node.log_cache_bytes = log_cache_bytes;
        let mut scenario = Scenario::with_options(options);
        let [a, b, c] = scenario.get_replica_nodes(0);
        scenario.settle_new_transfers(0, 1, 8);
        scenario.advance(Duration::from_millis(20));
        [a, b, c].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
        let image = scenario.cluster.get_disk(a).get_image();
        [a, b].into_iter().for_each(|node| scenario.cluster.start_node(node));
        scenario.settle_new_transfers(0, 2, 16);
        scenario.advance(Duration::from_millis(300));
        let lost_term = scenario.get_replica(a, 0).term;
        scenario.cluster.set_isolated(b, true);

        scenario.cluster.stop_node(a, Stop::Reboot);
        scenario.cluster.get_disk(a).restore_image(image);
        scenario.expect_loss([0], Loss::Unnoticed).unwrap();
        [a, c].into_iter().for_each(|node| scenario.cluster.start_node(node));
        scenario.settle_new_transfers(0, 3, 1 + later_count);
        assert_eq!(scenario.get_replica(c, 0).term, lost_term);
        scenario.cluster.set_isolated(b, false);
        scenario.wait_until(|harness| harness.get_health().shards == [ShardHealth::Diverged]);
    }
}

/// B has confirmed A as leader, and A wins the same term again before that confirmation expires.
/// Returns `None` if the term does not repeat.
fn repeat_term_after_rollback(
    image_delay: Duration,
    entry_count: usize,
    is_close_reported: bool,
) -> Option<Scenario> {
    let mut scenario = Scenario::with_options(create_trusting_options(3));
    let [a, b, c] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(a, Stop::Kill);
    scenario.settle_new_transfers(0, 1, 8);
    scenario.cluster.start_node(a);
    scenario.advance(image_delay);
    assert_eq!(scenario.cluster.find_leader(0), Some(b));

    let images = [a, c].map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    [a, c].into_iter().for_each(|node| scenario.cluster.report_peer_down(node, b));
    scenario.advance(Duration::from_millis(20));
    if scenario.cluster.find_leader(0) != Some(a) {
        return None;
    }
    for transfer in scenario.create_transfers(0, 2, entry_count) {
        scenario.send_to_node(a, 0, create_transfer_operation(vec![transfer], Wait::Saved));
        scenario.advance(Duration::from_millis(5));
    }
    let lost_term = scenario.get_replica(b, 0).term;

    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    for (node, image) in images {
        scenario.cluster.network.set_blocked(node, b, !is_close_reported);
        restart_with(&mut scenario, node, |disk| disk.restore_image(image));
        scenario.cluster.network.set_blocked(node, b, false);
    }
    let deadline = scenario.get_time() + Duration::from_millis(100);
    scenario.step_until(|harness| {
        harness.cluster.find_leader(0).is_some() || harness.get_time() >= deadline
    });
    let leader = (scenario.cluster.find_leader(0), scenario.get_replica(a, 0).term);
    (leader == (Some(a), lost_term)).then_some(scenario)
}

fn list_repeated_terms(entry_count: usize, is_close_reported: bool) -> Vec<Scenario> {
    let image_delays = (500..700).step_by(2).map(Duration::from_millis);
    let scenarios: Vec<_> = image_delays
        .filter_map(|delay| repeat_term_after_rollback(delay, entry_count, is_close_reported))
        .collect();
    assert!(
        !scenarios.is_empty(),
        "no term repeated with entry_count {entry_count}, is_close_reported {is_close_reported}"
    );
    scenarios
}

/// With one entry, B does not know that it is committed.
#[test]
fn lost_commits_are_detected_when_a_leader_wins_its_term_again_immediately() {
    for (entry_count, is_close_reported) in [(1, true), (3, true), (3, false)] {
        for mut scenario in list_repeated_terms(entry_count, is_close_reported) {
            scenario.wait_until(|harness| harness.get_health().shards == [ShardHealth::Diverged]);
        }
    }
}

/// B does not know that its last entry is committed. It is cut off while A commits another at that
/// position, and while `continue_history` runs.
fn assert_lost_commit_is_detected_after(continue_history: fn(&mut Scenario, NodeId)) {
    for mut scenario in list_repeated_terms(1, true) {
        let [a, b, _] = scenario.cluster.get_map().get_replica_nodes(0).try_into().unwrap();
        scenario.cluster.set_isolated(b, true);
        scenario.settle_new_transfers(0, 3, 2);
        continue_history(&mut scenario, a);
        scenario.cluster.set_isolated(b, false);
        scenario.wait_until(|harness| harness.get_health().shards == [ShardHealth::Diverged]);
    }
}

#[test]
fn a_lost_commit_of_a_repeated_term_is_detected_in_a_later_term() {
    assert_lost_commit_is_detected_after(|scenario, leader| {
        restart_with(scenario, leader, |_| {});
        scenario.settle_new_transfers(0, 3, 1);
    });
}

#[test]
fn a_lost_commit_of_a_repeated_term_is_detected_after_the_leader_has_trimmed_its_log() {
    assert_lost_commit_is_detected_after(|scenario, _| {
        scenario.settle_new_transfers(0, 3, 1_000);
        scenario.advance(Duration::from_secs(2));
    });
}

#[test]
fn a_peer_that_was_replaced_while_absent_still_reports_lost_commits() {
    let mut options = create_trusting_options(4);
    options.node.dead_node_timeout = Duration::from_secs(8);
    let mut scenario = Scenario::with_options(options);
    let [a, b, _] = scenario.get_replica_nodes(0);
    let absent_nodes = Vec::from_iter((0..4).filter(|node| ![a, b].contains(node)));
    absent_nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
    let image = scenario.cluster.get_disk(a).get_image();
    scenario.settle_new_transfers(0, 2, 16);
    scenario.advance(Duration::from_millis(300));
    scenario.cluster.stop_node(b, Stop::Kill);
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    restart_with(&mut scenario, a, |disk| disk.restore_image(image));
    absent_nodes.iter().for_each(|&node| scenario.cluster.start_node(node));
    scenario.wait_until(|harness| {
        !harness.cluster.get_map().get_replica_nodes(0).contains(&b)
            && harness.find_unhealthy_shard().is_none()
    });

    scenario.cluster.start_node(b);
    scenario.wait_until(|harness| harness.get_health().shards == [ShardHealth::Diverged]);
    assert_eq!(scenario.get_replica(b, 0).event_count, 16);
}

fn restart_with(scenario: &mut Scenario, node: NodeId, change: impl FnOnce(&MemoryDisk)) {
    scenario.cluster.stop_node(node, Stop::Reboot);
    change(scenario.cluster.get_disk(node));
    scenario.cluster.start_node(node);
}

#[test]
fn a_restored_node_does_not_disqualify_an_intact_one() {
    let mut scenario = Scenario::new(2, 3);
    let transfers = scenario.settle_new_transfers(0, 1, 10);
    let restart_node_1 = |scenario: &mut Scenario, count, change: &dyn Fn(&MemoryDisk)| {
        for _ in 0..count {
            restart_with(scenario, 1, change);
            scenario.wait_until(Harness::is_healthy);
        }
    };
    let image_of_1 = scenario.cluster.get_disk(1).get_image();
    restart_node_1(&mut scenario, 3, &|_| {});
    let image_of_2 = scenario.cluster.get_disk(2).get_image();
    restart_node_1(&mut scenario, 4, &MemoryDisk::wipe);
    restart_node_1(&mut scenario, 1, &|disk| disk.copy_image(image_of_1.clone()));

    restart_with(&mut scenario, 2, |disk| disk.copy_image(image_of_2));
    restart_node_1(&mut scenario, 1, &|_| {});
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// Restarts `nodes` from copies of this moment.
fn move_together(scenario: &mut Scenario, nodes: &[NodeId]) {
    for &node in nodes {
        restart_with(scenario, node, |disk| disk.copy_image(disk.get_image()));
    }
}

#[test]
fn only_a_majority_of_copies_with_a_history_waits_for_the_operator() {
    let mut scenario = Scenario::without_waiting(create_options(1, 3));
    move_together(&mut scenario, &[0, 1, 2]);
    let transfers = scenario.settle_new_transfers(0, 1, 100);
    scenario.wait_until(Harness::is_healthy);
    move_together(&mut scenario, &[1]);
    scenario.wait_until(Harness::is_healthy);

    for nodes in [&[0, 1, 2][..], &[0, 1], &[1, 2]] {
        move_together(&mut scenario, nodes);
        scenario.advance(Duration::from_secs(30));
        assert_eq!(scenario.cluster.find_leader(0), None);
        assert!(!scenario.plan_recovery(0, &nodes[..2]).unwrap().plan.is_lossless);
        assert!(scenario.plan_recovery(0, &[0, 1, 2]).unwrap().plan.is_lossless);
        scenario.expect_loss([0], Loss::Noticed).unwrap();
        scenario.verify_recovery(TIMEOUT).unwrap();
        scenario.assert_replayed(&transfers);
    }
}

#[test]
fn a_late_node_at_the_first_start_causes_no_membership_change() {
    for (is_copied, late_node) in [false, true].into_iter().flat_map(|it| [(it, 0), (it, 2)]) {
        for delay_ms in (0..1000).step_by(50).chain((1000..8000).step_by(700)) {
            let mut scenario = Scenario::without_waiting(create_options(1, 3));
            if is_copied {
                move_together(&mut scenario, &[0, 1, 2]);
            }
            scenario.cluster.stop_node(late_node, Stop::Kill);
            scenario.advance(Duration::from_millis(delay_ms));
            scenario.cluster.start_node(late_node);
            for _ in 0..50 {
                scenario.advance(Duration::from_millis(100));
                let Some(leader) = scenario.cluster.find_leader(0) else { continue };
                let call = scenario.send_to_node(leader, 0, Operation::GetShardStatus);
                if let Some(Response::ShardStatus(status)) =
                    scenario.wait_for_call(call).unwrap().responses.pop()
                {
                    let members = status.members;
                    assert_eq!(
                        members.len(),
                        3,
                        "node {late_node} was {delay_ms} ms late: {members:?}"
                    );
                }
            }
            scenario.wait_until(Harness::is_healthy);
        }
    }
}

/// The restored nodes are a majority of the membership that they know, and elect a leader.
#[test]
fn images_from_before_a_membership_change_give_way_to_the_current_members() {
    for new_placement in [[3, 4, 5], [0, 3, 4]] {
        let mut scenario = Scenario::new(1, 3);
        scenario.settle_new_transfers(0, 1, 10);
        let images = [0, 1, 2].map(|node| (node, scenario.cluster.get_disk(node).get_image()));
        update_map(&mut scenario, |map| {
            map.nodes.extend((3..6).map(create_node_info));
            map.placement[0] = new_placement.into();
        });
        scenario.advance(Duration::from_secs(10));
        let transfers = scenario.settle_new_transfers(0, 2, 10);
        scenario.assert_convergence();

        scenario.expect_loss([0], Loss::Unnoticed).unwrap();
        for (node, image) in images {
            restart_with(&mut scenario, node, |disk| disk.restore_image(image));
            (3..6).for_each(|sender| scenario.cluster.network.set_blocked(sender, node, true));
        }
        scenario.advance(Duration::from_secs(4));
        let count_leaders = |harness: &Harness| {
            harness
                .get_replicas(0)
                .iter()
                .filter(|(_, replica)| replica.role == Role::Leader)
                .count()
        };
        assert_eq!(count_leaders(&scenario), 2);
        scenario.cluster.network.clear_faults();
        scenario.advance(Duration::from_secs(5));
        // A current voter that has committed with the other images holds a second history.
        let is_diverged = scenario.get_health().shards == [ShardHealth::Diverged];
        assert!(!is_diverged || new_placement.contains(&0));
        if is_diverged {
            scenario.recover_shard_from(0, 3).unwrap();
        }
        scenario.verify_recovery(TIMEOUT).unwrap();
        assert_eq!(scenario.cluster.counters.get("paths/recoveries"), u64::from(is_diverged));
        scenario.assert_replayed(&transfers);
    }
}

#[test]
fn copies_from_any_moment_of_a_membership_change_are_recovered_without_loss() {
    for delay_ms in (0..1500).step_by(50) {
        let mut scenario = Scenario::new(1, 3);
        let transfers = scenario.settle_new_transfers(0, 1, 40);
        update_map(&mut scenario, |map| {
            map.nodes.extend((3..5).map(create_node_info));
            map.placement[0] = vec![0, 3, 4];
        });
        scenario.advance(Duration::from_millis(delay_ms));
        scenario.expect_loss([0], Loss::Noticed).unwrap();
        move_together(&mut scenario, &[0, 1, 2, 3, 4]);
        scenario.advance(Duration::from_secs(10));
        assert!(scenario.plan_recovery(0, &[0, 1, 2, 3, 4]).is_some(), "after {delay_ms} ms");
        scenario.verify_recovery(TIMEOUT).unwrap();
        scenario.assert_replayed(&transfers);
    }
}

/// The checker fails as soon as the copies commit anything.
#[test]
fn copies_of_the_first_state_do_not_start_a_shard_that_runs_on_other_nodes() {
    for seed in 0..40 {
        let mut scenario =
            Scenario::without_waiting(ClusterOptions { seed, ..create_options(1, 3) });
        let images = [0, 1, 2].map(|node| (node, scenario.cluster.get_disk(node).get_image()));
        update_map(&mut scenario, |map| {
            map.nodes.extend((3..6).map(create_node_info));
            map.nodes[..3].iter_mut().for_each(|node| node.state = NodeState::Draining);
            map.placement[0] = vec![3, 4, 5];
        });
        scenario.advance(Duration::from_secs(10));
        let transfers = scenario.settle_new_transfers(0, 2, 10);
        for (node, image) in images {
            restart_with(&mut scenario, node, |disk| disk.copy_image(image));
        }
        scenario.advance(Duration::from_secs(10));
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

/// Leaves what 0.2.0 wrote if the map never changed: no `cluster-map`, and a node file that ends
/// before its owner.
fn erase_cluster_id(disk: &MemoryDisk, cluster_id: &[u8; 16]) {
    let payload = read_mirrored_file(disk, "node").unwrap();
    let index = payload.windows(16).position(|bytes| bytes == cluster_id).unwrap();
    let copy = MemoryDisk::new();
    write_file(&copy, "node", &payload[..index]).unwrap();
    let mode = CopyMode { skips_unchanged: false, ..IN_PLACE };
    disk.copy_files(&copy.get_image(), mode, |name| name == "node");
    disk.lose_file("cluster-map");
}

#[test]
#[should_panic(expected = "another cluster's state stopped the shard")]
fn known_issue_the_state_of_another_cluster_from_0_2_0_stops_the_shard() {
    let mut foreign = Scenario::with_options(ClusterOptions { seed: 2, ..create_options(1, 3) });
    foreign.settle_new_transfers(0, 1, 40);
    for _ in 0..3 {
        (0..3).for_each(|node| foreign.cluster.stop_node(node, Stop::Kill));
        (0..3).for_each(|node| foreign.cluster.start_node(node));
        foreign.assert_convergence();
    }
    let disk = foreign.cluster.get_disk(0);
    erase_cluster_id(disk, foreign.cluster.get_map().cluster_id.as_bytes());

    let mut scenario = Scenario::new(1, 3);
    scenario.settle_new_transfers(0, 2, 8);
    // The checker would refuse the other cluster's events, so the cluster runs without it.
    let cluster = &mut scenario.cluster;
    cluster.stop_node(0, Stop::Kill);
    cluster.get_disk(0).restore_image(disk.get_image());
    cluster.start_node(0);
    let limit = cluster.get_time() + TIMEOUT;
    while cluster.step(limit).is_some() {}
    let roles = [1, 2].map(|node| scenario.get_replica(node, 0).role);
    assert!(roles.contains(&Role::Leader), "another cluster's state stopped the shard: {roles:?}");
}

/// Stops every node once a move has caused `change_count` changes of a replica's voters. Returns
/// the confirmed transfers, or `None` if the move causes fewer changes.
pub fn stop_during_move(
    scenario: &mut Scenario,
    change_count: usize,
    stop: Stop,
) -> Option<Vec<Transfer>> {
    let voters = scenario.get_replica_nodes(0);
    let incoming = scenario.cluster.get_node_ids().find(|node| !voters.contains(node)).unwrap();
    let change = |map: &mut ClusterMap| map.placement[0] = vec![voters[0], voters[1], incoming];
    stop_during_change(scenario, change, change_count, stop)
}

/// Like `stop_during_move`, for any `change` of the map.
pub fn stop_during_change(
    scenario: &mut Scenario,
    change: impl FnOnce(&mut ClusterMap),
    change_count: usize,
    stop: Stop,
) -> Option<Vec<Transfer>> {
    let mut transfers = scenario.settle_new_transfers(0, 1, 8);
    update_map(scenario, change);
    let get_memberships = |harness: &Harness| {
        let replicas = harness.get_replicas(0).into_iter();
        Vec::from_iter(replicas.map(|(_, replica)| (replica.voter_ids, replica.joint_voter_ids)))
    };
    let mut pending_transfer = None;
    for _ in 0..change_count {
        let deadline = scenario.get_time() + Duration::from_secs(2);
        let memberships = get_memberships(scenario);
        while get_memberships(scenario) == memberships {
            if scenario.get_time() >= deadline {
                return None;
            }
            if pending_transfer.is_none() {
                let transfer = scenario.create_transfer(0, 1, 1);
                scenario.send_transfers(&[transfer], Wait::Credited);
                pending_transfer = Some(transfer);
            }
            let limit = scenario.get_time() + Duration::from_micros(50);
            if let Some(call) = scenario.run_until_completion(limit).unwrap() {
                transfers.extend(pending_transfer.take().filter(|_| call.is_settled()));
            }
        }
    }
    scenario.cluster.get_node_ids().for_each(|node| scenario.cluster.stop_node(node, stop));
    Some(transfers)
}

#[test]
fn complete_copies_resume_without_loss_at_every_step_of_a_replica_move() {
    for change_count in 1.. {
        let mut scenario = Scenario::new(1, 4);
        let Some(transfers) = stop_during_move(&mut scenario, change_count, Stop::Reboot) else {
            assert!(change_count > 6, "the move ended at change_count {change_count}");
            break;
        };
        for node in scenario.cluster.get_node_ids() {
            let disk = scenario.cluster.get_disk(node);
            disk.copy_image(disk.get_image());
            scenario.cluster.start_node(node);
        }
        scenario.advance(Duration::from_secs(10));
        let plan = scenario.plan_recovery(0, &[0, 1, 2, 3]).unwrap().plan;
        assert!(plan.is_lossless, "change_count {change_count}: {:?}", scenario.get_replicas(0));
        scenario.expect_loss([0], Loss::Noticed).unwrap();
        scenario.verify_recovery(TIMEOUT).unwrap();
        scenario.assert_replayed(&transfers);
    }
}

#[test]
fn a_recovery_during_a_replica_move_keeps_the_entries_of_a_majority() {
    for change_count in 1.. {
        let mut scenario = Scenario::new(1, 4);
        let [leader, _, outgoing] = scenario.get_replica_nodes(0);
        // The other voters then acknowledge every confirmed entry.
        scenario.cluster.stop_node(outgoing, Stop::Kill);
        let Some(transfers) = stop_during_move(&mut scenario, change_count, Stop::Reboot) else {
            assert!(change_count > 6, "the move ended at change_count {change_count}");
            break;
        };
        for node in scenario.cluster.get_node_ids().filter(|&node| node != outgoing) {
            let disk = scenario.cluster.get_disk(node);
            disk.copy_image(disk.get_image());
            scenario.cluster.start_node(node);
        }
        scenario.advance(Duration::from_secs(10));
        scenario.expect_loss([0], Loss::Noticed).unwrap();
        scenario.recover_shard_from(0, leader).unwrap();
        scenario.cluster.start_node(outgoing);
        scenario.verify_recovery(TIMEOUT).unwrap();
        scenario.assert_replayed(&transfers);
    }
}

/// Runs for 10 s, and requires that `shard` has no leader or has stopped on a rewind.
#[track_caller]
fn assert_shard_stops(scenario: &mut Scenario, shard: ShardId) {
    scenario.advance(Duration::from_secs(10));
    assert!(scenario.needs_recovery(shard), "shard {shard} serves an old state");
}

/// No receipt holds a trace of transfers within the shard. A full disk cannot store the first start.
#[test]
fn another_shard_exposes_a_rollback_of_all_disks() {
    for capacity_bytes in [None, Some(0)] {
        let mut scenario = Scenario::new(2, 6);
        let nodes = scenario.get_replica_nodes(1);
        let images = nodes.map(|node| (node, scenario.cluster.get_disk(node).get_image()));
        scenario.settle_new_transfers(1, 3, 8);
        scenario.advance(Duration::from_secs(2));
        scenario.expect_loss([1], Loss::Noticed).unwrap();
        stop_nodes(&mut scenario, &nodes, Stop::Reboot);
        for (node, image) in images {
            scenario.cluster.get_disk(node).restore_image(image);
            scenario.cluster.get_disk(node).set_capacity(capacity_bytes);
            scenario.cluster.start_node(node);
        }
        assert_shard_stops(&mut scenario, 1);
        stop_nodes(&mut scenario, &nodes, Stop::Kill);
        nodes.into_iter().for_each(|node| scenario.cluster.get_disk(node).set_capacity(None));
        start_nodes(&mut scenario, &nodes);
        assert_shard_stops(&mut scenario, 1);
        scenario.verify_recovery(TIMEOUT).unwrap();
    }
}

/// The third voter has registered no later incarnation of them, so they are not known to be stale.
#[test]
fn two_images_wait_for_the_third_voter_and_catch_up_from_it() {
    let mut scenario = Scenario::new(1, 3);
    let images = [0, 1].map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    let transfers = scenario.settle_new_transfers(0, 1, 8);
    scenario.advance(Duration::from_secs(1));
    stop_nodes(&mut scenario, &[0, 1, 2], Stop::Reboot);
    for (node, image) in images {
        restart_with(&mut scenario, node, |disk| disk.restore_image(image));
    }
    assert_no_leader(&mut scenario, 0);
    scenario.cluster.start_node(2);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// The other shard's nodes restart too, or are rebuilt first, so that only its ledger remembers.
#[test]
fn a_redeployed_first_state_does_not_serve() {
    for are_disks_replaced in [false, true] {
        let mut scenario = Scenario::without_waiting(create_options(2, 6));
        let all_nodes = Vec::from_iter(0..6);
        let first_states = Vec::from_iter((0..6).map(|node| move_files(&mut scenario, node)));
        scenario.settle_new_transfers(1, 3, 8);
        scenario.advance(Duration::from_secs(2));
        for node in (0..6).filter(|_| are_disks_replaced) {
            restart_with(&mut scenario, node, MemoryDisk::wipe);
            scenario.assert_convergence();
        }
        let nodes = scenario.cluster.get_map().get_replica_nodes(1).to_vec();
        scenario.expect_loss([1], Loss::Noticed).unwrap();
        for _ in 0..2 {
            stop_nodes(&mut scenario, &all_nodes, Stop::Reboot);
            for &node in &nodes {
                scenario.cluster.get_disk(node).copy_image(first_states[node as usize].clone());
            }
            start_nodes(&mut scenario, &all_nodes);
            assert_shard_stops(&mut scenario, 1);
        }
        scenario.verify_recovery(TIMEOUT).unwrap();
    }
}

#[test]
fn redeployed_first_states_wait_for_the_third_voter_and_do_not_outvote_it() {
    let mut scenario = Scenario::without_waiting(create_options(1, 3));
    let first_states = [0, 1].map(|node| (node, move_files(&mut scenario, node)));
    scenario.cluster.stop_node(1, Stop::Kill);
    assert_no_leader(&mut scenario, 0);
    scenario.cluster.start_node(1);
    scenario.settle_new_transfers(0, 1, 8);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2], Stop::Reboot);
    for (node, image) in first_states {
        restart_with(&mut scenario, node, |disk| disk.copy_image(image));
    }
    assert_no_leader(&mut scenario, 0);
    scenario.cluster.start_node(2);
    assert_no_leader(&mut scenario, 0);
    assert_eq!(scenario.recover_shard(0).unwrap(), 2);
}

/// Its three disks then hold what a new cluster's do, and no other shard can object.
#[test]
#[should_panic(expected = "the shard serves its initial balances")]
fn known_issue_a_first_state_that_is_redeployed_on_every_voter_of_the_only_shard_serves() {
    let mut scenario = Scenario::without_waiting(create_options(1, 3));
    let first_states = [0, 1, 2].map(|node| (node, move_files(&mut scenario, node)));
    scenario.settle_new_transfers(0, 1, 1);
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    for (node, image) in first_states {
        restart_with(&mut scenario, node, |disk| disk.copy_image(image));
    }
    let balance = scenario.get_balance(1);
    assert_eq!(balance, INITIAL_BALANCE + 1, "the shard serves its initial balances");
}

/// The documented start after a restore of images of all nodes.
#[test]
fn a_start_with_recover_on_three_images_keeps_what_they_hold() {
    let mut scenario = Scenario::new(2, 3);
    let transfers = scenario.settle_new_transfers(1, 3, 100);
    scenario.advance(Duration::from_secs(2));
    let images = [0, 1, 2].map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(1, 5, 8);
    scenario.expect_loss([0, 1], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2], Stop::Reboot);
    for (node, image) in images {
        scenario.cluster.get_disk(node).restore_image(image);
        scenario.cluster.recover_node(node);
    }
    assert_no_leader(&mut scenario, 1);
    scenario.verify_recovery(TIMEOUT).unwrap();
    scenario.assert_replayed(&transfers);
}

#[test]
fn a_move_that_was_never_resumed_can_be_undone() {
    let mut scenario = Scenario::new(2, 6);
    let transfers = scenario.settle_new_transfers(1, 3, 8);
    let nodes = scenario.get_replica_nodes(1);
    stop_nodes(&mut scenario, &nodes, Stop::Kill);
    let originals = nodes.map(|node| (node, move_files(&mut scenario, node)));
    assert_no_leader(&mut scenario, 1);
    stop_nodes(&mut scenario, &nodes, Stop::Reboot);
    for (node, original) in originals {
        scenario.cluster.get_disk(node).restore_image(original);
    }
    start_nodes(&mut scenario, &nodes);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

#[test]
fn no_restarts_make_a_majority_of_copies_serve() {
    let mut scenario = Scenario::new(1, 3);
    scenario.settle_new_transfers(0, 1, 8);
    stop_nodes(&mut scenario, &[0, 1, 2], Stop::Reboot);
    (0..3).for_each(|node| drop(move_files(&mut scenario, node)));
    for stop in [Stop::Kill, Stop::PowerLoss, Stop::Kill] {
        stop_nodes(&mut scenario, &[0, 1, 2], stop);
        start_nodes(&mut scenario, &[0, 1, 2]);
        assert_no_leader(&mut scenario, 0);
    }
}

/// To the originals, this equals a pause during which node 2 has died.
#[test]
#[should_panic(expected = "the shard serves an old state")]
fn known_issue_two_resumed_originals_serve_until_they_hear_from_the_third_voter() {
    let mut scenario = Scenario::new(1, 3);
    let mut originals = [0, 1].map(|node| {
        let image = scenario.cluster.get_disk(node).get_image();
        scenario.cluster.duplicate_machine(node, image)
    });
    start_nodes(&mut scenario, &[0, 1]);
    scenario.settle_new_transfers(0, 1, 8);
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    scenario.cluster.set_isolated(2, true);
    (0..3).for_each(|node| scenario.cluster.drop_packets_in_flight(node));
    originals.iter_mut().for_each(|original| scenario.cluster.swap_duplicate(original));
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 8, "the shard serves an old state");
}
