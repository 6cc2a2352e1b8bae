//! Disks that are full, stalled or failing.

use std::time::Duration;

use bursa_protocol::{
    HealthVerdict, LedgerOperation, NodeId, Operation, RetryReason, TransferResult, Wait,
};
use bursa_replica::NodeOptions;
use bursa_simulator::{Call, ClusterOptions, Harness, Stop};
use bursa_storage::Disk;

use crate::membership::update_map;
use crate::scenario::{
    BLOCK_INTERVAL, INITIAL_BALANCE, Scenario, TIMEOUT, create_options, is_credited,
};

fn leave_free_bytes(scenario: &Scenario, node: u32, free_bytes: u64) {
    let disk = scenario.cluster.get_disk(node);
    disk.set_capacity(Some(disk.get_used_bytes() + free_bytes));
}

#[test]
fn full_disks_refuse_new_transfers_and_credit_saved_ones() {
    let mut scenario = Scenario::new(2, 3);
    scenario.settle_new_transfers(0, 1, 1);
    scenario.cluster.network.drops_pair_messages = true;
    let saved = scenario.create_transfer(0, 1, 5);
    assert!(matches!(scenario.submit_transfers(&[saved])[..], [TransferResult::Saved { .. }]));
    let reserve_bytes = scenario.cluster.get_options().node.disk_reserve_bytes;
    scenario
        .cluster
        .get_node_ids()
        .for_each(|node| leave_free_bytes(&scenario, node, reserve_bytes / 2));
    scenario.advance(Duration::from_secs(1));

    let refused = [scenario.create_transfer(0, 1, 7), scenario.create_transfer(0, 2, 7)];
    for result in scenario.submit_transfers(&refused) {
        assert!(
            matches!(result, TransferResult::RetryLater { reason: RetryReason::DiskFull, .. }),
            "{result:?}"
        );
    }
    scenario.cluster.network.clear_faults();
    scenario.wait_until(|harness| is_credited(harness, &saved));
    scenario.assert_replayed(&[saved]);

    scenario
        .cluster
        .get_node_ids()
        .for_each(|node| scenario.cluster.get_disk(node).set_capacity(None));
    scenario.settle_transfers(&refused);
    assert_eq!(scenario.get_balance(0), INITIAL_BALANCE - 20);
    scenario.assert_convergence();
}

#[test]
fn one_disk_without_any_space_does_not_stop_its_shards() {
    let mut scenario = Scenario::new(2, 3);
    let [leader, ..] = scenario.get_replica_nodes(0);
    leave_free_bytes(&scenario, leader, 0);
    scenario.settle_new_transfers(0, 1, 800);
    assert_ne!(scenario.cluster.find_leader(0), Some(leader));
    scenario.cluster.get_disk(leader).set_capacity(None);
    scenario.assert_convergence();
}

#[test]
fn a_stalled_disk_gives_up_leadership() {
    let mut scenario = Scenario::new(2, 3);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.set_disk_stalled(leader, true);
    let delay = scenario
        .wait_until(|harness| harness.cluster.find_leader(0).is_some_and(|node| node != leader));
    assert!(delay < Duration::from_secs(3), "{delay:?}");
    scenario.settle_new_transfers(0, 1, 100);
    scenario.cluster.set_disk_stalled(leader, false);
    scenario.assert_convergence();
}

#[test]
fn a_leader_that_cannot_write_segments_gives_up_leadership() {
    let mut options = create_options(1, 3);
    options.node.wal_bytes_max = NodeOptions::default().wal_bytes_max;
    let mut scenario = Scenario::with_options(options);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.get_disk(leader).set_failing_prefix(Some("segment-"));
    for _ in 0..20 {
        scenario.settle_new_transfers(0, 1, 100);
    }
    assert_ne!(scenario.cluster.find_leader(0), Some(leader));
    scenario.wait_until(|harness| !harness.cluster.get_node_status(leader).unwrap().ready);
    scenario.cluster.get_disk(leader).set_failing_prefix(None);
    scenario.assert_convergence();
}

