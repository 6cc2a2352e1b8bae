//! Leader changes, partitions and clocks while transfers are under way.

use std::time::Duration;

use bursa_protocol::{
    LedgerOperation, Operation, RejectReason, Response, RetryReason, TransferResult, Wait,
};
use bursa_simulator::{Stop, create_transfer_operation};

use crate::scenario::{BLOCK_INTERVAL, INITIAL_BALANCE, Scenario, is_committed, is_credited};

#[test]
fn a_lost_last_receipt_arrives_after_its_leader_is_killed() {
    let mut scenario = Scenario::new(2, 6);
    scenario.settle_new_transfers(0, 1, 1);
    scenario.cluster.network.drops_pair_messages = true;
    let transfer = scenario.create_transfer(0, 1, 5);
    assert!(matches!(scenario.submit_transfers(&[transfer])[..], [TransferResult::Saved { .. }]));
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.cluster.network.clear_faults();
    scenario.wait_until(|harness| is_credited(harness, &transfer));
}

#[test]
fn a_kill_between_commit_and_reply_or_ack_moves_money_once() {
    for (shard, has_reached_stage) in
        [(0, is_committed as fn(&_, &_) -> _), (0, is_credited), (1, is_credited)]
    {
        let mut scenario = Scenario::new(2, 6);
        let [leader, ..] = scenario.get_replica_nodes(shard);
        let transfer = scenario.create_transfer(0, 1, 5);
        scenario.send_transfers(&[transfer], Wait::Credited);
        scenario.step_until(|harness| has_reached_stage(harness, &transfer));
        // Whatever the leader has just sent to the other shard is lost too.
        scenario.cluster.drop_packets_in_flight(leader);
        scenario.cluster.stop_node(leader, Stop::Kill);

        scenario.assert_replayed(&[transfer]);
        assert_eq!(scenario.get_balance(0), INITIAL_BALANCE - 5);
        assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 5);
    }
}

#[test]
fn an_isolated_leader_gives_no_definite_answer() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, ..] = scenario.get_replica_nodes(0);
    let (valid, overdraft) =
        (scenario.create_transfer(0, 1, 5), scenario.create_transfer(2, 1, INITIAL_BALANCE + 1));
    scenario.cluster.set_isolated(leader, true);
    let read = Operation::Ledger(LedgerOperation::GetAccounts { accounts: vec![0] });
    let operations = [create_transfer_operation(vec![valid, overdraft], Wait::Saved), read];
    for call in operations.map(|operation| scenario.send_to_node(leader, 0, operation)) {
        let responses = scenario.wait_for_call(call).unwrap().responses;
        assert!(matches!(responses[..], [] | [Response::Failed(_)]), "{responses:?}");
    }

    // The old leader would have rejected the overdraft, but by now it is funded.
    scenario.settle_new_transfers(3, 2, 1);
    let result = TransferResult::Credited { fee: 0, sequence: None, replayed: false };
    assert_eq!(scenario.settle_transfers(&[valid, overdraft]), [result; 2]);
    scenario.cluster.network.clear_faults();
    scenario.assert_convergence();
}

#[test]
fn a_rejection_stays_final_after_a_top_up_and_a_failover() {
    let mut scenario = Scenario::new(1, 3);
    let overdraft = scenario.create_transfer(0, 1, INITIAL_BALANCE + 1);
    let reason = RejectReason::InsufficientFunds;
    assert_eq!(
        scenario.settle_transfers(&[overdraft]),
        [TransferResult::Rejected { reason, replayed: false }]
    );
    scenario.settle_new_transfers(2, 0, 1);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(leader, Stop::Kill);
    assert_eq!(
        scenario.settle_transfers(&[overdraft]),
        [TransferResult::Rejected { reason, replayed: true }]
    );
}

#[test]
fn a_source_without_a_majority_delivers_its_committed_receipts() {
    let mut scenario = Scenario::new(2, 6);
    scenario.settle_new_transfers(0, 1, 1);
    scenario.cluster.network.drops_pair_messages = true;
    let transfer = scenario.create_transfer(0, 1, 5);
    scenario.submit_transfers(&[transfer]);
    // The next heartbeat tells the followers of the commit.
    scenario.advance(2 * BLOCK_INTERVAL);
    let [leader, follower, _] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(leader, Stop::PowerLoss);
    scenario.cluster.stop_node(follower, Stop::PowerLoss);
    assert!(!is_credited(&scenario, &transfer));

    scenario.cluster.network.clear_faults();
    scenario.wait_until(|harness| is_credited(harness, &transfer));
    assert_eq!(scenario.cluster.find_leader(0), None);
}

