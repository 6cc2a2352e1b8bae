//! A node's own starts must not erase what its witnesses know about its disk.

use std::time::Duration;

use bursa_protocol::{Amount, LedgerOperation, NodeId, Operation, Request, Response, ShardId};
use bursa_replica::NodeOptions;
use bursa_simulator::{
    Cluster, ClusterOptions, Harness, Loss, RecoveredClone, Step, Stop, create_node_info,
};
use bursa_storage::{CopyMode, DiskImage, MemoryDisk};

use crate::membership::update_map;
use crate::scenario::{INITIAL_BALANCE, Scenario, TIMEOUT, create_options};

/// Long enough for a witness to persist a watermark.
const REPORT_TIME: Duration = Duration::from_secs(2);

fn stop_nodes(scenario: &mut Scenario, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
}

fn start_nodes(scenario: &mut Scenario, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| scenario.cluster.start_node(node));
}

/// Restarts `node` on a copy of its files, and returns the original.
fn move_files(scenario: &mut Scenario, node: NodeId) -> DiskImage {
    scenario.cluster.stop_node(node, Stop::Kill);
    let original = scenario.cluster.get_disk(node).get_image();
    scenario.cluster.get_disk(node).copy_image(original.clone());
    scenario.cluster.start_node(node);
    original
}

#[track_caller]
fn assert_no_leader(scenario: &mut Scenario, shard: ShardId) {
    scenario.advance(Duration::from_secs(10));
    assert_eq!(scenario.cluster.find_leader(shard), None, "a rolled-back shard has a leader");
}

/// Nodes 0 and 1 commit transfers while node 2 is down. All stop, and `restore` rolls node 0 back.
/// Nodes 0 and 2 must then wait for node 1.
#[track_caller]
fn assert_rollback_is_detected(mut scenario: Scenario, restore: impl FnOnce(&mut Scenario)) {
    scenario.settle_new_transfers(0, 1, 16);
    scenario.advance(REPORT_TIME);
    stop_nodes(&mut scenario, &[2]);
    let transfers = scenario.settle_new_transfers(0, 2, 8);
    stop_nodes(&mut scenario, &[0, 1]);
    restore(&mut scenario);
    start_nodes(&mut scenario, &[0, 2]);
    assert_no_leader(&mut scenario, 0);
    start_nodes(&mut scenario, &[1]);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

#[test]
fn the_original_of_moved_files_is_not_trusted() {
    for (move_count, has_node_file) in [(1, true), (3, true), (20, true), (1, false)] {
        let mut scenario = Scenario::new(1, 3);
        scenario.advance(REPORT_TIME);
        let original = move_files(&mut scenario, 0);
        if !has_node_file {
            stop_nodes(&mut scenario, &[0]);
            scenario.cluster.get_disk(0).lose_file("node");
            start_nodes(&mut scenario, &[0]);
        }
        for _ in 1..move_count {
            scenario.wait_until(Harness::is_healthy);
            move_files(&mut scenario, 0);
        }
        scenario.wait_until(Harness::is_healthy);
        assert_rollback_is_detected(scenario, |it| it.cluster.get_disk(0).restore_image(original));
    }
}

/// Returns two clusters of one shard with the same seed. A simulated node has one process, so copies
/// run in the second, whose disks the first then receives.
fn create_identical_scenarios() -> [Scenario; 2] {
    [(); 2].map(|()| {
        let mut scenario = Scenario::new(1, 4);
        scenario.advance(REPORT_TIME);
        scenario
    })
}

/// Returns the voters, starting with the one at `first_index` in the placement, and then the spare node.
fn list_nodes(scenario: &Scenario, first_index: usize) -> [NodeId; 4] {
    let mut voters = scenario.get_replica_nodes(0);
    voters.rotate_left(first_index);
    [voters[0], voters[1], voters[2], (0..4).find(|node| !voters.contains(node)).unwrap()]
}

/// Returns a cluster that runs only the resumed originals of its first `moved_count` nodes, and the
/// result of [`list_nodes`]. `run_copies` restarts those on their copies, and stops the third voter.
/// The other two then confirm a payment of 1 to account 1. The checker has not seen those commits, so
/// it cannot run.
fn resume_originals(
    first_index: usize,
    moved_count: usize,
    run_copies: impl FnOnce(&mut Scenario, [NodeId; 4]),
) -> (Scenario, [NodeId; 4]) {
    let [mut scenario, mut copy_scenario] = create_identical_scenarios();
    let nodes = list_nodes(&scenario, first_index);
    let (moved_nodes, other_nodes) = nodes.split_at(moved_count);
    moved_nodes.iter().for_each(|&node| scenario.cluster.set_paused(node, true));
    other_nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::PowerLoss));

    run_copies(&mut copy_scenario, nodes);
    copy_scenario.settle_new_transfers(0, 1, 1);
    stop_nodes(&mut copy_scenario, &[0, 1, 2, 3]);

    let pause_duration = copy_scenario.get_time() - scenario.get_time();
    let cluster = &mut scenario.cluster;
    run_without_checker(cluster, pause_duration);
    for &node in other_nodes {
        cluster.get_disk(node).restore_image(copy_scenario.cluster.get_disk(node).get_image());
    }
    moved_nodes.iter().for_each(|&node| cluster.set_paused(node, false));
    (scenario, nodes)
}