#[test]
fn a_node_is_degraded_while_its_background_writes_keep_failing() {
    for prefix in ["segment-", "snapshot-", "node", "cluster-map"] {
        let mut options = create_options(1, 3);
        options.node.snapshot_interval = Duration::from_secs(2);
        let mut scenario = Scenario::with_options(options);
        let [_, follower, _] = scenario.get_replica_nodes(0);
        scenario.cluster.get_disk(follower).set_failing_prefix(Some(prefix));
        scenario.settle_new_transfers(0, 1, 100);
        update_map(&mut scenario, |map| map.tokens[0].name = "renamed".into());
        scenario.advance(Duration::from_secs(10));
        for _ in 0..100 {
            scenario.advance(Duration::from_millis(70));
            assert_eq!(scenario.get_health().verdict, HealthVerdict::Degraded, "{prefix}");
        }
        scenario.cluster.get_disk(follower).set_failing_prefix(None);
        scenario.wait_until(Harness::is_healthy);
    }
}

#[test]
fn background_writes_that_succeed_on_a_retry_leave_a_node_healthy() {
    let mut scenario = Scenario::new(1, 3);
    let [_, follower, _] = scenario.get_replica_nodes(0);
    for prefix in [Some("segment-"), None].repeat(5) {
        scenario.cluster.get_disk(follower).set_failing_prefix(prefix);
        scenario.settle_new_transfers(0, 1, 40);
        for _ in 0..10 {
            scenario.advance(Duration::from_millis(100));
            assert!(scenario.is_healthy());
        }
    }
}

#[test]
fn a_restart_on_a_full_disk_replays_more_segments_than_fit_in_memory() {
    for free_bytes in [None, Some(200 << 10)] {
        let mut options = create_options(1, 3);
        options.node.wal_bytes_max = NodeOptions::default().wal_bytes_max;
        options.job_latency = Duration::from_millis(5)..=Duration::from_millis(10);
        let mut scenario = Scenario::with_options(options);
        for _ in 0..900 {
            scenario.settle_new_transfers(0, 1, 10);
        }
        scenario.advance(Duration::from_secs(5));
        for node in scenario.cluster.get_node_ids() {
            scenario.cluster.stop_node(node, Stop::Kill);
            let disk = scenario.cluster.get_disk(node);
            disk.remove_file("reserved-space").unwrap();
            // Without `free_bytes`, another program takes every byte that the node frees.
            disk.set_capacity(Some(free_bytes.map_or(0, |bytes| disk.get_used_bytes() + bytes)));
        }
        scenario.cluster.get_node_ids().for_each(|node| scenario.cluster.start_node(node));
        assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 9000, "{free_bytes:?}");
    }
}

#[test]
fn a_failed_write_ends_the_process() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.fail_writes_after(leader, 1, None);
    let transfers = scenario.settle_new_transfers(0, 1, 100);
    assert!(scenario.cluster.get_node(leader).is_none());
    scenario.cluster.start_node(leader);
    scenario.assert_convergence();
    scenario.assert_replayed(&transfers);
}

#[test]
fn uniformly_slow_disks_still_make_progress() {
    // An append takes two syncs, so the slowest is that of a disk with syncs of 0.75 s.
    for append_ms in [300, 900, 1500] {
        let mut options = create_options(2, 3);
        let append_time = Duration::from_millis(append_ms);
        options.wal_latency = append_time..=append_time * 11 / 10;
        options.job_latency = options.wal_latency.clone();
        let mut scenario = Scenario::without_waiting(options);
        for round in 0..2 {
            // No client would wait for an answer, so the transfer is resent until it has landed.
            let transfer = scenario.create_transfer(0, 1, 1);
            let deadline = scenario.get_time() + 40 * append_time;
            while !is_credited(&scenario, &transfer) {
                assert!(
                    scenario.get_time() < deadline,
                    "round {round} with appends of {append_time:?}"
                );
                scenario.send_transfers(&[transfer], Wait::Saved);
                scenario.advance(Duration::from_millis(200));
            }
            if round == 0 {
                let leader = scenario.cluster.find_leader(1).unwrap();
                scenario.cluster.stop_node(leader, Stop::PowerLoss);
            }
        }
    }
}

