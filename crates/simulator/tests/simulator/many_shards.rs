//! What only nodes with many shards do: unloading idle links and skipping idle ticks.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_ledger::Limits;
use bursa_protocol::{LedgerConfig, RecordKind, TransferResult, Wait};
use bursa_simulator::{ClusterOptions, SeedOverrides, Stop, run_seed_with};
use rayon::prelude::*;

use crate::scenario::{BLOCK_INTERVAL, Scenario, create_options, is_committed, is_credited};

/// Above the default `dense_shard_count_max`.
const SHARD_COUNT: u32 = 384;
const NODE_COUNT: u32 = 5;

/// Also returns the delay bound.
fn start_large_scenario() -> (Scenario, Duration) {
    let mut ledger = create_options(SHARD_COUNT, NODE_COUNT).ledger;
    ledger.receipt_quota = SHARD_COUNT.into();
    let options = ClusterOptions::new(ledger, NODE_COUNT, 1);
    let mut scenario = Scenario::with_options(options);
    scenario.advance(10 * BLOCK_INTERVAL);
    (scenario, BLOCK_INTERVAL * Limits::new(&ledger).delay_bound_blocks as u32)
}

#[test]
fn seeds_with_sparse_state_keep_every_promise() {
    let run_seed = |seed| {
        let report = run_seed_with(seed, SeedOverrides { is_sparse: true, ..Default::default() });
        Some((seed, report.violation?))
    };
    assert_eq!((0..200).into_par_iter().filter_map(run_seed).collect::<Vec<_>>(), []);
}

#[test]
fn the_survivor_of_a_source_with_many_destinations_delivers_within_the_bound() {
    let (mut scenario, bound) = start_large_scenario();
    let [stopped_nodes @ .., _] = scenario.get_replica_nodes(1);
    let keeps_majority = |&shard: &u32| {
        !stopped_nodes.iter().all(|node| scenario.get_replica_nodes(shard).contains(node))
    };
    let destinations = Vec::from_iter((0..SHARD_COUNT).filter(keeps_majority));
    assert!(destinations.len() > 200, "{} destinations", destinations.len());
    let transfers = Vec::from_iter(
        destinations.into_iter().map(|to| scenario.create_transfer(1, to.into(), 1)),
    );

    scenario.cluster.network.drops_pair_messages = true;
    let results = scenario.submit_transfers(&transfers);
    assert!(results.iter().all(|result| matches!(result, TransferResult::Saved { .. })));
    stopped_nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.network.clear_faults();
    let delay = scenario.wait_until(|harness| transfers.iter().all(|it| is_credited(harness, it)));
    assert!(delay <= bound, "the last credit took {delay:?}, but the bound is {bound:?}");
}

#[test]
fn the_bound_holds_on_unloaded_pairs_while_nodes_are_killed_and_restarted() {
    let (mut scenario, bound) = start_large_scenario();
    let mut transfers = Vec::new();
    for step in 0..120 {
        match step % 40 {
            // The kill then finds receipts in flight.
            3 => scenario.cluster.network.drops_pair_messages = true,
            5 => {
                scenario.cluster.stop_node(step / 40, Stop::Kill);
                scenario.cluster.network.clear_faults();
            }
            20 => scenario.cluster.start_node(step / 40),
            _ => {}
        }
        for number in 24 * step..24 * (step + 1) {
            let from = number * 7 % SHARD_COUNT;
            let to = (from + 1 + number * 101 % (SHARD_COUNT - 1)) % SHARD_COUNT;
            let transfer = scenario.create_transfer(from.into(), to.into(), 1);
            scenario.send_transfers(&[transfer], Wait::Saved);
            transfers.push(transfer);
        }
        scenario.advance(BLOCK_INTERVAL / 2);
    }
    scenario.advance(bound);
    // A request to a killed leader is not resent.
    transfers.retain(|transfer| is_committed(&scenario, transfer));
    assert!(transfers.len() > 1500, "{} transfers are saved", transfers.len());
    assert!(transfers.iter().all(|transfer| is_credited(&scenario, transfer)));

    let list_times = |kind| {
        let events = (0..SHARD_COUNT).flat_map(|shard| scenario.checker.model.get_events(shard));
        let events = events.filter(|event| event.record.kind == kind);
        BTreeMap::from_iter(events.map(|event| (event.record.id, event.stamp.unix_ms)))
    };
    let (debits, credits) = (list_times(RecordKind::Debit), list_times(RecordKind::Credit));
    let delays = transfers.iter().map(|it| credits[&it.id].saturating_sub(debits[&it.id]));
    let delay = Duration::from_millis(delays.max().unwrap());
    assert!((BLOCK_INTERVAL..=bound).contains(&delay), "the slowest credit took {delay:?}");
}

/// Returns the time from the restart of all replicas of a shard, after 30 s, to its next credit. Only then
/// is it certain to wait for its peers. Rounds take as long as under load.
fn measure_resumption(shard_count: u32, node_count: u32) -> Duration {
    let ledger = LedgerConfig {
        block_interval_ms: 500,
        receipt_quota: shard_count.into(),
        ..create_options(shard_count, node_count).ledger
    };
    let mut options = ClusterOptions::new(ledger, node_count, 1);
    options.node.entry_interval = Some(Duration::from_millis(100));
    let mut scenario = Scenario::with_options(options);
    scenario.advance(Duration::from_secs(4));
    let nodes: [_; 3] = scenario.get_replica_nodes(1);
    nodes.into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.advance(Duration::from_secs(30));
    nodes.into_iter().for_each(|node| scenario.cluster.start_node(node));
    let start = scenario.get_time();
    scenario.settle_new_transfers(1, 2, 1);
    scenario.get_time() - start
}

#[test]
fn a_shard_on_nodes_with_few_replicas_resumes_within_3_s_of_its_return() {
    let delay = measure_resumption(SHARD_COUNT, 48);
    assert!(delay < Duration::from_secs(3), "the first credit took {delay:?}");
}

#[test]
fn a_shard_on_nodes_with_many_replicas_resumes_within_3_s_of_its_return() {
    let delay = measure_resumption(SHARD_COUNT, NODE_COUNT);
    assert!(delay < Duration::from_secs(3), "the first credit took {delay:?}");
}

#[test]
fn the_probes_after_a_start_do_not_lengthen_the_rounds() {
    let ledger = LedgerConfig {
        block_interval_ms: 500,
        receipt_quota: SHARD_COUNT.into(),
        ..create_options(SHARD_COUNT, NODE_COUNT).ledger
    };
    let mut scenario = Scenario::without_waiting(ClusterOptions::new(ledger, NODE_COUNT, 1));
    scenario.settle_new_transfers(1, 2, 1);
    let delay = scenario.get_time();
    assert!(delay < Duration::from_millis(500), "the first credit took {delay:?}");
}
