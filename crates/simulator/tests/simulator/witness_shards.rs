//! All disks of shard 1 go back, and only shard 0, on other nodes, knows how far it had come.

use std::time::Duration;

use bursa_memory_storage::{DiskImage, MemoryDisk};
use bursa_protocol::{LedgerOperation, NodeId, Operation, ShardHealth};
use bursa_simulator::{Call, Loss, Stop};

use crate::scenario::{Scenario, TIMEOUT};
use crate::verification::{
    assert_no_leader, declare_lost_nodes, move_files, start_nodes, stop_nodes,
};

const ALL_NODES: [NodeId; 6] = [0, 1, 2, 3, 4, 5];

/// Long enough for the witness to commit a height.
const REPORT_DURATION: Duration = Duration::from_secs(2);

/// Returns the scenario and the stopped voters of shard 1, whose disks lack confirmed transfers.
fn roll_back_voters(restore: fn(&MemoryDisk, DiskImage)) -> (Scenario, [NodeId; 3]) {
    let mut scenario = Scenario::new(2, 6);
    let voters = scenario.get_replica_nodes(1);
    scenario.advance(REPORT_DURATION);
    let images = voters.map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(1, 3, 8);
    scenario.advance(REPORT_DURATION);
    scenario.expect_loss([1], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &voters, Stop::Reboot);
    images.into_iter().for_each(|(node, image)| restore(scenario.cluster.get_disk(node), image));
    (scenario, voters)
}

#[track_caller]
fn assert_no_answer(scenario: &mut Scenario) {
    let operation = Operation::Ledger(LedgerOperation::GetAccounts { accounts: vec![3] });
    let calls = scenario.execute_all(vec![(1, operation)], TIMEOUT, Call::is_answered);
    assert_eq!(calls.err().map(|violation| violation.promise), Some("liveness"));
}

#[test]
fn a_rolled_back_shard_waits_for_its_witness_through_further_restarts() {
    let (mut scenario, voters) = roll_back_voters(MemoryDisk::restore_image);
    for _ in 0..2 {
        stop_nodes(&mut scenario, &ALL_NODES, Stop::Kill);
        start_nodes(&mut scenario, &voters);
        assert_no_answer(&mut scenario);
        assert_eq!(scenario.get_health().shards[1], ShardHealth::Refusing);
    }
    start_nodes(&mut scenario, &ALL_NODES);
    assert_no_answer(&mut scenario);
    assert!(scenario.needs_recovery(1));
}

/// The third voter has kept running, but was cut off before the images were taken. Returns it last.
fn roll_back_beside_lagging_voter() -> (Scenario, [NodeId; 3]) {
    let mut scenario = Scenario::new(2, 6);
    let [leader, follower, lagging] = scenario.get_replica_nodes(1);
    scenario.advance(REPORT_DURATION);
    scenario.cluster.set_isolated(lagging, true);
    let images = [leader, follower].map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(1, 3, 8);
    scenario.advance(REPORT_DURATION);
    scenario.expect_loss([1], Loss::Noticed).unwrap();
    let other_nodes = Vec::from_iter(ALL_NODES.into_iter().filter(|&node| node != lagging));
    stop_nodes(&mut scenario, &other_nodes, Stop::Reboot);
    for (node, image) in images {
        scenario.cluster.get_disk(node).restore_image(image);
    }
    scenario.cluster.set_isolated(lagging, false);
    (scenario, [leader, follower, lagging])
}

#[test]
fn a_rolled_back_majority_waits_for_its_witness_beside_a_lagging_voter() {
    let (mut scenario, [leader, follower, _]) = roll_back_beside_lagging_voter();
    start_nodes(&mut scenario, &[leader, follower]);
    assert_no_answer(&mut scenario);
}

#[test]
fn a_lagging_voter_that_reaches_only_one_of_two_rolled_back_voters_waits_for_its_witness() {
    let (mut scenario, [leader, follower, lagging]) = roll_back_beside_lagging_voter();
    for (sender, receiver) in [(leader, lagging), (lagging, leader)] {
        scenario.cluster.network.set_blocked(sender, receiver, true);
    }
    start_nodes(&mut scenario, &[leader, follower]);
    scenario.advance(TIMEOUT);
    assert_no_answer(&mut scenario);
}

/// Returns the scenario and the voters of shard 1, after the nodes of shard 0 have lost power.
fn stop_witness() -> (Scenario, [NodeId; 3]) {
    let mut scenario = Scenario::new(2, 6);
    let [witness_nodes, voters] = [0, 1].map(|shard| scenario.get_replica_nodes(shard));
    scenario.advance(REPORT_DURATION);
    stop_nodes(&mut scenario, &witness_nodes, Stop::PowerLoss);
    (scenario, voters)
}

#[test]
fn process_restarts_and_the_reboots_of_one_voter_at_a_time_need_no_witness() {
    let (mut scenario, voters) = stop_witness();
    for node in voters {
        stop_nodes(&mut scenario, &voters, Stop::Kill);
        start_nodes(&mut scenario, &voters);
        scenario.cluster.stop_node(node, Stop::Reboot);
        scenario.cluster.start_node(node);
        scenario.settle_new_transfers(1, 3, 1);
        scenario.advance(REPORT_DURATION);
    }
}

