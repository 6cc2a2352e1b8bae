//! What `healthy` and `/readyz` let an operator do.

use std::time::Duration;

use bursa_protocol::{NodeId, Wait};
use bursa_simulator::{ClusterOptions, Harness, Stop};

use crate::scenario::{BLOCK_INTERVAL, Scenario, create_options, is_credited};

fn is_ready(harness: &Harness, node: NodeId) -> bool {
    harness.cluster.get_node_status(node).is_some_and(|status| status.ready)
}

/// Erases each node in turn, within microseconds of `may_continue`.
fn erase_in_turn(erase_count: u32, may_continue: fn(&Harness) -> bool) {
    let mut scenario = Scenario::new(4, 3);
    let transfers = scenario.settle_new_transfers(0, 1, 40);
    for node in (0..3).cycle().take(erase_count as usize) {
        scenario.cluster.stop_node(node, Stop::Kill);
        scenario.cluster.get_disk(node).wipe();
        scenario.cluster.start_node(node);
        scenario.step_until(may_continue);
    }
    scenario.assert_replayed(&transfers);
    scenario.assert_convergence();
}

#[test]
fn any_node_may_be_erased_as_soon_as_the_cluster_is_healthy() {
    erase_in_turn(12, Harness::is_healthy);
}

#[test]
fn the_next_node_may_be_erased_as_soon_as_all_are_ready() {
    erase_in_turn(12, |harness| (0..3).all(|node| is_ready(harness, node)));
}

#[test]
fn a_follower_that_restarts_within_a_term_is_not_ready_until_it_has_caught_up() {
    for log_cache_bytes in [0, 1 << 20] {
        let mut options = create_options(1, 3);
        options.node.log_cache_bytes = log_cache_bytes;
        let mut scenario = Scenario::with_options(options);
        let [leader, follower, _] = scenario.get_replica_nodes(0);
        let count_events = |harness: &Harness, node| {
            harness.cluster.get_node_status(node).unwrap().replicas[0].event_count
        };
        scenario.settle_new_transfers(0, 1, 10);
        scenario.advance(Duration::from_secs(1));
        scenario.cluster.stop_node(follower, Stop::Kill);
        scenario.settle_new_transfers(0, 1, 40);
        scenario.advance(Duration::from_secs(2));
        scenario.cluster.start_node(follower);
        scenario.step_until(|harness| is_ready(harness, follower));
        assert_eq!(count_events(&scenario, follower), count_events(&scenario, leader));
    }
}

/// A replica on copied files votes only with all others, until it has persisted that it is valid. Only
/// a power loss drops an unsynced record, and a majority then serves only with trusted disks.
#[test]
fn a_moved_node_forms_a_majority_after_a_restart_as_soon_as_the_cluster_is_healthy() {
    for (seed, stop) in (0..20).flat_map(|seed| [(seed, Stop::Kill), (seed, Stop::PowerLoss)]) {
        let mut options = ClusterOptions { seed, ..create_options(1, 3) };
        options.node.trusts_rebooted_disks = stop == Stop::PowerLoss;
        options.wal_latency = Duration::from_millis(2)..=Duration::from_millis(40);
        let mut scenario = Scenario::with_options(options);
        let transfers = scenario.settle_new_transfers(0, 1, 8);
        let [leader, moved_node, _] = scenario.get_replica_nodes(0);
        scenario.cluster.stop_node(moved_node, Stop::Reboot);
        let disk = scenario.cluster.get_disk(moved_node);
        disk.copy_image(disk.get_image());
        scenario.cluster.start_node(moved_node);
        scenario.step_until(Harness::is_healthy);

        (0..3).for_each(|node| scenario.cluster.stop_node(node, stop));
        [leader, moved_node].into_iter().for_each(|node| scenario.cluster.start_node(node));
        scenario.assert_replayed(&transfers);
    }
}

#[test]
fn a_node_stays_ready_while_another_one_fails_and_is_rebuilt() {
    for stop in [Stop::Kill, Stop::PowerLoss] {
        let mut scenario = Scenario::with_options(create_options(3, 3));
        scenario.advance(Duration::from_millis(200));
        scenario.cluster.stop_node(0, stop);
        scenario.cluster.get_disk(0).wipe();
        for elapsed_ms in 0..10_000 {
            assert!(is_ready(&scenario, 1) && is_ready(&scenario, 2), "{stop:?}, {elapsed_ms} ms");
            if elapsed_ms <= 5_000 {
                assert!(!scenario.is_healthy());
            }
            if elapsed_ms == 5_000 {
                scenario.cluster.start_node(0);
            }
            scenario.advance(Duration::from_millis(1));
        }
        assert!(scenario.is_healthy());
    }
}