/// Like [`resume_originals`] with the nodes `[moved, current, lagging, spare]`, of which `lagging` has
/// recorded the copy. `start_copy` restarts `moved` on that copy.
fn resume_original_after_move(
    moved_index: usize,
    start_copy: impl FnOnce(&mut Scenario, NodeId),
) -> (Scenario, [NodeId; 4]) {
    resume_originals(moved_index, 1, |scenario, [moved, _, lagging, _]| {
        start_copy(scenario, moved);
        scenario.wait_until(Harness::is_healthy);
        scenario.settle_new_transfers(0, 2, 8);
        scenario.advance(REPORT_TIME);
        stop_nodes(scenario, &[lagging]);
    })
}

/// A disk image keeps its inodes, so its start equals a restart.
fn start_disk_image(scenario: &mut Scenario, node: NodeId) {
    stop_nodes(scenario, &[node]);
    start_nodes(scenario, &[node]);
}

fn start_file_copy(scenario: &mut Scenario, node: NodeId) {
    move_files(scenario, node);
}

fn run_without_checker(cluster: &mut Cluster, duration: Duration) {
    let limit = cluster.get_time() + duration;
    while cluster.step(limit).is_some() {}
}

/// Returns the balance of account 1 after 10 s, or `None` if shard 0 has no leader then.
fn read_payee_balance(cluster: &mut Cluster) -> Option<Amount> {
    run_without_checker(cluster, Duration::from_secs(10));
    let operation = Operation::Ledger(LedgerOperation::GetAccounts { accounts: vec![1] });
    cluster.send_request(cluster.find_leader(0)?, Request::Shard { shard: 0, operation });
    let deadline = cluster.get_time() + TIMEOUT;
    loop {
        match cluster.step(deadline).expect("the leader answers within TIMEOUT") {
            Step::Polled(_) => {}
            Step::Response(_, Response::Accounts(accounts)) => {
                return Some(accounts[0].as_ref().expect("account 1 exists").balance);
            }
            step => panic!("expected accounts, but got {step:?}"),
        }
    }
}

#[test]
fn the_resumed_original_of_a_moved_node_is_not_trusted_after_a_restart() {
    let (mut scenario, [moved, current, lagging, spare]) =
        resume_original_after_move(0, start_file_copy);
    scenario.cluster.start_node(spare);
    run_without_checker(&mut scenario.cluster, 2 * REPORT_TIME);
    stop_nodes(&mut scenario, &[moved]);
    let cluster = &mut scenario.cluster;
    cluster.start_node(moved);
    run_without_checker(cluster, REPORT_TIME);
    cluster.start_node(lagging);
    assert_eq!(read_payee_balance(cluster), None, "a rolled-back shard has a leader");
    cluster.start_node(current);
    assert_eq!(read_payee_balance(cluster), Some(INITIAL_BALANCE + 1));
}

/// The original is the leader or either follower, and only the lagging voter can tell it.
#[track_caller]
fn assert_resumed_original_does_not_vote(start_copy: fn(&mut Scenario, NodeId)) {
    for moved_index in 0..3 {
        let (mut scenario, [_, current, lagging, _]) =
            resume_original_after_move(moved_index, start_copy);
        let cluster = &mut scenario.cluster;
        cluster.start_node(lagging);
        assert_eq!(read_payee_balance(cluster), None, "a rolled-back shard has a leader");
        cluster.start_node(current);
        assert_eq!(read_payee_balance(cluster), Some(INITIAL_BALANCE + 1));
        // The shard then needs the original's vote.
        cluster.stop_node(current, Stop::Kill);
        assert_eq!(read_payee_balance(cluster), Some(INITIAL_BALANCE + 1), "voter {moved_index}");
    }
}

#[test]
fn the_resumed_original_of_a_moved_node_does_not_vote() {
    assert_resumed_original_does_not_vote(start_file_copy);
}

#[test]
fn the_resumed_original_of_a_disk_image_does_not_vote() {
    assert_resumed_original_does_not_vote(start_disk_image);
}

/// Starts an image that cannot write its node file, and so reports the original's boot epoch.
fn start_full_disk_image(scenario: &mut Scenario, node: NodeId) {
    stop_nodes(scenario, &[node]);
    scenario.cluster.get_disk(node).set_failing_prefix(Some("node"));
    start_nodes(scenario, &[node]);
    scenario.advance(Duration::from_secs(9));
}

/// The lagging voter keeps its process, which has seen the image's reports of both boot epochs.
#[test]
fn the_resumed_original_of_an_image_that_started_on_a_full_disk_does_not_vote() {
    for moved_index in 0..3 {
        let [mut scenario, mut original] = create_identical_scenarios();
        let [moved, current, lagging, spare] = list_nodes(&scenario, moved_index);
        original.cluster.set_paused(moved, true);
        stop_nodes(&mut original, &[current, lagging, spare]);

        start_full_disk_image(&mut scenario, moved);
        scenario.cluster.get_disk(moved).set_failing_prefix(None);
        scenario.advance(2 * REPORT_TIME);
        stop_nodes(&mut scenario, &[spare]);
        scenario.cluster.set_isolated(lagging, true);
        scenario.settle_new_transfers(0, 1, 1);
        stop_nodes(&mut scenario, &[moved, current]);
        scenario.advance(REPORT_TIME);

        let cluster = &mut scenario.cluster;
        let pause_duration = cluster.get_time() - original.get_time();
        run_without_checker(&mut original.cluster, pause_duration);
        cluster.swap_machine(&mut original.cluster, moved);
        cluster.set_isolated(lagging, false);
        cluster.set_paused(moved, false);
        assert_eq!(read_payee_balance(cluster), None, "a rolled-back shard has a leader");
        cluster.start_node(current);
        assert_eq!(read_payee_balance(cluster), Some(INITIAL_BALANCE + 1));
    }
}