/// Stops a node that leads, while each append on `slow_nodes` takes `append_time`.
fn assert_leaders_are_replaced(slow_nodes: &[NodeId], append_time: Duration) {
    let mut scenario = Scenario::new(8, 3);
    slow_nodes.iter().for_each(|&node| scenario.cluster.set_append_delay(node, append_time));
    scenario.advance(append_time * 10);
    let leader = (0..8).find_map(|shard| scenario.cluster.find_leader(shard)).unwrap();
    scenario.cluster.stop_node(leader, Stop::PowerLoss);
    let deadline = scenario.get_time() + append_time * 30;
    while let Some(shard) = (0..8).find(|&it| scenario.cluster.find_leader(it).is_none()) {
        assert!(
            scenario.get_time() < deadline,
            "shard {shard} has no leader with appends of {append_time:?} on nodes {slow_nodes:?}"
        );
        scenario.advance(BLOCK_INTERVAL);
    }
}

#[test]
fn a_stopped_leader_is_replaced_while_every_append_takes_seconds() {
    for append_time in [4, 6, 15].map(Duration::from_secs) {
        assert_leaders_are_replaced(&[0, 1, 2], append_time);
    }
}

#[test]
fn a_stopped_leader_is_replaced_while_the_appends_of_one_survivor_take_seconds() {
    for append_time in [4, 6, 15].map(Duration::from_secs) {
        assert_leaders_are_replaced(&[2], append_time);
    }
}

#[test]
#[should_panic(expected = "has no leader with appends of 60s")]
fn known_issue_no_leader_is_elected_while_every_append_takes_a_minute() {
    assert_leaders_are_replaced(&[0, 1, 2], Duration::from_secs(60));
}

#[test]
fn a_slow_voter_that_restarts_on_a_fast_disk_is_asked_for_its_vote_again() {
    let has_leaders =
        |scenario: &Scenario| (0..8).all(|shard| scenario.cluster.find_leader(shard).is_some());
    for outage_s in [100, 130, 160] {
        let mut scenario = Scenario::new(8, 3);
        scenario.cluster.set_append_delay(2, Duration::from_secs(15));
        scenario.advance(Duration::from_secs(60));
        // Node 2 misses entries, so that only node 1 can win.
        scenario.cluster.stop_node(0, Stop::PowerLoss);
        scenario.advance(Duration::from_secs(outage_s));
        scenario.cluster.stop_node(2, Stop::Kill);
        scenario.cluster.set_append_delay(2, Duration::ZERO);
        scenario.cluster.start_node(2);
        scenario.advance(Duration::from_secs(8));
        assert!(has_leaders(&scenario), "a shard has no leader, and outage_s is {outage_s}");
    }
}

/// Runs for 300 s with appends of 5 s on `slow_nodes`. Node 0 runs for `uptime` after every 5 s.
fn assert_slow_voters_elect_leaders(slow_nodes: &[NodeId], uptime: Duration) {
    let mut scenario = Scenario::new(8, 3);
    for &node in slow_nodes {
        scenario.cluster.set_append_delay(node, Duration::from_secs(5));
    }
    scenario.cluster.stop_node(0, Stop::Kill);
    let mut leaderless_shards = Vec::from_iter(0..8);
    while scenario.get_time() < Duration::from_secs(300) {
        scenario.advance(Duration::from_secs(5));
        leaderless_shards.retain(|&shard| scenario.cluster.find_leader(shard).is_none());
        if !uptime.is_zero() {
            scenario.cluster.start_node(0);
            scenario.advance(uptime);
            scenario.cluster.stop_node(0, Stop::Kill);
        }
    }
    assert!(leaderless_shards.is_empty(), "shards {leaderless_shards:?} never elected a leader");
}

#[test]
fn two_slow_voters_elect_leaders_while_the_third_stays_down() {
    assert_slow_voters_elect_leaders(&[1, 2], Duration::ZERO);
}

#[test]
fn two_slow_voters_elect_leaders_while_the_third_keeps_restarting() {
    assert_slow_voters_elect_leaders(&[1, 2], Duration::from_millis(20));
}

#[test]
fn a_slow_and_a_fast_voter_elect_leaders_while_the_third_keeps_restarting() {
    assert_slow_voters_elect_leaders(&[2], Duration::from_millis(20));
}

/// The third voter runs long enough to request votes, but not to receive them.
#[test]
#[should_panic(expected = "never elected a leader")]
fn known_issue_two_slow_voters_elect_no_leader_while_the_third_campaigns_after_each_restart() {
    assert_slow_voters_elect_leaders(&[1, 2], Duration::from_millis(300));
}