#[test]
fn a_broken_link_between_two_running_nodes_is_not_healthy() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, follower, _] = scenario.get_replica_nodes(0);
    scenario.cluster.network.set_blocked(follower, leader, true);
    scenario.advance(Duration::from_secs(2));
    assert!(scenario.cluster.get_node_ids().all(|node| is_ready(&scenario, node)));
    assert!(!scenario.is_healthy());
}

#[test]
fn a_leader_whose_appends_are_lost_steps_down_although_its_heartbeats_arrive() {
    let mut scenario = Scenario::new(2, 3);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.network.control_only_sender = Some(leader);
    scenario.wait_until(|harness| harness.cluster.find_leader(0).is_some_and(|it| it != leader));
    let mut stalled_seconds = 0;
    for _ in 0..300 {
        scenario.advance(Duration::from_secs(1));
        stalled_seconds += u32::from(scenario.cluster.find_leader(0) == Some(leader));
    }
    assert!(stalled_seconds <= 20, "the faulty node led for {stalled_seconds} s of 300 s");
    scenario.cluster.network.clear_faults();
    scenario.settle_new_transfers(0, 1, 100);
}

#[test]
fn a_node_whose_appends_are_lost_does_not_stop_the_shard_again() {
    let mut scenario = Scenario::new(2, 3);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.network.control_only_sender = Some(leader);
    scenario.wait_until(|harness| harness.cluster.find_leader(0).is_some_and(|it| it != leader));
    for _ in 0..120 {
        scenario.advance(Duration::from_millis(500));
        let start = scenario.get_time();
        scenario.settle_new_transfers(0, 2, 1);
        let latency = scenario.get_time() - start;
        assert!(
            latency < Duration::from_secs(3),
            "the faulty node stopped the shard again, for {latency:?}"
        );
    }
}

#[test]
fn a_shard_whose_only_possible_leader_commits_nothing_is_unavailable() {
    let mut scenario = Scenario::new(1, 3);
    let [leader, follower, _] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.cluster.network.control_only_sender = Some(leader);
    scenario.advance(Duration::from_secs(6));
    let statuses: Vec<_> = (0..3).filter_map(|it| scenario.cluster.get_node_status(it)).collect();
    let health = bursa_protocol::ClusterHealth::new(scenario.cluster.get_map(), &statuses);
    assert_eq!(health.shards, [bursa_protocol::ShardHealth::Refusing]);
}

/// Three shards on three nodes, each with a log cache that outlasts the faults.
fn create_shared_nodes() -> Scenario {
    let mut options = create_options(3, 3);
    options.node.log_cache_bytes = 1 << 20;
    let mut scenario = Scenario::with_options(options);
    scenario.advance(Duration::from_secs(10));
    scenario.settle_new_transfers(1, 0, 1);
    scenario
}

fn get_terms(scenario: &Scenario) -> [u64; 3] {
    [0, 1, 2].map(|shard| scenario.get_replica(0, shard).term)
}

#[test]
fn a_leader_that_receives_only_heartbeats_hands_over_and_its_receipts_are_credited() {
    let mut scenario = create_shared_nodes();
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.network.control_only_receiver = Some(leader);
    let transfer = scenario.create_transfer(1, 0, 5);
    scenario.submit_transfers(&[transfer]);
    let delay = scenario.wait_until(|harness| is_credited(harness, &transfer));
    assert!(delay < Duration::from_secs(8), "the credit took {delay:?}");

    let terms = get_terms(&scenario);
    scenario.advance(Duration::from_secs(120));
    scenario.settle_new_transfers(1, 0, 8);
    assert_eq!(get_terms(&scenario), terms);
    scenario.cluster.network.clear_faults();
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(leader));
    scenario.assert_convergence();
}

#[test]
#[should_panic(expected = "the credit exceeded the delay bound")]
fn known_issue_a_leader_that_receives_only_heartbeats_delays_credits_until_it_hands_over() {
    let mut scenario = create_shared_nodes();
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.network.control_only_receiver = Some(leader);
    let transfer = scenario.create_transfer(1, 0, 5);
    scenario.submit_transfers(&[transfer]);
    let delay = scenario.wait_until(|harness| is_credited(harness, &transfer));
    let bound = BLOCK_INTERVAL * scenario.checker.get_delay_bound_blocks() as u32;
    assert!(delay <= bound, "the credit exceeded the delay bound of {bound:?}: {delay:?}");
}