#[test]
fn two_voters_that_restart_on_full_disks_serve_before_and_after_space_returns() {
    let mut scenario = Scenario::new(1, 3);
    scenario.advance(REPORT_TIME);
    stop_nodes(&mut scenario, &[2]);
    (0..2).for_each(|node| start_full_disk_image(&mut scenario, node));
    scenario.settle_new_transfers(0, 1, 1);
    (0..2).for_each(|node| scenario.cluster.get_disk(node).set_failing_prefix(None));
    scenario.advance(REPORT_TIME);
    scenario.settle_new_transfers(0, 1, 1);
    start_nodes(&mut scenario, &[2]);
    scenario.assert_convergence();
}

#[test]
fn a_witness_that_cannot_answer_detects_the_rollback_of_a_disk_that_was_full() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, follower, witness] = scenario.get_replica_nodes(0);
    scenario.advance(REPORT_TIME);
    start_full_disk_image(&mut scenario, follower);
    let links = [(witness, follower), (witness, leader), (leader, witness)];
    links.iter().for_each(|&(from, to)| scenario.cluster.network.set_blocked(from, to, true));
    scenario.cluster.get_disk(follower).set_failing_prefix(None);
    scenario.advance(REPORT_TIME);
    let image = scenario.cluster.get_disk(follower).get_image();
    scenario.settle_new_transfers(0, 1, 1);
    scenario.advance(REPORT_TIME);
    stop_nodes(&mut scenario, &[leader, follower]);

    links.iter().for_each(|&(from, to)| scenario.cluster.network.set_blocked(from, to, false));
    scenario.cluster.get_disk(follower).restore_image(image);
    scenario.cluster.start_node(follower);
    assert_eq!(read_payee_balance(&mut scenario.cluster), None, "a rolled-back shard has a leader");
}

/// No witness records a higher boot epoch.
#[test]
#[should_panic(expected = "a rolled-back shard has a leader")]
fn known_issue_the_resumed_original_of_an_image_whose_disk_stayed_full_votes() {
    let (mut scenario, [_, _, lagging, _]) =
        resume_originals(0, 1, |scenario, [moved, _, lagging, _]| {
            start_full_disk_image(scenario, moved);
            stop_nodes(scenario, &[lagging]);
        });
    scenario.cluster.start_node(lagging);
    assert_eq!(read_payee_balance(&mut scenario.cluster), None, "a rolled-back shard has a leader");
}

/// Only the node without a replica has recorded the image.
#[test]
fn a_notified_original_does_not_vote_with_a_voter_that_missed_its_image() {
    for moved_index in 0..3 {
        let (mut scenario, [_, current, lagging, spare]) =
            resume_originals(moved_index, 1, |scenario, [moved, _, lagging, _]| {
                stop_nodes(scenario, &[lagging]);
                start_disk_image(scenario, moved);
                scenario.advance(2 * REPORT_TIME);
            });
        let cluster = &mut scenario.cluster;
        cluster.start_node(spare);
        run_without_checker(cluster, REPORT_TIME);
        cluster.start_node(lagging);
        assert_eq!(read_payee_balance(cluster), None, "a rolled-back shard has a leader");
        cluster.start_node(current);
        assert_eq!(read_payee_balance(cluster), Some(INITIAL_BALANCE + 1));
    }
}

/// The original's copy may have committed with the wiped voter, and without `current`.
#[test]
#[should_panic(expected = "shard 0 has no leader")]
fn known_issue_a_resumed_original_and_a_wiped_voter_stop_their_shard() {
    let (mut scenario, [_, current, wiped, spare]) = resume_original_after_move(0, start_file_copy);
    scenario.cluster.get_disk(wiped).wipe();
    start_nodes(&mut scenario, &[current, wiped, spare]);
    run_without_checker(&mut scenario.cluster, TIMEOUT);
    assert!(read_payee_balance(&mut scenario.cluster).is_some(), "shard 0 has no leader");
}

/// The two logs look as they do in the test above, but only the wiped voter had the payment.
#[test]
fn a_resumed_original_does_not_serve_with_a_lagging_voter_after_the_third_is_wiped() {
    let (mut scenario, [_, wiped, lagging, spare]) = resume_original_after_move(0, start_file_copy);
    scenario.cluster.get_disk(wiped).wipe();
    start_nodes(&mut scenario, &[lagging, wiped, spare]);
    run_without_checker(&mut scenario.cluster, TIMEOUT);
    assert_eq!(read_payee_balance(&mut scenario.cluster), None, "a rolled-back shard has a leader");
}

/// Returns the payee's balance on two nodes, after the follower's original has resumed `gap` after
/// the stop of its image.
fn resume_original_follower_of_two(gap: Duration) -> Option<Amount> {
    let [mut scenario, mut original] = [(); 2].map(|()| Scenario::new(1, 2));
    scenario.advance(REPORT_TIME);
    original.advance(REPORT_TIME);
    let leader = scenario.cluster.find_leader(0).unwrap();
    let follower = 1 - leader;
    original.cluster.set_paused(follower, true);
    stop_nodes(&mut original, &[leader]);

    start_disk_image(&mut scenario, follower);
    scenario.advance(2 * REPORT_TIME);
    scenario.settle_new_transfers(0, 1, 1);
    assert_eq!(scenario.cluster.find_leader(0), Some(leader));
    stop_nodes(&mut scenario, &[follower]);
    scenario.advance(gap);

    let pause_duration = scenario.get_time() - original.get_time();
    original.advance(pause_duration);
    let cluster = &mut scenario.cluster;
    cluster.swap_machine(&mut original.cluster, follower);
    cluster.set_paused(follower, false);
    run_without_checker(cluster, TIMEOUT);
    read_payee_balance(cluster)
}

