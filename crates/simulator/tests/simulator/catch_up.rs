//! A node returns to a busy shard, over connections of limited bandwidth.

use std::num::NonZeroU64;
use std::time::Duration;

use bursa_protocol::{NodeId, Transfer, TransferId, Wait};
use bursa_replica::Lane;
use bursa_simulator::{ClusterOptions, Stop};
use bursa_storage::HistoryOptions;

use crate::scenario::{Scenario, create_options};

const SHARD_COUNT: u32 = 6;
const BYTES_PER_SECOND: u64 = 200_000;

/// The load of shard 0. Its segments grow by over half of one connection's bandwidth.
const ROUND_INTERVAL: Duration = Duration::from_millis(50);
const ROUND_LENGTH: usize = 250;

fn create_busy_options(log_cache_bytes: usize) -> ClusterOptions {
    let mut options = create_options(SHARD_COUNT, 3);
    options.node.history = HistoryOptions { segment_length: 2048 };
    options.node.log_cache_bytes = log_cache_bytes;
    options.node.wal_bytes_max = 64 << 20;
    options
}

fn create_scenario(log_cache_bytes: usize) -> Scenario {
    let mut options = create_busy_options(log_cache_bytes);
    options.costs.link_bytes_per_second = NonZeroU64::new(BYTES_PER_SECOND);
    Scenario::with_options(options)
}

/// Consecutive ids would be encoded in a byte or two.
pub fn randomize_id(Transfer { id, .. }: &mut Transfer) {
    let (serial, _) = id.as_u64_pair();
    *id = TransferId::from_u64_pair(serial, serial.wrapping_mul(0xD6E8_FEB8_6659_FD93));
}

fn run_load(scenario: &mut Scenario, round_count: usize) {
    for _ in 0..round_count {
        let mut transfers = scenario.create_transfers(0, SHARD_COUNT.into(), ROUND_LENGTH);
        transfers.iter_mut().for_each(randomize_id);
        scenario.send_transfers(&transfers, Wait::Saved);
        scenario.advance(ROUND_INTERVAL);
    }
}

fn get_event_lag(scenario: &Scenario, leader: NodeId, follower: NodeId) -> u64 {
    let [leader, follower] = [leader, follower].map(|node| scenario.get_replica(node, 0));
    leader.event_count.saturating_sub(follower.event_count)
}

