//! The delay bound counts from the save, whichever leaders and majorities are lost after it.

use std::time::Duration;

use bursa_ledger::Limits;
use bursa_protocol::{NodeId, RecordKind, ShardId, Transfer, TransferResult, Wait};
use bursa_replica::Lane;
use bursa_simulator::{Harness, Stop};

use crate::scenario::{BLOCK_INTERVAL, Scenario, create_options, is_committed, is_credited};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// Returns the highest height that a running replica of `shard` has applied.
fn get_height(harness: &Harness, shard: ShardId) -> u64 {
    let nodes = harness.cluster.get_node_ids().filter_map(|node| harness.cluster.get_node(node));
    nodes.filter_map(|node| Some(node.get_ledger(shard)?.get_height())).max().unwrap_or(0)
}

fn get_delay_bound(harness: &Harness) -> u64 {
    Limits::new(&harness.checker.model.config).delay_bound_blocks
}

/// Floods shard 0 for 10 s while its leader is stopped every `kill_interval`, and restarted before
/// the next one is. Returns the most blocks from a save to its credit.
fn measure_delay_during_elections(block_interval_ms: u32, kill_interval: Duration) -> u64 {
    const SHARD_COUNT: u32 = 8;
    let mut options = create_options(SHARD_COUNT, 5);
    options.ledger.block_interval_ms = block_interval_ms;
    let mut scenario = Scenario::with_options(options);
    // By source and sequence, the height of shard 0 at the last sample before the save.
    let mut save_heights = vec![Vec::new(); SHARD_COUNT as usize];
    let (mut stopped, mut next_kill) = (None::<NodeId>, scenario.get_time() + kill_interval);
    let (end, mut kill_count) = (scenario.get_time() + Duration::from_secs(10), 0);
    for sample in 0.. {
        let (now, height) = (scenario.get_time(), get_height(&scenario, 0));
        if now >= end + Duration::from_secs(8) {
            break;
        }
        if now + kill_interval / 2 >= next_kill {
            stopped.take().inspect(|&node| scenario.cluster.start_node(node));
        }
        if let Some(leader) =
            scenario.cluster.find_leader(0).filter(|_| (next_kill..end).contains(&now))
        {
            scenario.cluster.stop_node(leader, Stop::Kill);
            (stopped, next_kill, kill_count) = (Some(leader), now + kill_interval, kill_count + 1);
        }
        if now < end && sample % (block_interval_ms / 50) == 0 {
            for from in 1..SHARD_COUNT {
                let transfers = scenario.create_transfers(from.into(), 0, 8);
                scenario.send_transfers(&transfers, Wait::Saved);
            }
        }
        scenario.advance(SAMPLE_INTERVAL);
        for (&(source, _), pair) in scenario.checker.model.get_pairs() {
            save_heights[source as usize].resize(pair.debits.len(), height);
        }
    }
    assert!(kill_count >= 5_000 / kill_interval.as_millis(), "{kill_count} elections");

    let events = scenario.checker.model.get_events(0).iter();
    let credits = events.filter(|event| event.record.kind == RecordKind::Credit);
    let delays: Vec<u64> = credits
        .map(|event| {
            let source = scenario.checker.model.get_shard(event.record.from) as usize;
            event.stamp.height + 1 - save_heights[source][event.record.sequence as usize]
        })
        .collect();
    assert_eq!(delays.len(), save_heights.iter().map(Vec::len).sum::<usize>());
    assert!(delays.len() > 10 * 64, "{} credits", delays.len());
    delays.into_iter().max().unwrap()
}

#[test]
fn the_bound_holds_from_the_save_while_a_flooded_destination_keeps_losing_its_leader() {
    for (block_interval_ms, kill_interval_ms) in [(100, 333), (100, 700), (500, 333), (500, 1100)] {
        let kill_interval = Duration::from_millis(kill_interval_ms);
        let delay = measure_delay_during_elections(block_interval_ms, kill_interval);
        println!("{block_interval_ms} ms blocks, a kill every {kill_interval:?}: {delay} blocks");
        assert!(delay <= 11, "{block_interval_ms} ms blocks, {kill_interval:?}: {delay} blocks");
    }
}

/// Saves `count` transfers from shard 0 to shard 1, and returns the moment that the client knows.
fn save_transfers(scenario: &mut Scenario, count: usize) -> Vec<Transfer> {
    let transfers = scenario.create_transfers(0, 1, count);
    let results = scenario.submit_transfers(&transfers);
    assert!(results.iter().all(|result| matches!(result, TransferResult::Saved { .. })));
    transfers
}

#[track_caller]
fn assert_credited_within_bound(scenario: &mut Scenario, transfers: &[Transfer], save_height: u64) {
    scenario.wait_until(|harness| transfers.iter().all(|transfer| is_credited(harness, transfer)));
    let last_height = scenario.checker.model.get_events(1).last().unwrap().stamp.height;
    assert!(last_height < save_height + get_delay_bound(scenario), "{save_height}..{last_height}");
}

#[test]
fn a_backlog_outlives_its_leader_and_every_replica_of_its_source() {
    let mut scenario = Scenario::new(2, 6);
    let (sources, [leader, ..]) = (scenario.get_replica_nodes(0), scenario.get_replica_nodes(1));
    let save_height = get_height(&scenario, 1);
    let transfers = save_transfers(&mut scenario, 128);
    scenario.step_until(|harness| {
        harness.cluster.get_node(leader).unwrap().get_ledger(1).unwrap().get_pairs()[0].backlog > 0
    });
    for node in sources.into_iter().chain([leader]) {
        scenario.cluster.stop_node(node, Stop::Kill);
    }
    assert_credited_within_bound(&mut scenario, &transfers, save_height);
}