#[test]
fn a_resumed_original_of_two_voters_catches_up_once_the_leader_has_stepped_down() {
    let balance = resume_original_follower_of_two(Duration::from_secs(3));
    assert_eq!(balance, Some(INITIAL_BALANCE + 1));
}

/// The leader's heartbeat announces a commit that only the image has acknowledged.
#[test]
#[should_panic(expected = "shard 0 has no leader")]
fn known_issue_a_resumed_original_of_two_voters_loses_its_replica_to_a_heartbeat() {
    let balance = resume_original_follower_of_two(Duration::from_millis(200));
    assert!(balance.is_some(), "shard 0 has no leader");
}

/// The images of both nodes confirm a payment. The follower's original resumes and receives a
/// heartbeat with that commit, and `gap` later the leader's original replaces its image.
#[test]
fn two_resumed_originals_do_not_serve_without_a_commit_that_a_heartbeat_has_announced() {
    for gap in [150, 200, 250, 300].map(Duration::from_millis) {
        let [mut scenario, mut original] = [(); 2].map(|()| Scenario::new(1, 2));
        scenario.advance(REPORT_TIME);
        original.advance(REPORT_TIME);
        for node in 0..2 {
            original.cluster.set_paused(node, true);
            start_disk_image(&mut scenario, node);
        }
        scenario.advance(4 * REPORT_TIME);
        scenario.settle_new_transfers(0, 1, 1);
        let leader = scenario.cluster.find_leader(0).unwrap();

        let cluster = &mut scenario.cluster;
        for (node, duration) in [(1 - leader, gap), (leader, TIMEOUT)] {
            cluster.stop_node(node, Stop::Kill);
            let pause_duration = cluster.get_time() - original.get_time();
            run_without_checker(&mut original.cluster, pause_duration);
            cluster.swap_machine(&mut original.cluster, node);
            cluster.set_paused(node, false);
            run_without_checker(cluster, duration);
        }
        assert_eq!(read_payee_balance(cluster), None, "a rolled-back shard serves after {gap:?}");
    }
}