/// An append takes two syncs, each of up to `delay_max_ms` on every disk.
fn assert_leaderships_stay(delay_max_ms: u64) {
    let mut scenario = Scenario::new(8, 3);
    let get_terms =
        |scenario: &Scenario| (0..8).map(|shard| scenario.get_replica(0, shard).term).sum::<u64>();
    for node in scenario.cluster.get_node_ids() {
        scenario.cluster.set_disk_delay(node, Duration::from_millis(delay_max_ms));
    }
    // Each node must first be seen to stall twice.
    scenario.advance(Duration::from_secs(120));
    let first_terms = get_terms(&scenario);
    scenario.advance(Duration::from_secs(120));
    assert_eq!(
        get_terms(&scenario),
        first_terms,
        "leaderships moved with delays of up to {delay_max_ms} ms"
    );
}

#[test]
fn leaderships_stay_while_every_disk_is_slow() {
    [600, 1100, 1500, 2400].into_iter().for_each(assert_leaderships_stay);
}

#[test]
fn leaderships_stay_while_appends_on_every_disk_take_over_5_seconds() {
    [3000, 4000, 6000, 10_000].into_iter().for_each(assert_leaderships_stay);
}

/// Returns how long shard 0 keeps a leader whose disk stops, after `is_slow` has chosen the disks
/// that had delays of up to 6 s. It takes whether the disk is the leader's.
fn measure_handover_after_slow_disks(is_slow: fn(bool) -> bool) -> Duration {
    let mut scenario = Scenario::new(1, 3);
    let [first_leader, ..] = scenario.get_replica_nodes(0);
    for node in scenario.cluster.get_node_ids().filter(|&node| is_slow(node == first_leader)) {
        scenario.cluster.set_disk_delay(node, Duration::from_secs(6));
    }
    scenario.advance(Duration::from_secs(120));
    for node in scenario.cluster.get_node_ids() {
        scenario.cluster.set_disk_delay(node, Duration::ZERO);
    }
    scenario.advance(Duration::from_secs(60));
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.set_disk_stalled(leader, true);
    let start = scenario.get_time();
    while scenario.cluster.find_leader(0).is_none_or(|node| node == leader) {
        assert!(scenario.get_time() < start + Duration::from_secs(60), "node {leader} still leads");
        scenario.advance(BLOCK_INTERVAL);
    }
    let delay = scenario.get_time() - start;
    scenario.settle_new_transfers(0, 1, 8);
    delay
}

#[test]
fn disk_stalls_that_have_ended_do_not_delay_the_step_down_for_a_network_fault() {
    let mut scenario = Scenario::new(1, 3);
    for is_stalled in [false, true, false, true, false] {
        for node in scenario.cluster.get_node_ids() {
            scenario.cluster.set_disk_stalled(node, is_stalled);
        }
        scenario.advance(Duration::from_secs(15));
    }
    let leader = scenario.cluster.find_leader(0).expect("shard 0 has a leader");
    scenario.cluster.network.control_only_sender = Some(leader);
    scenario.advance(Duration::from_secs(7));
    assert_ne!(scenario.cluster.find_leader(0), Some(leader), "the leader did not step down");
}

#[test]
fn a_disk_that_stops_gives_up_leadership_although_the_others_have_been_slow() {
    let delay = measure_handover_after_slow_disks(|is_leader| !is_leader);
    assert!(delay < Duration::from_secs(6), "the fast disk led for {delay:?}");
    // Three times the longest append of 12 s.
    let delay = measure_handover_after_slow_disks(|_| true);
    assert!(delay < Duration::from_secs(37), "the slow disk led for {delay:?}");
}

#[test]
fn a_handover_succeeds_while_every_disk_is_slow() {
    let mut options = create_options(3, 3);
    options.node.log_cache_bytes = 1 << 20;
    options.wal_latency = Duration::from_millis(500)..=Duration::from_millis(500);
    let mut scenario = Scenario::without_waiting(options);
    scenario.advance(Duration::from_secs(30));
    let preferred_leader = scenario.cluster.get_map().get_replica_nodes(0)[0];
    scenario.cluster.stop_node(preferred_leader, Stop::Kill);
    scenario.advance(Duration::from_secs(10));
    scenario.cluster.start_node(preferred_leader);
    let mut leaderless_seconds = 0;
    for _ in 0..60 {
        scenario.advance(Duration::from_secs(1));
        leaderless_seconds += u32::from(scenario.cluster.find_leader(0).is_none());
    }
    assert!(
        leaderless_seconds <= 10,
        "the handover to the preferred leader failed repeatedly: no leader for {leaderless_seconds} s of 60 s"
    );
}

