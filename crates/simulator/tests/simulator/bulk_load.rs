//! Loads that keep the nodes busy for seconds, with the production limits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_protocol::{LedgerConfig, ShardId, Transfer, TransferResult, Wait};
use bursa_simulator::{ClusterOptions, Harness};
use bursa_storage::{Disk, parse_statement_index_name};

use crate::catch_up::randomize_id;
use crate::membership::update_map;
use crate::scenario::Scenario;

const BLOCK_INTERVAL: Duration = Duration::from_millis(500);

fn create_options(shard_count: u32, node_count: u32) -> ClusterOptions {
    let ledger = LedgerConfig {
        account_count: 16,
        initial_balance: 1_000_000,
        ..LedgerConfig::new(shard_count, BLOCK_INTERVAL.as_millis() as u32)
    };
    ClusterOptions::new(ledger, node_count, 1)
}

/// Sends the bulk load of the backup tests, with one batch per shard and `interval`. Requires every
/// first result to be `credited`.
fn send_bulk_load(scenario: &mut Scenario, transfer_count: u64, interval: Duration) {
    const BATCH_LENGTH: usize = 4096;
    let ledger = scenario.cluster.get_map().ledger;
    let mut queues = BTreeMap::<ShardId, Vec<Transfer>>::new();
    for index in 0..transfer_count {
        let from = index % ledger.account_count;
        let offset = 1 + index / ledger.account_count % (ledger.account_count - 1);
        let transfer =
            scenario.create_transfer(from, (from + offset) % ledger.account_count, 1 + index % 7);
        queues.entry(from as ShardId % ledger.shard_count).or_default().push(transfer);
    }
    let mut calls = Vec::new();
    while !queues.is_empty() {
        for queue in queues.values_mut() {
            let batch = queue.split_off(queue.len().saturating_sub(BATCH_LENGTH));
            calls.push(scenario.send_transfers(&batch, Wait::Credited));
        }
        queues.retain(|_, queue| !queue.is_empty());
        scenario.advance(interval);
    }
    for call in calls {
        let results = scenario.wait_for_call(call).unwrap().get_results();
        assert_eq!(results.into_iter().find(|result| !is_credited(result)), None);
    }
}

fn is_credited(result: &Option<TransferResult>) -> bool {
    matches!(result, Some(TransferResult::Credited { .. }))
}

/// Real nodes cannot require this, since a busy machine can silence a destination.
#[test]
fn a_bulk_load_on_a_healthy_cluster_meets_no_unavailable_destination() {
    let mut scenario = Scenario::with_options(create_options(16, 5));
    send_bulk_load(&mut scenario, 1_280_000, Duration::ZERO);
}

#[test]
fn neither_a_busy_destination_nor_an_idle_one_is_unavailable() {
    let mut scenario = Scenario::with_options(create_options(4, 3));
    // For 5 s, every destination owes an answer.
    scenario.cluster.network.pair_message_delay = Duration::from_millis(300);
    send_bulk_load(&mut scenario, 320_000, Duration::from_millis(250));
    scenario.advance(Duration::from_secs(10));
    send_bulk_load(&mut scenario, 1000, Duration::ZERO);
}

/// The 16 shards fill their segments together, once in 6.4 s. So a node writes none for most of the
/// time, although it averages 2.5 per second.
#[test]
fn the_statement_index_waits_for_the_end_of_a_flood_on_equally_loaded_shards() {
    const SHARD_COUNT: u32 = 16;
    let mut options = create_options(SHARD_COUNT, 3);
    options.node.history.segment_length = 256;
    let mut scenario = Scenario::with_options(options);
    let count_indexed_replicas = |harness: &Harness| {
        let count_shards = |node| {
            let files = harness.cluster.get_disk(node).list_files().unwrap();
            BTreeSet::from_iter(files.iter().filter_map(|it| parse_statement_index_name(it))).len()
        };
        harness.cluster.get_node_ids().map(count_shards).sum::<usize>()
    };
    for _ in 0..200 {
        for payer in 0..u64::from(SHARD_COUNT) {
            let transfers = scenario.create_transfers(payer, (payer + 1) % 16, 2);
            scenario.send_transfers(&transfers, Wait::Credited);
        }
        scenario.advance(Duration::from_millis(100));
    }
    assert_eq!(count_indexed_replicas(&scenario), 0);
    scenario.wait_until(|harness| count_indexed_replicas(harness) == 3 * SHARD_COUNT as usize);
}

/// Shard 0 uses 90% of its leader's CPU, while that node fetches `history_batch_count` batches of an
/// idle shard. Returns the fraction of transfers that are credited within four blocks.
fn measure_on_time_fraction(history_batch_count: usize) -> f64 {
    const BATCH_LENGTH: usize = 225;
    const BATCH_INTERVAL: Duration = Duration::from_millis(50);
    const BATCH_COUNT: usize = 60;
    let mut options = create_options(2, 4);
    // The CPU is far slower than a real one, so the pace of the catch-up is scaled down too.
    options.costs.transfer_cpu_time = Duration::from_micros(200);
    options.node.bulk_bytes_per_second_min /= 300;
    options.node.history.segment_length = 2048;
    options.node.log_cache_bytes = 512 << 10;
    let mut scenario = Scenario::with_options(options);
    for _ in 0..history_batch_count {
        let mut transfers = scenario.create_transfers(1, 3, BATCH_LENGTH);
        transfers.iter_mut().for_each(randomize_id);
        scenario.settle_transfers(&transfers);
    }
    let (mut nodes, history_nodes) = (scenario.get_replica_nodes(0), scenario.get_replica_nodes(1));
    nodes.sort_by_key(|node| history_nodes.contains(node));
    let [busy_node, second, third] = nodes;
    assert!(!history_nodes.contains(&busy_node));
    update_map(&mut scenario, |map| map.placement[0] = nodes.to_vec());
    scenario.wait_until(|harness| harness.cluster.find_leader(0) == Some(busy_node));
    update_map(&mut scenario, |map| map.placement[1] = vec![second, third, busy_node]);

    let (mut deadlines, mut on_time_count) = (BTreeMap::new(), 0);
    for index in 0..2 * BATCH_COUNT {
        if index < BATCH_COUNT {
            assert_eq!(scenario.cluster.find_leader(0), Some(busy_node));
            let transfers = scenario.create_transfers(0, 2, BATCH_LENGTH);
            let call = scenario.send_transfers(&transfers, Wait::Credited);
            deadlines.insert(call, scenario.get_time() + 4 * BLOCK_INTERVAL);
        }
        let end = scenario.get_time() + BATCH_INTERVAL;
        while let Some(call) = scenario.run_until_completion(end).unwrap() {
            if scenario.get_time() <= deadlines[&call.id] {
                on_time_count += call.get_results().into_iter().filter(is_credited).count();
            }
        }
    }
    on_time_count as f64 / (BATCH_LENGTH * BATCH_COUNT) as f64
}

#[test]
fn near_peak_load_transfers_are_on_time_beside_a_short_catch_up() {
    assert_eq!(measure_on_time_fraction(1), 1.0);
}

#[test]
fn near_peak_load_transfers_are_on_time_beside_a_long_catch_up() {
    for history_batch_count in [2000, 2500, 4000] {
        let fraction = measure_on_time_fraction(history_batch_count);
        assert!(fraction >= 0.99, "the catch-up delays another shard: {fraction} are on time");
    }
}