/// Moves the follower of a cluster of two nodes twice while the leader is paused. The first move
/// leaves a stale learner, whose removal the leader logs at the start of the second.
#[test]
fn a_moved_voter_of_two_resumes_beside_the_uncommitted_removal_of_a_learner() {
    let mut scenario = Scenario::new(1, 2);
    scenario.advance(REPORT_TIME);
    let leader = scenario.cluster.find_leader(0).unwrap();
    let follower = 1 - leader;
    scenario.cluster.set_paused(leader, true);
    move_files(&mut scenario, follower);
    scenario.advance(Duration::from_secs(5));
    scenario.cluster.set_paused(leader, false);
    scenario
        .step_until(|it| it.get_replicas(0).iter().any(|(_, replica)| replica.members.len() == 3));
    let transfers = scenario.settle_new_transfers(0, 1, 1);

    scenario.cluster.set_paused(leader, true);
    stop_nodes(&mut scenario, &[follower]);
    scenario.advance(Duration::from_secs(5));
    scenario.cluster.set_paused(leader, false);
    scenario.advance(Duration::from_millis(200));
    move_files(&mut scenario, follower);
    scenario.advance(3 * TIMEOUT);
    assert!(scenario.cluster.find_leader(0).is_some(), "shard 0 has no leader");
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// Adds node 2 to a cluster of two, and moves the follower's files while node 2 is a learner. If
/// `is_caught_up`, the leader logs its promotion while the follower is down.
fn assert_moved_voter_resumes_beside_learner(is_caught_up: bool) {
    let mut scenario = Scenario::new(1, 2);
    scenario.advance(REPORT_TIME);
    let follower = 1 - scenario.cluster.find_leader(0).unwrap();
    update_map(&mut scenario, |map| map.nodes.push(create_node_info(2)));
    scenario.step_until(|it| {
        let replicas = it.get_replicas(0);
        let mut members = replicas.iter().flat_map(|(_, replica)| &replica.members);
        members.any(|member| !member.voter && member.caught_up == is_caught_up)
    });
    stop_nodes(&mut scenario, &[follower]);
    scenario.cluster.set_paused(2, !is_caught_up);
    scenario.advance(REPORT_TIME);
    move_files(&mut scenario, follower);
    scenario.cluster.set_paused(2, false);
    scenario.advance(3 * TIMEOUT);
    assert!(scenario.cluster.find_leader(0).is_some(), "shard 0 has no leader");
}

#[test]
fn a_moved_voter_of_two_resumes_beside_a_learner() {
    assert_moved_voter_resumes_beside_learner(false);
}

/// The files may be an old copy, whose original has committed the promotion and then formed a majority
/// with the new voter.
#[test]
#[should_panic(expected = "shard 0 has no leader")]
fn known_issue_a_moved_voter_of_two_cannot_resume_beside_the_uncommitted_promotion_of_a_learner() {
    assert_moved_voter_resumes_beside_learner(true);
}

/// Every record equals that of a drill on disk images, after which these three logs must serve.
#[test]
#[should_panic(expected = "the shard serves an old state")]
fn known_issue_two_resumed_originals_serve_without_the_commits_of_their_copies() {
    let (mut scenario, [_, _, lagging, spare]) = resume_originals(0, 2, |scenario, nodes| {
        for &node in &nodes[..2] {
            start_file_copy(scenario, node);
            scenario.wait_until(Harness::is_healthy);
            scenario.advance(REPORT_TIME);
        }
        stop_nodes(scenario, &[nodes[2]]);
    });
    start_nodes(&mut scenario, &[lagging, spare]);
    let balance = read_payee_balance(&mut scenario.cluster);
    assert_ne!(balance, Some(INITIAL_BALANCE), "the shard serves an old state");
}

/// Runs a drill on disk images in which `start_copy` restarts each voter. Returns the live cluster, the
/// result of [`list_nodes`], and the disk of the spare node's clone.
fn run_image_drill(start_copy: fn(&mut Scenario, NodeId)) -> (Scenario, [NodeId; 4], DiskImage) {
    let [mut scenario, mut drill] = create_identical_scenarios();
    let nodes = list_nodes(&scenario, 0);
    for &node in &nodes[..3] {
        start_copy(&mut drill, node);
        drill.wait_until(Harness::is_healthy);
        drill.advance(REPORT_TIME);
    }
    start_disk_image(&mut drill, nodes[3]);
    drill.advance(REPORT_TIME);
    stop_nodes(&mut drill, &[nodes[3]]);
    scenario.advance(drill.get_time() - scenario.get_time());
    (scenario, nodes, drill.cluster.get_disk(nodes[3]).get_image())
}

fn start_on_image(scenario: &mut Scenario, node: NodeId, image: DiskImage) {
    stop_nodes(scenario, &[node]);
    scenario.cluster.get_disk(node).restore_image(image);
    start_nodes(scenario, &[node]);
}

#[test]
fn two_voters_keep_serving_after_the_records_of_an_image_drill_have_reached_them() {
    for start_copy in [start_file_copy, start_disk_image] {
        let (mut scenario, [stopped, _, _, spare], clone) = run_image_drill(start_copy);
        stop_nodes(&mut scenario, &[stopped]);
        scenario.settle_new_transfers(0, 1, 8);
        start_on_image(&mut scenario, spare, clone);
        scenario.advance(2 * REPORT_TIME);
        assert!(scenario.cluster.find_leader(0).is_some(), "shard 0 has no majority");
        scenario.settle_new_transfers(0, 1, 8);
    }
}

/// Returns a cluster whose voters were told of a drill on disk images while they had no leader.
fn notify_leaderless_voters(start_copy: fn(&mut Scenario, NodeId)) -> (Scenario, [NodeId; 4]) {
    let (mut scenario, nodes, clone) = run_image_drill(start_copy);
    start_on_image(&mut scenario, nodes[3], clone);
    for is_blocked in [true, false] {
        for &sender in &nodes[..3] {
            for &receiver in nodes[..3].iter().filter(|&&receiver| receiver != sender) {
                scenario.cluster.network.set_blocked(sender, receiver, is_blocked);
            }
        }
        if is_blocked {
            scenario.advance(3 * REPORT_TIME);
        }
    }
    (scenario, nodes)
}

#[test]
fn three_suspect_voters_resume_after_an_image_drill_without_the_operator() {
    for start_copy in [start_file_copy, start_disk_image] {
        let (mut scenario, _) = notify_leaderless_voters(start_copy);
        scenario.advance(Duration::from_secs(10));
        assert!(scenario.cluster.find_leader(0).is_some(), "shard 0 has no majority");
        assert_restart_keeps_majority(&mut scenario);
    }
}

/// Either of the two may be a resumed original, whose image has committed with the third voter.
#[test]
#[should_panic(expected = "shard 0 has no majority")]
fn known_issue_two_voters_wait_for_the_third_if_an_image_drill_reaches_them_without_a_leader() {
    let (mut scenario, [isolated, ..]) = notify_leaderless_voters(start_disk_image);
    scenario.cluster.set_isolated(isolated, true);
    scenario.advance(Duration::from_secs(10));
    assert!(scenario.cluster.find_leader(0).is_some(), "shard 0 has no majority");
}

/// The short starts end before the boot epoch is raised, but each appends to the WAL.
#[test]
fn no_restarts_hide_a_rollback_from_a_witness_that_was_down() {
    for (restart_count, uptime_ms) in [(1, 3000), (5, 1500), (300, 20)] {
        for stop in [Stop::Kill, Stop::PowerLoss] {
            let scenario = Scenario::new(1, 3);
            let image = scenario.cluster.get_disk(0).get_image();
            assert_rollback_is_detected(scenario, |scenario| {
                scenario.cluster.get_disk(0).restore_image(image);
                for _ in 0..restart_count {
                    scenario.cluster.start_node(0);
                    scenario.advance(Duration::from_millis(uptime_ms));
                    scenario.cluster.stop_node(0, stop);
                }
            });
        }
    }
}

#[test]
fn no_restarts_make_old_copies_pass_for_moved_ones() {
    let mut scenario = Scenario::new(1, 4);
    let nodes = scenario.get_replica_nodes(0);
    let witness = (0..4).find(|node| !nodes.contains(node)).unwrap();
    scenario.advance(REPORT_TIME);
    let images = nodes.map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(0, 1, 8);
    scenario.advance(REPORT_TIME);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2, 3]);
    images.into_iter().for_each(|(node, image)| scenario.cluster.get_disk(node).copy_image(image));
    for _ in 0..2 {
        stop_nodes(&mut scenario, &nodes);
        start_nodes(&mut scenario, &nodes);
        scenario.advance(Duration::from_secs(5));
    }
    start_nodes(&mut scenario, &[witness]);
    scenario.advance(REPORT_TIME);
    assert!(!scenario.plan_recovery(0, &[0, 1, 2, 3]).unwrap().plan.is_lossless);
}