#[test]
fn nodes_that_restart_with_no_free_byte_serve_reads_until_space_returns() {
    let mut options = create_options(4, 3);
    options.node.wal_bytes_max = NodeOptions::default().wal_bytes_max;
    let mut scenario = Scenario::with_options(options);
    let transfers = scenario.settle_new_transfers(0, 1, 100);
    for _ in 0..3 {
        for node in scenario.cluster.get_node_ids() {
            scenario.cluster.stop_node(node, Stop::Kill);
            if scenario.cluster.get_boot_count(node) == 1 {
                leave_free_bytes(&scenario, node, 0);
            }
            scenario.cluster.start_node(node);
        }
        // The WAL is written many times over.
        for _ in 0..100 {
            assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 100);
            scenario.advance(Duration::from_secs(1));
        }
    }
    scenario.assert_replayed(&transfers);
    let refused = scenario.create_transfer(0, 1, 1);
    let results = scenario.submit_transfers(&[refused]);
    assert!(
        matches!(results[..], [TransferResult::RetryLater { reason: RetryReason::DiskFull, .. }]),
        "{results:?}"
    );

    for node in scenario.cluster.get_node_ids() {
        scenario.cluster.get_disk(node).set_capacity(None);
    }
    scenario.settle_transfers(&[refused]);
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 101);
    scenario.assert_convergence();
}

#[test]
fn nodes_restart_while_another_program_takes_every_freed_byte() {
    let mut scenario = Scenario::new(1, 3);
    scenario.settle_new_transfers(0, 1, 10);
    for node in scenario.cluster.get_node_ids() {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.get_disk(node).set_capacity(Some(0));
        scenario.cluster.start_node(node);
    }
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 10);
}

/// The blocks fill the WAL, which only a snapshot could free. A read appends nothing.
#[test]
fn reads_continue_while_another_program_takes_every_freed_byte() {
    let node = NodeOptions::default();
    let mut scenario = Scenario::with_options(ClusterOptions { node, ..create_options(1, 3) });
    scenario.settle_new_transfers(0, 1, 10);
    for node in scenario.cluster.get_node_ids() {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.get_disk(node).set_capacity(Some(0));
        scenario.cluster.start_node(node);
    }
    let failed_read_index = (0..100).position(|_| {
        scenario.advance(Duration::from_secs(1));
        let operation = Operation::Ledger(LedgerOperation::GetAccounts { accounts: vec![1] });
        scenario.execute_all(vec![(0, operation)], TIMEOUT, Call::is_answered).is_err()
    });

    // Service must resume without a restart.
    for node in scenario.cluster.get_node_ids() {
        scenario.cluster.get_disk(node).set_capacity(None);
    }
    scenario.settle_new_transfers(0, 1, 1);
    assert_eq!(scenario.get_balance(1), INITIAL_BALANCE + 11);
    scenario.assert_convergence();
    assert_eq!(failed_read_index, None, "reads timed out with no free byte");
}

/// A vote is appended to the WAL, which only a snapshot could free.
#[test]
#[should_panic(expected = "no leader is elected without a free byte")]
fn known_issue_elections_stop_while_another_program_takes_every_freed_byte() {
    let node = NodeOptions::default();
    let mut scenario = Scenario::with_options(ClusterOptions { node, ..create_options(1, 3) });
    let transfers = scenario.settle_new_transfers(0, 1, 10);
    let nodes = scenario.cluster.get_node_ids();
    nodes.clone().for_each(|node| scenario.cluster.get_disk(node).set_capacity(Some(0)));
    scenario.advance(Duration::from_secs(100));
    let leader = scenario.cluster.find_leader(0).expect("the leader stays");
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.advance(Duration::from_secs(30));
    let next_leader = scenario.cluster.find_leader(0);

    nodes.for_each(|node| scenario.cluster.get_disk(node).set_capacity(None));
    scenario.assert_replayed(&transfers);
    assert!(next_leader.is_some(), "no leader is elected without a free byte");
}