#[test]
fn a_returned_leader_outruns_its_shard_from_the_other_follower_and_then_leads_again() {
    let mut scenario = create_scenario(512 << 10);
    let [returned, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(returned, Stop::Kill);
    scenario.advance(Duration::from_secs(1));
    run_load(&mut scenario, 400);
    let [leader, ..] = scenario.get_replica_nodes(0);
    let follower = 3 - leader - returned;
    let get_sent_bytes = |scenario: &Scenario, sender| {
        let lanes = [Lane::Data, Lane::Backlog, Lane::Bulk];
        lanes.map(|lane| scenario.cluster.network.get_sent_bytes(sender, returned, lane))
    };
    let before = get_sent_bytes(&scenario, leader);

    scenario.cluster.start_node(returned);
    let deadline = scenario.get_time() + Duration::from_secs(60);
    while get_event_lag(&scenario, leader, returned) > 3 * ROUND_LENGTH as u64 {
        assert!(scenario.get_time() < deadline, "the node has not caught up");
        assert_eq!(scenario.cluster.find_leader(0), Some(leader));
        run_load(&mut scenario, 1);
    }
    let after = get_sent_bytes(&scenario, leader);
    let leader_bytes = after.iter().sum::<u64>() - before.iter().sum::<u64>();
    let [.., follower_bytes] = get_sent_bytes(&scenario, follower);
    assert!(leader_bytes < follower_bytes / 8, "{leader_bytes} and {follower_bytes} bytes");

    run_load(&mut scenario, 100);
    assert_eq!(scenario.cluster.find_leader(0), Some(returned));
    scenario.assert_convergence();
}

#[test]
fn a_follower_needs_one_snapshot_although_the_log_outgrows_its_limit_during_the_transfer() {
    let mut options = create_busy_options(32 << 10);
    options.ledger.account_count = u64::from(SHARD_COUNT) * 100_000;
    options.costs.link_bytes_per_second = NonZeroU64::new(2 * BYTES_PER_SECOND);
    let mut scenario = Scenario::with_options(options);
    let [leader, returned, _] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(returned, Stop::Kill);
    run_load(&mut scenario, 100);
    scenario.cluster.start_node(returned);
    let get_snapshot_count = |scenario: &Scenario| {
        scenario.cluster.get_node_status(returned).map_or(0, |it| it.counters.snapshots_installed)
    };
    let deadline = scenario.get_time() + Duration::from_secs(90);
    while get_event_lag(&scenario, leader, returned) > 3 * ROUND_LENGTH as u64 {
        let snapshot_count = get_snapshot_count(&scenario);
        assert!(scenario.get_time() < deadline, "not caught up after {snapshot_count} snapshots");
        run_load(&mut scenario, 1);
    }
    assert!((1..=u64::from(SHARD_COUNT)).contains(&get_snapshot_count(&scenario)));
    run_load(&mut scenario, 100);
    assert!(scenario.cluster.get_node(leader).unwrap().get_log_bytes() < 3 * (32 << 10));
    scenario.assert_convergence();
}

/// Another shard has the leader of shard 0, and without the third node its commits need the returned one.
fn check_commits_beside_catch_up(log_cache_bytes: usize, lane: Lane) {
    let mut scenario = create_scenario(log_cache_bytes);
    let [leader, returned, third] = scenario.get_replica_nodes(0);
    let is_neighbor = |&shard: &u32| scenario.cluster.find_leader(shard) == Some(leader);
    let payer = u64::from((1..SHARD_COUNT).find(is_neighbor).expect("the node leads two shards"));
    scenario.cluster.stop_node(returned, Stop::Kill);
    run_load(&mut scenario, 400);
    scenario.cluster.start_node(returned);
    scenario
        .step_until(|harness| harness.cluster.network.get_sent_bytes(leader, returned, lane) > 0);
    scenario.cluster.stop_node(third, Stop::Kill);

    let mut commit_count = 0;
    while get_event_lag(&scenario, leader, returned) > 0 {
        scenario.advance(Duration::from_millis(500));
        let start = scenario.get_time();
        scenario.settle_new_transfers(payer, payer + u64::from(SHARD_COUNT), 1);
        let latency = scenario.get_time() - start;
        assert!(latency < Duration::from_millis(50), "a commit took {latency:?}");
        commit_count += 1;
        assert!(commit_count < 60, "the node has not caught up");
    }
    assert!(commit_count >= 5, "the catch-up lasted only {commit_count} commits");
    scenario.cluster.start_node(third);
    scenario.assert_convergence();
}

#[test]
fn segments_delay_no_commit_that_needs_the_same_follower() {
    check_commits_beside_catch_up(128 << 10, Lane::Bulk);
}

#[test]
fn a_backlog_of_entries_delays_no_commit_that_needs_the_same_follower() {
    check_commits_beside_catch_up(2 << 20, Lane::Backlog);
}

#[test]
#[should_panic(expected = "the commit waited for the follower's history")]
fn known_issue_a_shard_commits_nothing_while_its_only_follower_fetches_history() {
    let mut scenario = create_scenario(128 << 10);
    let [leader, returned, third] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(returned, Stop::Kill);
    run_load(&mut scenario, 400);
    scenario.cluster.start_node(returned);
    scenario.step_until(|it| it.cluster.network.get_sent_bytes(leader, returned, Lane::Bulk) > 0);
    scenario.cluster.stop_node(third, Stop::Kill);
    let start = scenario.get_time();
    scenario.settle_new_transfers(0, SHARD_COUNT.into(), 1);
    let latency = scenario.get_time() - start;
    assert!(
        latency < Duration::from_secs(3),
        "the commit waited for the follower's history, for {latency:?}"
    );
}

#[test]
fn catch_up_slows_to_its_floor_while_the_commits_of_a_peer_are_slow() {
    const FLOOR: u64 = 20_000;
    let mut options = create_busy_options(128 << 10);
    options.node.bulk_bytes_per_second_min = FLOOR;
    let mut scenario = Scenario::with_options(options);
    let [leader, returned, follower] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(returned, Stop::Kill);
    run_load(&mut scenario, 600);
    scenario.cluster.start_node(returned);

    let mut measure_rate = |disk_delay_max: Duration, second_count: u64| {
        let get_bytes = |scenario: &Scenario| {
            scenario.cluster.network.get_sent_bytes(follower, returned, Lane::Bulk)
        };
        for node in [leader, follower] {
            scenario.cluster.set_disk_delay(node, disk_delay_max);
        }
        // The rate follows the new delay only once the writes with the old one have finished.
        scenario.settle_new_transfers(0, SHARD_COUNT.into(), 1);
        scenario.advance(Duration::from_secs(2));
        let first_bytes = get_bytes(&scenario);
        scenario.advance(Duration::from_secs(second_count));
        (get_bytes(&scenario) - first_bytes) / second_count
    };
    let slow_rate = measure_rate(Duration::from_millis(400), 15);
    let fast_rate = measure_rate(Duration::ZERO, 2);
    assert!((FLOOR * 3 / 4..FLOOR * 3 / 2).contains(&slow_rate), "{slow_rate} bytes/s");
    assert!(fast_rate > 8 * FLOOR, "{fast_rate} bytes/s");
    scenario.assert_convergence();
}