/// No other shard holds a trace of transfers within the shard.
#[test]
fn a_node_outside_the_shard_exposes_a_rollback_of_its_disks() {
    for restarted_count in [2, 3] {
        let mut scenario = Scenario::new(2, 6);
        let nodes = scenario.get_replica_nodes(1);
        let images = nodes.map(|node| (node, scenario.cluster.get_disk(node).get_image()));
        scenario.settle_new_transfers(1, 3, 8);
        scenario.advance(REPORT_TIME);
        scenario.expect_loss([1], Loss::Noticed).unwrap();
        stop_nodes(&mut scenario, &nodes);
        for (node, image) in images.into_iter().take(restarted_count) {
            scenario.cluster.get_disk(node).restore_image(image);
            scenario.cluster.start_node(node);
        }
        assert_no_leader(&mut scenario, 1);
        start_nodes(&mut scenario, &nodes);
        scenario.verify_recovery(TIMEOUT).unwrap();
    }
}

/// The witnesses have restarted too, so they know of no leader of the shard.
#[test]
fn a_redeployed_first_state_does_not_serve() {
    let mut scenario = Scenario::without_waiting(create_options(2, 6));
    let first_states = Vec::from_iter((0..6).map(|node| move_files(&mut scenario, node)));
    scenario.settle_new_transfers(1, 3, 8);
    scenario.advance(REPORT_TIME);
    let nodes = scenario.get_replica_nodes(1);
    scenario.expect_loss([1], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2, 3, 4, 5]);
    for node in nodes {
        scenario.cluster.get_disk(node).copy_image(first_states[node as usize].clone());
    }
    start_nodes(&mut scenario, &[0, 1, 2, 3, 4, 5]);
    assert_no_leader(&mut scenario, 1);
    scenario.verify_recovery(TIMEOUT).unwrap();
}

/// The witness is erased last, so no disk is left that has seen the first states run.
#[test]
fn a_redeployed_first_state_does_not_serve_after_every_disk_was_replaced() {
    let mut scenario = Scenario::without_waiting(create_options(1, 4));
    let first_states = Vec::from_iter((0..4).map(|node| move_files(&mut scenario, node)));
    scenario.settle_new_transfers(0, 1, 8);
    let nodes = scenario.get_replica_nodes(0);
    let witness = (0..4).find(|node| !nodes.contains(node)).unwrap();
    for node in nodes.into_iter().chain([witness]) {
        stop_nodes(&mut scenario, &[node]);
        scenario.cluster.get_disk(node).wipe();
        start_nodes(&mut scenario, &[node]);
        scenario.assert_convergence();
    }
    scenario.advance(Duration::from_secs(3));
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2, 3]);
    for node in nodes {
        scenario.cluster.get_disk(node).copy_image(first_states[node as usize].clone());
    }
    start_nodes(&mut scenario, &[0, 1, 2, 3]);
    assert_no_leader(&mut scenario, 0);
}

/// The shard is stopped, so no replica is active while the witness loses its watermarks.
#[test]
fn a_redeployed_first_state_does_not_serve_although_its_witness_was_redeployed_earlier() {
    for is_stopped_by_move in [true, false] {
        let mut scenario = Scenario::without_waiting(create_options(1, 4));
        let first_states = Vec::from_iter((0..4).map(|node| move_files(&mut scenario, node)));
        scenario.settle_new_transfers(0, 1, 1);
        scenario.advance(REPORT_TIME);
        let nodes = scenario.get_replica_nodes(0);
        let witness = (0..4).find(|node| !nodes.contains(node)).unwrap();
        scenario.expect_loss([0], Loss::Noticed).unwrap();
        let redeploy_nodes = |scenario: &mut Scenario, redeployed_nodes: &[NodeId]| {
            stop_nodes(scenario, &[0, 1, 2, 3]);
            for &node in redeployed_nodes {
                scenario.cluster.get_disk(node).copy_image(first_states[node as usize].clone());
            }
            start_nodes(scenario, &[0, 1, 2, 3]);
            assert_no_leader(scenario, 0);
        };
        if is_stopped_by_move {
            stop_nodes(&mut scenario, &[0, 1, 2, 3]);
            (0..4).for_each(|node| drop(move_files(&mut scenario, node)));
            assert_no_leader(&mut scenario, 0);
            redeploy_nodes(&mut scenario, &[witness, nodes[0], nodes[1]]);
        } else {
            redeploy_nodes(&mut scenario, &nodes);
            redeploy_nodes(&mut scenario, &[witness]);
        }
        redeploy_nodes(&mut scenario, &nodes);
    }
}