#[test]
fn any_one_source_replica_delivers_what_was_saved_an_instant_before() {
    // With 12 nodes, pair messages wait for a flush.
    for (node_count, survivor_index) in [6, 12].into_iter().flat_map(|n| [(n, 0), (n, 1), (n, 2)]) {
        let mut scenario = Scenario::new(2, node_count);
        scenario.advance(3 * BLOCK_INTERVAL);
        let (sources, [leader, ..]) =
            (scenario.get_replica_nodes(0), scenario.get_replica_nodes(1));
        let save_height = get_height(&scenario, 1);
        scenario.cluster.network.drops_pair_messages = true;
        let transfers = save_transfers(&mut scenario, 100);
        let others = sources.into_iter().filter(|&node| node != sources[survivor_index]);
        others.chain([leader]).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
        scenario.cluster.network.clear_faults();
        assert_credited_within_bound(&mut scenario, &transfers, save_height);
    }
}

#[test]
fn a_commit_notice_counts_even_if_the_loss_of_its_leader_is_noticed_first() {
    let mut scenario = Scenario::new(2, 6);
    scenario.advance(3 * BLOCK_INTERVAL);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.network.drops_pair_messages = true;
    let transfer = scenario.create_transfer(0, 1, 1);
    scenario.send_transfers(&[transfer], Wait::Saved);
    scenario.step_until(|harness| is_committed(harness, &transfer));
    scenario.cluster.report_peer_down(survivor, leader);
    scenario.cluster.stop_node(leader, Stop::Kill);
    scenario.cluster.stop_node(follower, Stop::Kill);
    scenario.advance(BLOCK_INTERVAL);
    scenario.cluster.network.clear_faults();
    scenario.wait_until(|harness| is_credited(harness, &transfer));
}

#[test]
fn a_trusted_source_replica_remembers_a_commit_through_a_power_loss() {
    for survivor_index in 0..3 {
        let mut options = create_options(2, 6);
        options.node.trusts_rebooted_disks = true;
        // No seal follows the save, so no entry carries its commit to disk.
        options.ledger.block_interval_ms = 5_000;
        let mut scenario = Scenario::with_options(options);
        let (sources, height) = (scenario.get_replica_nodes(0), get_height(&scenario, 0));
        scenario.cluster.network.drops_pair_messages = true;
        let transfers = save_transfers(&mut scenario, 1);
        scenario.advance(Duration::from_millis(250));
        assert_eq!(get_height(&scenario, 0), height);
        sources.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::PowerLoss));
        scenario.cluster.network.clear_faults();
        scenario.cluster.start_node(sources[survivor_index]);
        scenario.wait_until(|harness| is_credited(harness, &transfers[0]));
    }
}

#[test]
fn a_replica_that_skips_ticks_persists_a_commit_as_soon() {
    for (survivor_index, tick_phase) in (0..3).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut options = create_options(2, 6);
        (options.node.trusts_rebooted_disks, options.node.fully_ticked_replicas_max) = (true, 0);
        options.ledger.block_interval_ms = 5_000;
        let mut scenario = Scenario::with_options(options);
        for _ in 0..2 * (4 + tick_phase) {
            scenario.settle_new_transfers(0, 2, 1);
            scenario.advance(Duration::from_millis(50));
        }
        let (sources, height) = (scenario.get_replica_nodes(0), get_height(&scenario, 0));
        scenario.cluster.network.drops_pair_messages = true;
        let transfers = save_transfers(&mut scenario, 1);
        scenario.advance(Duration::from_millis(250));
        assert_eq!(get_height(&scenario, 0), height);
        sources.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::PowerLoss));
        scenario.cluster.network.clear_faults();
        scenario.cluster.start_node(sources[survivor_index]);
        scenario.wait_until(|harness| is_credited(harness, &transfers[0]));
    }
}

#[test]
fn a_leader_that_has_contact_but_cannot_commit_delivers() {
    let mut scenario = Scenario::new(2, 6);
    let [_, follower, stopped] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(stopped, Stop::Kill);
    scenario.cluster.network.drops_pair_messages = true;
    let transfers = save_transfers(&mut scenario, 10);
    scenario.advance(3 * BLOCK_INTERVAL);
    scenario.cluster.set_disk_stalled(follower, true);
    scenario.advance(3 * BLOCK_INTERVAL);
    scenario.cluster.network.clear_faults();
    let height = get_height(&scenario, 1);
    assert_credited_within_bound(&mut scenario, &transfers, height);
}

#[test]
fn a_source_without_a_majority_does_not_repeat_what_has_arrived() {
    let mut options = create_options(2, 6);
    options.ledger.receipt_quota = 1000;
    let mut scenario = Scenario::with_options(options);
    let ([survivor, others @ ..], [leader, ..]) =
        (scenario.get_replica_nodes(0), scenario.get_replica_nodes(1));
    scenario.cluster.network.drops_pair_messages = true;
    let transfers = save_transfers(&mut scenario, 2000);
    others.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.network.clear_faults();
    scenario.wait_until(|harness| is_credited(harness, &transfers[1999]));

    let get_bytes =
        |scenario: &Scenario| scenario.cluster.network.get_sent_bytes(survivor, leader, Lane::Data);
    let first_bytes = get_bytes(&scenario);
    scenario.advance(Duration::from_secs(3));
    let bytes = get_bytes(&scenario) - first_bytes;
    assert!(bytes < transfers.len() as u64, "{bytes} bytes in 3 s");
}
