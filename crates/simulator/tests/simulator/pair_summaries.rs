//! A new leader of many shards compares its pairs by summaries, which its node collects.

use std::time::Duration;

use bursa_protocol::{
    ClusterVersion, LedgerConfig, LedgerOperation, NodeId, Operation, ShardId, Wait,
};
use bursa_simulator::{Call, ClusterOptions, Loss, SeedOverrides, Stop, run_seed_with};
use rayon::prelude::*;

use crate::scenario::{Scenario, TIMEOUT, create_options};
use crate::verification::{start_nodes, stop_nodes};

const LARGE_SHARD_COUNT: u32 = 384;
const ALL_NODES: [NodeId; 6] = [0, 1, 2, 3, 4, 5];

const SHARD: ShardId = 4;
/// Neither it nor `SHARD` is a witness of the other.
const PEER: ShardId = 10;

fn create_large_scenario() -> Scenario {
    let ledger = LedgerConfig {
        block_interval_ms: 500,
        receipt_quota: LARGE_SHARD_COUNT.into(),
        ..create_options(LARGE_SHARD_COUNT, 6).ledger
    };
    Scenario::without_waiting(ClusterOptions::new(ledger, 6, 1))
}

/// Runs `fault`, a transfer and then 4 s. Probes would take 2.5 messages per pair of a new leader.
#[track_caller]
fn assert_few_messages(scenario: &mut Scenario, fault: impl FnOnce(&mut Scenario)) {
    let count_messages = |it: &Scenario| it.cluster.counters.get("network/pair messages");
    let first_count = count_messages(scenario);
    fault(scenario);
    scenario.settle_new_transfers(1, 2, 1);
    scenario.advance(Duration::from_secs(4));
    let message_count = count_messages(scenario) - first_count;
    assert!(message_count < 64 * u64::from(LARGE_SHARD_COUNT), "{message_count} messages");
}

#[test]
fn starts_and_failovers_take_a_few_messages_per_shard() {
    let mut scenario = create_large_scenario();
    assert_few_messages(&mut scenario, |_| {});
    let shard_count = u64::from(LARGE_SHARD_COUNT);
    for from in 0..shard_count {
        let transfers = [100, 200]
            .map(|distance| scenario.create_transfer(from, (from + distance) % shard_count, 1));
        scenario.send_transfers(&transfers, Wait::Credited);
    }
    scenario.advance(Duration::from_secs(4));
    assert_few_messages(&mut scenario, |scenario| {
        stop_nodes(scenario, &ALL_NODES, Stop::PowerLoss);
        start_nodes(scenario, &ALL_NODES);
    });
    assert_few_messages(&mut scenario, |scenario| scenario.cluster.stop_node(5, Stop::Kill));
}

#[test]
fn dead_shards_delay_a_restarted_shard_by_one_timeout() {
    let mut scenario = create_large_scenario();
    scenario.advance(Duration::from_secs(4));
    let voters = scenario.get_replica_nodes(1);
    stop_nodes(&mut scenario, &ALL_NODES, Stop::Kill);
    start_nodes(&mut scenario, &voters);
    let start = scenario.get_time();
    scenario.settle_new_transfers(1, 1 + u64::from(LARGE_SHARD_COUNT), 1);
    let delay = scenario.get_time() - start;
    assert!(delay < Duration::from_secs(7), "the first transfer took {delay:?}");
}

#[test]
fn a_cluster_below_version_9_probes_every_pair() {
    const SHARD_COUNT: u32 = 64;
    let mut options = create_options(SHARD_COUNT, 6);
    (options.node.leader.dense_shard_count_max, options.cluster_version) = (1, ClusterVersion(8));
    let mut scenario = Scenario::with_options(options);
    scenario.settle_new_transfers(1, 2, 1);
    let message_count = scenario.cluster.counters.get("network/pair messages");
    assert!(message_count > SHARD_COUNT.pow(2).into(), "{message_count} messages");
}

/// Returns the stopped voters of `SHARD`, whose disks lack a debit that only `PEER` has heard of.
fn roll_back_debit() -> (Scenario, [NodeId; 3]) {
    let mut options = create_options(12, 36);
    options.node.leader.dense_shard_count_max = 1;
    let mut scenario = Scenario::with_options(options);
    let voters = scenario.get_replica_nodes(SHARD);
    scenario.advance(Duration::from_secs(2));
    let images = voters.map(|node| (node, scenario.cluster.get_disk(node).get_image()));
    scenario.settle_new_transfers(SHARD.into(), PEER.into(), 1);
    scenario.expect_loss([SHARD], Loss::Noticed).unwrap();
    stop_nodes(&mut scenario, &voters, Stop::Reboot);
    for (node, image) in images {
        scenario.cluster.get_disk(node).restore_image(image);
    }
    (scenario, voters)
}

#[track_caller]
fn assert_stop_without_answer(scenario: &mut Scenario) {
    let accounts = vec![SHARD.into()];
    let operation = Operation::Ledger(LedgerOperation::GetAccounts { accounts });
    let calls = scenario.execute_all(vec![(SHARD, operation)], TIMEOUT, Call::is_answered);
    assert_eq!(calls.err().map(|violation| violation.promise), Some("liveness"));
    assert!(scenario.needs_recovery(SHARD));
}

#[test]
fn the_summary_of_a_shard_that_is_no_witness_exposes_a_rollback() {
    let (mut scenario, voters) = roll_back_debit();
    start_nodes(&mut scenario, &voters);
    assert_stop_without_answer(&mut scenario);
}

#[test]
fn a_summary_takes_a_detour_around_a_blocked_link() {
    let (mut scenario, voters) = roll_back_debit();
    let peer_leader = scenario.cluster.find_leader(PEER).unwrap();
    for voter in voters {
        scenario.cluster.network.set_blocked(voter, peer_leader, true);
        scenario.cluster.network.set_blocked(peer_leader, voter, true);
    }
    start_nodes(&mut scenario, &voters);
    assert_stop_without_answer(&mut scenario);
}

#[test]
fn a_peer_that_answers_after_the_timeout_still_stops_a_rolled_back_shard() {
    let (mut scenario, voters) = roll_back_debit();
    scenario.cluster.network.drops_pair_messages = true;
    start_nodes(&mut scenario, &voters);
    scenario.advance(Duration::from_secs(15));
    assert!(!scenario.needs_recovery(SHARD));
    scenario.cluster.network.clear_faults();
    scenario.advance(Duration::from_secs(3));
    assert!(scenario.needs_recovery(SHARD));
}

#[test]
fn seeds_with_summaries_keep_every_promise() {
    let overrides = SeedOverrides { is_sparse: true, extra_shard_count: 8, ..Default::default() };
    let run_seed = |seed| Some((seed, run_seed_with(seed, overrides).violation?));
    assert_eq!((0..40).into_par_iter().filter_map(run_seed).collect::<Vec<_>>(), []);
}
