//! Three regions, 30, 50 and 70 ms apart, with the client and the leader zone in the first.

use std::time::Duration;

use bursa_protocol::{NodeId, ReplicaCount, Wait};
use bursa_simulator::{Harness, Stop};

use crate::membership::update_map;
use crate::scenario::{Scenario, create_options};

const ZONES: &[&str] = &["home", "near", "far"];
const NODE_COUNT: NodeId = 6;
const SHARD_COUNT: u32 = 8;
const HOME_NODES: [NodeId; 2] = [0, 3];

/// A commit on the source and one on the destination, each with a round trip to the nearest region.
const CREDIT_LATENCY_MIN: Duration = Duration::from_millis(60);

fn create_scenario(replica_count: ReplicaCount) -> Scenario {
    let mut options = create_options(SHARD_COUNT, NODE_COUNT);
    (options.zones, options.replica_count) = (ZONES, replica_count);
    options.ledger.block_interval_ms = 500;
    let mut scenario = Scenario::without_waiting(options);
    for (sender, receiver) in (0..NODE_COUNT).flat_map(|a| (0..NODE_COUNT).map(move |b| (a, b))) {
        let round_trip_ms = [[0, 30, 50], [30, 0, 70], [50, 70, 0]];
        let round_trip = round_trip_ms[sender as usize % 3][receiver as usize % 3];
        let delay = Duration::from_millis(round_trip) / 2;
        scenario.cluster.network.link_delays.insert((sender, receiver), delay);
    }
    scenario.wait_until(Harness::is_healthy);
    update_map(&mut scenario, |map| map.set_leader_zone(Some("home".into())).unwrap());
    scenario.wait_until(|harness| are_leaders_on(harness, &HOME_NODES));
    scenario.advance(Duration::from_secs(1));
    scenario
}

fn are_leaders_on(harness: &Harness, nodes: &[NodeId]) -> bool {
    (0..SHARD_COUNT).all(|it| harness.cluster.find_leader(it).is_some_and(|it| nodes.contains(&it)))
}

fn count_elections(harness: &Harness) -> u64 {
    let statuses = (0..NODE_COUNT).filter_map(|node| harness.cluster.get_node_status(node));
    statuses.map(|status| status.counters.elections_won).sum()
}

#[test]
fn a_credit_takes_at_most_13_tenths_of_the_minimum_and_no_region_seems_slow() {
    for replica_count in [ReplicaCount::Three, ReplicaCount::Five] {
        let mut scenario = create_scenario(replica_count);
        let election_count = count_elections(&scenario);
        let measure_credit = |index: u64| {
            scenario.advance(Duration::from_millis(index * 7 % 23));
            let start = scenario.get_time();
            scenario.settle_new_transfers(index % 8, (index + 1) % 8, 1);
            scenario.get_time() - start
        };
        let mut latencies = Vec::from_iter((0..400).map(measure_credit));
        latencies.sort_unstable();
        let [median, tail] = [latencies[200], latencies[396]];
        println!(
            "{replica_count} replicas: p50 {median:?}, p90 {:?}, p99 {tail:?}",
            latencies[360]
        );
        assert!(median >= CREDIT_LATENCY_MIN && median <= CREDIT_LATENCY_MIN * 13 / 10);
        assert_eq!(count_elections(&scenario), election_count);
        assert!(scenario.is_healthy());
    }
}

#[test]
fn losing_the_leader_zone_loses_nothing_and_the_leaders_return_with_it() {
    for replica_count in [ReplicaCount::Three, ReplicaCount::Five] {
        let mut scenario = create_scenario(replica_count);
        let transfers = scenario.settle_new_transfers(0, 1, 40);
        for node in HOME_NODES {
            scenario.cluster.stop_node(node, Stop::PowerLoss);
            scenario.cluster.get_disk(node).wipe();
        }
        scenario.assert_replayed(&transfers);
        (0..8).for_each(|payer| drop(scenario.settle_new_transfers(payer, payer + 1, 2)));

        HOME_NODES.into_iter().for_each(|node| scenario.cluster.start_node(node));
        scenario.wait_until(|harness| are_leaders_on(harness, &HOME_NODES));
        scenario.assert_convergence();
    }
}

#[test]
fn a_second_replica_in_the_leader_zone_takes_over_from_the_first() {
    let mut scenario = create_scenario(ReplicaCount::Five);
    let [stopped_node, other_node] = HOME_NODES;
    scenario.cluster.set_paused(other_node, true);
    scenario.cluster.stop_node(stopped_node, Stop::Kill);
    scenario.wait_until(|harness| are_leaders_on(harness, &[1, 2, 4, 5]));
    scenario.cluster.set_paused(other_node, false);
    let shards = Vec::from_iter(scenario.cluster.get_map().get_assigned_shards(other_node));
    scenario.wait_until(|harness| {
        shards.iter().all(|&shard| harness.cluster.find_leader(shard) == Some(other_node))
    });
}

/// Sends 500 transfers per second, each for an entry of its own.
fn run_load(scenario: &mut Scenario, duration: Duration) {
    let end = scenario.get_time() + duration;
    while scenario.get_time() < end {
        let transfers = scenario.create_transfers(0, 1, 1);
        scenario.send_transfers(&transfers, Wait::Saved);
        scenario.advance(Duration::from_millis(2));
    }
}

#[test]
fn a_distant_replica_is_healthy_is_rebuilt_and_takes_over_under_a_steady_load() {
    let mut options = create_options(1, 3);
    (options.zones, options.node.log_cache_bytes) = (ZONES, 16 << 20);
    (options.node.history.segment_length, options.node.wal_bytes_max) = (1 << 16, 256 << 20);
    let mut scenario = Scenario::with_options(options);
    update_map(&mut scenario, |map| map.set_leader_zone(Some("home".into())).unwrap());
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(0));
    for link in [(0, 2), (2, 0), (1, 2), (2, 1)] {
        scenario.cluster.network.link_delays.insert(link, Duration::from_millis(125));
    }
    // The nodes measure the new distance only after a restart.
    for node in 0..3 {
        scenario.cluster.stop_node(node, Stop::Kill);
    }
    (0..3).for_each(|node| scenario.cluster.start_node(node));
    scenario.advance(Duration::from_secs(10));
    run_load(&mut scenario, Duration::from_secs(2));
    assert!(scenario.is_healthy(), "the distance counts as a lag");

    scenario.cluster.stop_node(2, Stop::PowerLoss);
    scenario.cluster.get_disk(2).wipe();
    scenario.cluster.start_node(2);
    run_load(&mut scenario, Duration::from_secs(12));
    assert!(scenario.is_healthy(), "the distant replica is not rebuilt");

    update_map(&mut scenario, |map| map.set_leader_zone(Some("far".into())).unwrap());
    run_load(&mut scenario, Duration::from_secs(12));
    assert_eq!(scenario.cluster.find_leader(0), Some(2));
}