/// The documented start after a restore of images, where no witness is left.
#[test]
fn a_start_with_recover_on_three_images_keeps_what_they_hold() {
    let mut scenario = Scenario::new(2, 3);
    let transfers = scenario.settle_new_transfers(1, 3, 100);
    scenario.advance(REPORT_TIME);
    let images = [0, 1, 2].map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(1, 5, 8);
    scenario.expect_loss([0, 1], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2]);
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
    stop_nodes(&mut scenario, &nodes);
    let originals = nodes.map(|node| (node, move_files(&mut scenario, node)));
    assert_no_leader(&mut scenario, 1);
    stop_nodes(&mut scenario, &nodes);
    for (node, original) in originals {
        scenario.cluster.get_disk(node).restore_image(original);
    }
    start_nodes(&mut scenario, &nodes);
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

/// Its late answer is about replicas that the recovery has replaced.
#[test]
fn a_witness_that_returns_after_the_recovery_costs_no_vote() {
    let mut scenario = Scenario::new(1, 4);
    let nodes = scenario.get_replica_nodes(0);
    let witness = (0..4).find(|node| !nodes.contains(node)).unwrap();
    scenario.advance(REPORT_TIME);
    let images = nodes.map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.advance(REPORT_TIME);
    scenario.expect_loss([0], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2, 3]);
    images.into_iter().for_each(|(node, image)| scenario.cluster.get_disk(node).copy_image(image));
    start_nodes(&mut scenario, &nodes);
    assert_no_leader(&mut scenario, 0);
    scenario.recover_shard(0).unwrap();
    scenario.advance(Duration::from_secs(10));
    let transfers = scenario.settle_new_transfers(0, 1, 8);

    stop_nodes(&mut scenario, &nodes);
    start_nodes(&mut scenario, &[0, 1, 2, 3]);
    scenario.wait_until(|harness| harness.cluster.get_node_status(witness).unwrap().ready);
    scenario.advance(REPORT_TIME);
    scenario.assert_replayed(&transfers);
}

fn deliver_drill_packets(scenario: &mut Scenario) {
    scenario.advance(REPORT_TIME);
    let packets = scenario.cluster.capture_drill_packets(Duration::from_millis(300));
    let drill_duration = packets.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    scenario.cluster.deliver_drill_packets(packets);
}

/// Returns the clone of a node without replicas, from a drill on copies of all nodes.
fn recover_spare_clone(scenario: &mut Scenario) -> RecoveredClone {
    scenario.advance(REPORT_TIME);
    let nodes = scenario.get_replica_nodes(0);
    let spare = scenario.cluster.get_node_ids().find(|node| !nodes.contains(node)).unwrap();
    let clone = scenario.cluster.recover_clone_with_map(spare, |_| {});
    let drill_duration = clone.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    clone
}

#[track_caller]
fn assert_restart_keeps_majority(scenario: &mut Scenario) {
    let nodes = Vec::from_iter(scenario.cluster.get_node_ids());
    stop_nodes(scenario, &nodes);
    start_nodes(scenario, &nodes);
    scenario.advance(Duration::from_secs(10));
    assert!(scenario.cluster.find_leader(0).is_some(), "shard 0 has no majority after a restart");
    scenario.assert_convergence();
}

#[test]
fn running_clones_cost_their_originals_no_vote() {
    let mut scenario = Scenario::new(1, 3);
    for _ in 0..2 {
        deliver_drill_packets(&mut scenario);
        scenario.advance(REPORT_TIME);
        assert_restart_keeps_majority(&mut scenario);
    }
}

#[test]
fn a_rollback_is_detected_after_running_clones_have_reached_the_cluster() {
    for is_image_before_drill in [true, false] {
        let mut scenario = Scenario::new(1, 3);
        let mut image = scenario.cluster.get_disk(0).get_image();
        deliver_drill_packets(&mut scenario);
        scenario.advance(REPORT_TIME);
        if !is_image_before_drill {
            image = scenario.cluster.get_disk(0).get_image();
        }
        assert_rollback_is_detected(scenario, |it| it.cluster.get_disk(0).restore_image(image));
    }
}

/// A notice alone must not cost a vote, since no third voter can confirm the other two.
#[test]
fn two_voters_keep_serving_after_running_clones_have_reached_them() {
    let mut scenario = Scenario::new(1, 3);
    scenario.advance(REPORT_TIME);
    let packets = scenario.cluster.capture_drill_packets(Duration::from_millis(300));
    let drill_duration = packets.end_time - scenario.get_time();
    scenario.advance(drill_duration);
    stop_nodes(&mut scenario, &[0]);
    scenario.cluster.deliver_drill_packets(packets);
    scenario.settle_new_transfers(0, 1, 8);
    scenario.advance(REPORT_TIME);
    stop_nodes(&mut scenario, &[1, 2]);
    start_nodes(&mut scenario, &[1, 2]);
    scenario.settle_new_transfers(0, 1, 8);
    start_nodes(&mut scenario, &[0]);
    scenario.assert_convergence();
}

#[test]
fn a_clone_without_replicas_costs_the_running_nodes_no_vote() {
    let mut scenario = Scenario::new(1, 4);
    let clone = recover_spare_clone(&mut scenario);
    scenario.replace_with_clone(clone);
    scenario.advance(REPORT_TIME);
    assert_restart_keeps_majority(&mut scenario);
}