#[test]
fn a_dead_destination_costs_bounded_memory_and_affects_no_other_pair() {
    let mut scenario = Scenario::new(3, 9);
    scenario.settle_new_transfers(0, 1, 8);
    let ([source_leader, ..], destination_nodes) =
        (scenario.get_replica_nodes(0), scenario.get_replica_nodes(1));
    destination_nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));

    let (end, mut outbox_lengths, mut last_results) =
        (scenario.get_time() + 1000 * BLOCK_INTERVAL, Vec::new(), Vec::new());
    while scenario.get_time() < end {
        let transfers = scenario.create_transfers(0, 1, 32);
        let call = scenario.send_transfers(&transfers, Wait::Saved);
        let start = scenario.get_time();
        scenario.settle_new_transfers(0, 2, 1);
        assert!(scenario.get_time() - start < 2 * BLOCK_INTERVAL);
        last_results = scenario.wait_for_call(call).unwrap().get_results();
        // The receipt for shard 2 leaves the outbox only after its credit is reported.
        scenario.advance(5 * BLOCK_INTERVAL);
        outbox_lengths
            .push(scenario.get_replica(source_leader, 0).summary.unwrap().outbox_receipts);
    }
    let saved_count = outbox_lengths[20];
    assert!(
        saved_count > 0 && outbox_lengths[20..].iter().all(|&length| length == saved_count),
        "{outbox_lengths:?}"
    );
    for result in last_results {
        assert!(
            matches!(
                result,
                Some(TransferResult::RetryLater {
                    reason: RetryReason::DestinationUnavailable,
                    ..
                })
            ),
            "{result:?}"
        );
    }

    destination_nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    scenario.assert_convergence();
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 8 + saved_count);
}

#[test]
fn a_shard_resumes_soon_after_its_leader_fails() {
    for (stop, limit_ms) in [(Stop::Kill, 500), (Stop::PowerLoss, 1500)] {
        let mut scenario = Scenario::new(2, 3);
        let [leader, ..] = scenario.get_replica_nodes(0);
        scenario.cluster.stop_node(leader, stop);
        let start = scenario.get_time();
        scenario.wait_until(|harness| harness.cluster.find_leader(0).is_some());
        let (successor, transfer) =
            (scenario.cluster.find_leader(0).unwrap(), scenario.create_transfer(0, 2, 1));
        let call = scenario.send_to_node(
            successor,
            0,
            create_transfer_operation(vec![transfer], Wait::Saved),
        );
        assert!(scenario.wait_for_call(call).unwrap().is_settled());
        assert!(scenario.get_time() - start < Duration::from_millis(limit_ms), "{stop:?}");
    }
}

#[test]
fn a_follower_that_cannot_hear_its_leader_does_not_depose_it() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, follower, _] = scenario.get_replica_nodes(0);
    let term = scenario.get_replica(leader, 0).term;
    scenario.cluster.network.set_blocked(leader, follower, true);
    scenario.advance(Duration::from_secs(10));
    scenario.settle_new_transfers(0, 1, 8);
    scenario.cluster.network.clear_faults();
    scenario.assert_convergence();
    assert_eq!(scenario.get_replica(leader, 0).term, term);
}

#[test]
fn a_leader_that_hears_nothing_is_replaced() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, followers @ ..] = scenario.get_replica_nodes(0);
    followers
        .into_iter()
        .for_each(|follower| scenario.cluster.network.set_blocked(follower, leader, true));
    scenario.settle_new_transfers(0, 1, 8);
    assert_ne!(scenario.cluster.find_leader(0), Some(leader));
}

#[test]
fn jumping_wall_clocks_cause_no_election_and_no_error() {
    let mut scenario = Scenario::new(2, 3);
    let get_terms = |scenario: &Scenario| [0, 1].map(|shard| scenario.get_replica(0, shard).term);
    let (terms, mut transfers) = (get_terms(&scenario), Vec::new());
    for jump_ms in [-1_700_000_000_000, 5_000_000_000_000, -86_400_000, 1] {
        for node in scenario.cluster.get_node_ids() {
            scenario.cluster.jump_clocks(node, jump_ms, Duration::ZERO);
            transfers.extend(scenario.settle_new_transfers(0, 1, 16));
        }
    }
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
    assert_eq!(get_terms(&scenario), terms);
}

/// The copy ends in uncommitted entries, at indexes that A has since acknowledged to the next leader.
#[test]
fn a_heartbeat_does_not_commit_the_superseded_entries_of_a_restored_leader() {
    for delay_ms in (0..120).step_by(2) {
        let mut scenario = Scenario::new(1, 3);
        let [a, ..] = scenario.get_replica_nodes(0);
        scenario.cluster.set_isolated(a, true);
        let uncommitted = scenario.create_transfers(0, 1, 8);
        scenario.send_transfers(&uncommitted, Wait::Saved);
        scenario.step_until(|harness| harness.cluster.find_leader(0).is_some_and(|node| node != a));
        let image = scenario.cluster.get_disk(a).get_image();
        scenario.cluster.set_isolated(a, false);
        scenario.advance(Duration::from_millis(delay_ms));

        scenario.cluster.stop_node(a, Stop::Kill);
        scenario.cluster.get_disk(a).copy_image(image);
        scenario.cluster.start_node(a);
        scenario.advance(Duration::from_secs(1));
        scenario.assert_convergence();
        assert_eq!(scenario.get_balance(1), INITIAL_BALANCE, "after {delay_ms} ms");
    }
}