#[test]
fn the_witness_or_the_declaration_of_its_loss_ends_the_wait_for_good() {
    for is_witness_lost in [false, true] {
        let (mut scenario, voters) = stop_witness();
        let witness_nodes = scenario.cluster.get_map().get_replica_nodes(0).to_vec();
        stop_nodes(&mut scenario, &voters, Stop::PowerLoss);
        start_nodes(&mut scenario, &voters);
        assert_no_answer(&mut scenario);
        declare_lost_nodes(&mut scenario, 1, &witness_nodes[..1]);
        assert_no_answer(&mut scenario);
        match is_witness_lost {
            true => declare_lost_nodes(&mut scenario, 1, &witness_nodes[..2]),
            false => start_nodes(&mut scenario, &witness_nodes),
        }
        let transfers = scenario.settle_new_transfers(1, 3, 8);
        scenario.advance(REPORT_DURATION);
        stop_nodes(&mut scenario, &ALL_NODES, Stop::Kill);
        start_nodes(&mut scenario, &voters[1..]);
        scenario.assert_replayed(&transfers);
    }
}

#[test]
fn a_rolled_back_shard_answers_no_read_before_its_witness_stops_it() {
    let (mut scenario, voters) = roll_back_voters(MemoryDisk::restore_image);
    start_nodes(&mut scenario, &voters);
    assert_no_answer(&mut scenario);
    assert!(scenario.needs_recovery(1));
}

/// The witness is down during the restarts, so the copies look like moved files until it returns.
#[test]
fn no_restarts_make_old_copies_pass_for_moved_ones() {
    let (mut scenario, voters) = roll_back_voters(MemoryDisk::copy_image);
    stop_nodes(&mut scenario, &ALL_NODES, Stop::Kill);
    for _ in 0..2 {
        stop_nodes(&mut scenario, &voters, Stop::Kill);
        start_nodes(&mut scenario, &voters);
        scenario.advance(Duration::from_secs(5));
    }
    start_nodes(&mut scenario, &ALL_NODES);
    assert_no_leader(&mut scenario, 1);
    assert!(!scenario.plan_recovery(1, &ALL_NODES).unwrap().plan.is_lossless);
}

/// A lossless recovery would keep entries of the old leader that a later one has replaced.
#[test]
fn a_witness_without_a_leader_exposes_old_copies() {
    let (mut scenario, voters) = roll_back_voters(MemoryDisk::copy_image);
    let witness_node = scenario.cluster.get_map().get_replica_nodes(0)[0];
    stop_nodes(&mut scenario, &ALL_NODES, Stop::Kill);
    let nodes = [&voters[..], &[witness_node]].concat();
    start_nodes(&mut scenario, &nodes);
    assert_no_leader(&mut scenario, 1);
    assert_eq!(scenario.cluster.find_leader(0), None);
    assert!(!scenario.plan_recovery(1, &nodes).unwrap().plan.is_lossless);
}

/// The files equal those of a cluster that was stopped and moved at the time of the images.
#[test]
#[should_panic(expected = "old copies pass for moved files")]
fn known_issue_old_copies_of_a_shard_and_its_witness_pass_for_moved_ones() {
    let mut scenario = Scenario::new(2, 6);
    scenario.advance(REPORT_DURATION);
    let images = ALL_NODES.map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(1, 3, 8);
    scenario.advance(REPORT_DURATION);
    scenario.expect_loss([0, 1], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &ALL_NODES, Stop::Reboot);
    images.into_iter().for_each(|(node, image)| scenario.cluster.get_disk(node).copy_image(image));
    start_nodes(&mut scenario, &ALL_NODES);
    assert_no_leader(&mut scenario, 1);
    let plan = scenario.plan_recovery(1, &ALL_NODES).unwrap().plan;
    assert!(!plan.is_lossless, "old copies pass for moved files");
}

/// The copies hold every entry, but may not know yet that the last report is committed.
#[test]
fn current_copies_pass_for_moved_ones_right_after_a_report() {
    for delay_ms in (0..1200).step_by(20) {
        let mut scenario = Scenario::new(2, 6);
        let voters = scenario.get_replica_nodes(1);
        scenario.settle_new_transfers(1, 3, 8);
        scenario.advance(Duration::from_millis(delay_ms));
        stop_nodes(&mut scenario, &voters, Stop::PowerLoss);
        voters.into_iter().for_each(|node| drop(move_files(&mut scenario, node)));
        assert_no_leader(&mut scenario, 1);
        let plan = scenario.plan_recovery(1, &ALL_NODES).unwrap().plan;
        assert!(plan.is_lossless, "delay_ms is {delay_ms}");
    }
}

/// The height that it has heard belongs to the history that the recovery has replaced.
#[test]
fn a_witness_that_returns_after_the_recovery_stops_nothing() {
    let (mut scenario, voters) = roll_back_voters(MemoryDisk::copy_image);
    stop_nodes(&mut scenario, &ALL_NODES, Stop::Kill);
    start_nodes(&mut scenario, &voters);
    assert_no_leader(&mut scenario, 1);
    scenario.recover_shard(1).unwrap();
    scenario.advance(Duration::from_secs(10));

    stop_nodes(&mut scenario, &voters, Stop::Kill);
    start_nodes(&mut scenario, &ALL_NODES);
    let transfers = scenario.settle_new_transfers(1, 3, 8);
    scenario.advance(REPORT_DURATION);
    scenario.assert_replayed(&transfers);
}