/// To the starting nodes, this equals a return to the originals of moved files.
#[test]
#[should_panic(expected = "shard 0 has no majority after a restart")]
fn known_issue_a_clone_takes_the_votes_of_nodes_that_were_down_when_it_arrived() {
    let mut scenario = Scenario::new(1, 4);
    let clone = recover_spare_clone(&mut scenario);
    stop_nodes(&mut scenario, &[0, 1, 2, 3]);
    scenario.replace_with_clone(clone);
    assert_restart_keeps_majority(&mut scenario);
}

#[test]
fn the_first_node_of_a_grown_cluster_rejoins_with_an_empty_disk() {
    let mut scenario = Scenario::new(2, 1);
    let transfers = scenario.settle_new_transfers(0, 1, 8);
    update_map(&mut scenario, |map| map.nodes.extend((1..3).map(create_node_info)));
    scenario.wait_until(Harness::is_healthy);
    stop_nodes(&mut scenario, &[0]);
    scenario.cluster.get_disk(0).wipe();
    for _ in 0..2 {
        stop_nodes(&mut scenario, &[0]);
        start_nodes(&mut scenario, &[0]);
        scenario.advance(Duration::from_millis(1));
    }
    scenario.wait_until(Harness::is_healthy);
    scenario.assert_replayed(&transfers);
}

/// Node 2 has been down since before the copy, and node 1 is down now. Nodes 0 and 2 then hold the
/// bytes that a power loss at the time of the copy leaves, after which they must serve.
fn assert_unwitnessed_rollback_loses_nothing(
    seed: u64,
    restore: impl FnOnce(&MemoryDisk, DiskImage),
) {
    let mut scenario = Scenario::with_options(ClusterOptions { seed, ..create_options(1, 3) });
    stop_nodes(&mut scenario, &[2]);
    scenario.settle_new_transfers(0, 1, 8);
    scenario.advance(REPORT_TIME);
    let image = scenario.cluster.get_disk(0).get_image();
    scenario.settle_new_transfers(0, 2, 1);
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    (0..2).for_each(|node| scenario.cluster.stop_node(node, Stop::PowerLoss));
    restore(scenario.cluster.get_disk(0), image);
    start_nodes(&mut scenario, &[0, 2]);
    scenario.advance(Duration::from_secs(5));
    if scenario.cluster.find_leader(0).is_some() {
        assert_eq!(scenario.get_balance(2), INITIAL_BALANCE + 1, "the shard serves an old state");
    }
}

#[test]
#[should_panic(expected = "the shard serves an old state")]
fn known_issue_a_disk_image_serves_while_every_witness_is_down() {
    assert_unwitnessed_rollback_loses_nothing(1, MemoryDisk::restore_image);
}

/// Some of the power losses leave exactly the markers of the copy, whose inodes the overwrite keeps.
#[test]
#[should_panic(expected = "the shard serves an old state")]
fn known_issue_an_overwrite_after_a_power_loss_serves_while_every_witness_is_down() {
    let mode = CopyMode { is_in_place: true, skips_unchanged: false, deletes_others: true };
    for seed in 0..2000 {
        assert_unwitnessed_rollback_loses_nothing(seed, |disk, copy| {
            disk.copy_files(&copy, mode, |_| true)
        });
    }
}

#[test]
#[should_panic(expected = "the shard serves its initial balances")]
fn known_issue_a_redeployed_first_state_serves_while_every_witness_is_down() {
    let mut scenario = Scenario::without_waiting(create_options(1, 4));
    let first_states = Vec::from_iter((0..4).map(|node| move_files(&mut scenario, node)));
    scenario.settle_new_transfers(0, 1, 1);
    scenario.advance(REPORT_TIME);
    let nodes = scenario.get_replica_nodes(0);
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2, 3]);
    for node in nodes {
        scenario.cluster.get_disk(node).copy_image(first_states[node as usize].clone());
    }
    start_nodes(&mut scenario, &nodes);
    scenario.advance(Duration::from_secs(10));
    if scenario.cluster.find_leader(0).is_some() {
        let balance = scenario.get_balance(1);
        assert_eq!(balance, INITIAL_BALANCE + 1, "the shard serves its initial balances");
    }
}

/// The first start cannot be stored, and its appends pass the watermarks that the witness holds.
#[test]
#[should_panic(expected = "the witness did not stop the rolled-back shard")]
fn known_issue_a_second_start_with_no_free_byte_hides_a_rollback_from_a_witness_that_was_down() {
    let node = NodeOptions::default();
    let mut scenario = Scenario::with_options(ClusterOptions { node, ..create_options(1, 4) });
    let nodes = scenario.get_replica_nodes(0);
    scenario.advance(REPORT_TIME);
    let images = nodes.map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(0, 1, 8);
    scenario.advance(REPORT_TIME);
    scenario.expect_loss([0], Loss::Unnoticed).unwrap();
    stop_nodes(&mut scenario, &[0, 1, 2, 3]);
    for (node, image) in images {
        scenario.cluster.get_disk(node).restore_image(image);
        scenario.cluster.get_disk(node).set_capacity(Some(0));
    }
    start_nodes(&mut scenario, &nodes);
    scenario.advance(Duration::from_secs(30));
    stop_nodes(&mut scenario, &nodes);
    nodes.into_iter().for_each(|node| scenario.cluster.get_disk(node).set_capacity(None));
    start_nodes(&mut scenario, &[0, 1, 2, 3]);
    scenario.advance(Duration::from_secs(10));
    let leader = scenario.cluster.find_leader(0);
    assert_eq!(leader, None, "the witness did not stop the rolled-back shard");
}