/// Shard 9 keeps committing with node 3, so node 4 misses its appends and is unfit to lead.
#[test]
fn a_stalled_leader_steps_down_although_a_follower_misses_the_appends_of_another_shard() {
    let mut options = create_options(10, 5);
    options.node.log_cache_bytes = 1 << 20;
    let mut scenario = Scenario::with_options(options);
    scenario.advance(Duration::from_secs(10));
    assert_eq!([4, 9].map(|shard| scenario.get_replica_nodes(shard)), [[0, 1, 4], [0, 4, 3]]);
    scenario.cluster.network.control_only_links.insert((0, 4));
    scenario.advance(Duration::from_secs(7));
    assert_eq!([4, 9].map(|shard| scenario.cluster.find_leader(shard)), [Some(0); 2]);

    scenario.cluster.network.control_only_links.insert((0, 1));
    let delay =
        scenario.wait_until(|harness| harness.cluster.find_leader(4).is_some_and(|it| it != 0));
    assert!(delay < Duration::from_secs(8), "the leader change took {delay:?}");
    scenario.settle_new_transfers(4, 14, 8);
    scenario.cluster.network.clear_faults();
    scenario.assert_convergence();
}

#[test]
fn a_stalled_leader_steps_down_although_a_follower_cannot_download_another_shards_snapshot() {
    let mut scenario = Scenario::new(10, 5);
    scenario.advance(Duration::from_secs(10));
    assert_eq!([4, 9].map(|shard| scenario.get_replica_nodes(shard)), [[0, 1, 4], [0, 4, 3]]);
    scenario.cluster.stop_node(4, Stop::Kill);
    // Shard 9 truncates its log, so node 4 needs a snapshot.
    scenario.settle_new_transfers(9, 19, 4000);
    scenario.cluster.network.control_only_links.insert((0, 4));
    scenario.cluster.start_node(4);
    scenario.advance(Duration::from_secs(10));
    assert_eq!([4, 9].map(|shard| scenario.cluster.find_leader(shard)), [Some(0); 2]);

    scenario.cluster.network.control_only_links.insert((0, 1));
    for _ in 0..30 {
        scenario.advance(Duration::from_secs(1));
        if scenario.cluster.find_leader(4) != Some(0) {
            return;
        }
    }
    panic!("the stalled leader did not step down within 30 s");
}

#[test]
fn a_leader_that_receives_only_heartbeats_hands_over_although_its_node_follows_no_shard() {
    let mut scenario = Scenario::new(2, 6);
    scenario.settle_new_transfers(1, 0, 1);
    let [leader, ..] = scenario.get_replica_nodes(0);
    scenario.cluster.network.control_only_receiver = Some(leader);
    let transfer = scenario.create_transfer(1, 0, 5);
    scenario.submit_transfers(&[transfer]);
    scenario.advance(Duration::from_secs(30));
    assert!(is_credited(&scenario, &transfer), "the receipt was not credited");
}

#[test]
fn a_flood_on_slow_disks_moves_only_the_leadership_of_an_outlier() {
    for slow_nodes in [0..1, 0..3] {
        let mut scenario = create_shared_nodes();
        let mut terms = get_terms(&scenario);
        let led_shard = (0..3).position(|shard| scenario.cluster.find_leader(shard) == Some(0));
        terms[led_shard.unwrap()] += u64::from(slow_nodes.len() == 1);
        for node in slow_nodes {
            scenario.cluster.set_disk_delay(node, Duration::from_millis(400));
        }
        for _ in 0..300 {
            for payer in [1, 2] {
                let transfers = scenario.create_transfers(payer, 0, 100);
                scenario.send_transfers(&transfers, Wait::Saved);
            }
            scenario.advance(Duration::from_millis(100));
        }
        assert_eq!(get_terms(&scenario), terms);
    }
}

#[test]
fn a_source_without_a_majority_moves_no_leadership_of_its_destination() {
    let mut scenario = Scenario::new(2, 4);
    scenario.advance(Duration::from_secs(10));
    scenario.settle_new_transfers(1, 0, 8);
    let (destination_nodes, source_nodes) =
        (scenario.get_replica_nodes(0), scenario.get_replica_nodes(1));
    let leader = destination_nodes[0];
    let term = scenario.get_replica(leader, 0).term;
    let mut stopped_nodes = Vec::from_iter(source_nodes.into_iter().filter(|&it| it != leader));
    stopped_nodes.sort_by_key(|node| destination_nodes.contains(node));
    stopped_nodes[..2].iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::PowerLoss));
    scenario.advance(Duration::from_secs(60));
    assert_eq!(scenario.cluster.find_leader(1), None);
    assert_eq!(scenario.cluster.find_leader(0), Some(leader));
    assert_eq!(scenario.get_replica(leader, 0).term, term);
}
