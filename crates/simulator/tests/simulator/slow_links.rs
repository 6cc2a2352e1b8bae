//! Links that need over 5 s for one entry.

use std::num::NonZeroU64;
use std::time::Duration;

use bursa_protocol::{AccountId, NodeId, Transfer, TransferId, Wait};
use bursa_replica::Lane;
use bursa_simulator::Stop;

use crate::scenario::{BLOCK_INTERVAL, Scenario, create_options, is_committed, is_credited};

const BYTES_PER_SECOND: u64 = 10_000;

/// An entry with this many transfers has about 100 KB.
const TRANSFER_COUNT: usize = 8000;

fn create_scenario(shard_count: u32, node_count: u32) -> Scenario {
    let mut options = create_options(shard_count, node_count);
    options.ledger.receipt_quota = 10 * TRANSFER_COUNT as u64;
    options.node.history.segment_length = 1 << 16;
    options.node.log_cache_bytes = 64 << 20;
    options.node.wal_bytes_max = 64 << 20;
    let mut scenario = Scenario::with_options(options);
    scenario.advance(Duration::from_secs(10));
    scenario
}

fn create_batch(
    scenario: &mut Scenario,
    payer: AccountId,
    payee: AccountId,
    count: usize,
) -> Vec<Transfer> {
    let mut transfers = scenario.create_transfers(payer, payee, count);
    // Consecutive ids would be encoded in a byte or two.
    for transfer in &mut transfers {
        let (serial, _) = transfer.id.as_u64_pair();
        transfer.id = TransferId::from_u64_pair(serial, serial.wrapping_mul(0xD6E8_FEB8_6659_FD93));
    }
    transfers
}

/// Sends `count` transfers from account 0 at full speed, and returns the last one.
fn send_batch(scenario: &mut Scenario, payee: AccountId, count: usize) -> Transfer {
    let transfers = create_batch(scenario, 0, payee, count);
    scenario.cluster.set_link_bandwidth(None);
    scenario.send_transfers(&transfers, Wait::Saved);
    transfers[count - 1]
}

fn limit_bandwidth(scenario: &mut Scenario) {
    scenario.cluster.set_link_bandwidth(NonZeroU64::new(BYTES_PER_SECOND));
}

fn limit_inbound_bandwidth(scenario: &mut Scenario, receiver: NodeId) {
    let bandwidth = NonZeroU64::new(BYTES_PER_SECOND).unwrap();
    let senders = scenario.cluster.get_node_ids().filter(|&node| node != receiver);
    scenario.cluster.network.link_bandwidths =
        senders.map(|it| ((it, receiver), bandwidth)).collect();
}

fn count_data_bytes(scenario: &Scenario, sender: NodeId, receiver: NodeId) -> u64 {
    let lanes = [Lane::Data, Lane::Large, Lane::Backlog].into_iter();
    lanes.map(|lane| scenario.cluster.network.get_sent_bytes(sender, receiver, lane)).sum()
}

#[test]
fn a_leader_stays_while_its_links_need_over_5_seconds_for_one_entry() {
    let mut scenario = Scenario::new(1, 3);
    scenario.advance(Duration::from_secs(10));
    let term = scenario.get_replica(0, 0).term;
    let transfer = send_batch(&mut scenario, 1, TRANSFER_COUNT);
    scenario.cluster.set_link_bandwidth(NonZeroU64::new(5000));
    scenario.advance(Duration::from_millis(4500));
    assert_eq!(scenario.get_replica(0, 0).term, term, "the heartbeats were delayed");
    scenario.advance(Duration::from_secs(2));
    assert!(!is_credited(&scenario, &transfer), "the entry took under 6.5 s");
    scenario.advance(Duration::from_secs(28));
    assert_eq!(scenario.get_replica(0, 0).term, term, "the leadership moved");
    assert!(is_credited(&scenario, &transfer));
}

#[test]
fn a_leader_steps_down_after_a_minute_although_its_links_deliver() {
    let mut scenario = create_scenario(1, 3);
    let [leader, ..] = scenario.get_replica_nodes(0);
    // Both batches arrive during the pause, and so go into one entry.
    scenario.cluster.set_paused(leader, true);
    for _ in 0..2 {
        send_batch(&mut scenario, 1, 2 * TRANSFER_COUNT);
    }
    scenario.advance(Duration::from_millis(5));
    scenario.cluster.set_paused(leader, false);
    scenario.cluster.set_link_bandwidth(NonZeroU64::new(5000));
    scenario.advance(Duration::from_secs(59));
    assert_eq!(scenario.cluster.find_leader(0), Some(leader));
    scenario.advance(Duration::from_secs(3));
    assert_ne!(scenario.cluster.find_leader(0), Some(leader));
}

/// Node 2 follows shard 0, which commits without it, and leads a shard of its own.
#[test]
fn a_follower_that_receives_a_slow_entry_keeps_its_leaderships() {
    let mut scenario = create_scenario(3, 3);
    let (terms, [leader, _, follower]) = (get_terms(&scenario), scenario.get_replica_nodes(0));
    scenario.cluster.network.set_blocked(leader, follower, true);
    let transfer = send_batch(&mut scenario, 3, 2 * TRANSFER_COUNT);
    scenario.step_until(|harness| is_committed(harness, &transfer));
    scenario.cluster.network.clear_faults();
    limit_bandwidth(&mut scenario);
    scenario.advance(Duration::from_secs(8));
    assert_eq!(scenario.get_replica(follower, 0).event_count, 0, "the entry took under 8 s");
    scenario.advance(Duration::from_secs(30));
    assert_eq!(get_terms(&scenario), terms);
}

/// Sends about 25 KB of local transfers per second to each of `shards`, of which there are three.
fn run_local_load(scenario: &mut Scenario, shards: &[AccountId], duration_seconds: u32) {
    for _ in 0..duration_seconds {
        for &shard in shards {
            let transfers = create_batch(scenario, shard, shard + 3, 2000);
            scenario.send_transfers(&transfers, Wait::Saved);
        }
        scenario.advance(Duration::from_secs(1));
    }
}

fn get_terms(scenario: &Scenario) -> [u64; 3] {
    [0, 1, 2].map(|shard| scenario.get_replica(0, shard).term)
}

#[test]
fn a_node_behind_the_only_slow_inbound_link_hands_over_and_its_receipts_are_credited() {
    let mut scenario = create_scenario(3, 3);
    let [slow_node, ..] = scenario.get_replica_nodes(0);
    limit_inbound_bandwidth(&mut scenario, slow_node);
    run_local_load(&mut scenario, &[1, 2], 20);
    assert_ne!(scenario.cluster.find_leader(0), Some(slow_node), "the slow node still leads");

    let terms = get_terms(&scenario);
    let transfer = scenario.create_transfer(1, 0, 5);
    scenario.send_transfers(&[transfer], Wait::Saved);
    run_local_load(&mut scenario, &[1, 2], 2);
    assert!(is_credited(&scenario, &transfer), "the credit took over 2 s");
    run_local_load(&mut scenario, &[1, 2], 20);
    assert_eq!(get_terms(&scenario), terms);

    scenario.cluster.network.link_bandwidths.clear();
    scenario.advance(Duration::from_secs(120));
    assert_eq!(scenario.cluster.find_leader(0), Some(slow_node));
    scenario.assert_convergence();
}

#[test]
fn a_slow_inbound_link_delays_no_credit_after_3_seconds() {
    let mut scenario = create_scenario(3, 3);
    let [slow_node, ..] = scenario.get_replica_nodes(0);
    limit_inbound_bandwidth(&mut scenario, slow_node);
    run_local_load(&mut scenario, &[1, 2], 3);
    let transfer = scenario.create_transfer(1, 0, 5);
    scenario.submit_transfers(&[transfer]);
    let bound = BLOCK_INTERVAL * scenario.checker.get_delay_bound_blocks() as u32;
    scenario.advance(bound);
    let is_on_time = is_credited(&scenario, &transfer);
    scenario.wait_until(|harness| is_credited(harness, &transfer));
    assert!(is_on_time, "the credit exceeded the delay bound of {bound:?}");
}

/// Receipts alone saturate the link, and the leader's own entries commit on time. The node notices once
/// the source tries detours through its followers.
#[test]
fn a_leader_behind_a_slow_inbound_link_hands_over_although_its_node_follows_no_shard() {
    let mut scenario = create_scenario(2, 6);
    let [slow_node, ..] = scenario.get_replica_nodes(0);
    limit_inbound_bandwidth(&mut scenario, slow_node);
    let mut batches = Vec::new();
    for _ in 0..30 {
        let transfers = create_batch(&mut scenario, 1, 0, 2000);
        scenario.send_transfers(&transfers, Wait::Saved);
        scenario.advance(Duration::from_secs(1));
        batches.push(transfers);
    }
    let transfer = &batches[20][0];
    assert!(is_committed(&scenario, transfer), "shard 1 did not save batch 20");
    assert!(
        is_credited(&scenario, transfer) || scenario.cluster.find_leader(0) != Some(slow_node),
        "the node behind the slow inbound link still leads, and a credit has taken 10 s"
    );
}

/// Limits the links out of shard 1's leader. Returns that node, and the shards from 1 to 5 that it
/// does not lead.
fn limit_outbound_bandwidth(scenario: &mut Scenario) -> (NodeId, Vec<u32>) {
    let [slow_node, receivers @ ..] = scenario.get_replica_nodes(1);
    assert_ne!(scenario.cluster.find_leader(0), Some(slow_node), "the controller would be slow");
    let bandwidth = NonZeroU64::new(BYTES_PER_SECOND).unwrap();
    scenario.cluster.network.link_bandwidths =
        receivers.map(|it| ((slow_node, it), bandwidth)).into();
    let shards = (1..6).filter(|&shard| scenario.cluster.find_leader(shard) != Some(slow_node));
    (slow_node, shards.collect())
}

/// The slow node's only entry takes 20 s, so its shards have no load and no finished slow commit.
#[test]
fn no_leadership_moves_to_a_node_behind_a_slow_outbound_link() {
    let mut scenario = create_scenario(6, 3);
    let (slow_node, busy_shards) = limit_outbound_bandwidth(&mut scenario);
    let transfers = create_batch(&mut scenario, 1, 7, 2 * TRANSFER_COUNT);
    scenario.send_transfers(&transfers, Wait::Saved);
    for _ in 0..18 {
        for &shard in &busy_shards {
            assert_ne!(scenario.cluster.find_leader(shard), Some(slow_node), "shard {shard} moved");
            let payer = AccountId::from(shard);
            let transfers = create_batch(&mut scenario, payer, payer + 6, TRANSFER_COUNT);
            scenario.send_transfers(&transfers, Wait::Saved);
        }
        scenario.advance(Duration::from_secs(1));
    }
}

/// The slow node's shards commit only seals, which its link carries on time.
#[test]
#[should_panic(expected = "the node behind the slow outbound link got and kept")]
fn known_issue_a_node_that_has_sent_no_large_entry_gets_a_leader_behind_a_slow_outbound_link() {
    let mut scenario = create_scenario(6, 3);
    let (slow_node, busy_shards) = limit_outbound_bandwidth(&mut scenario);
    let mut delayed_seconds = [0; 6];
    for _ in 0..50 {
        let mut last_transfers = Vec::new();
        for &shard in &busy_shards {
            let payer = AccountId::from(shard);
            let transfers = create_batch(&mut scenario, payer, payer + 6, TRANSFER_COUNT);
            scenario.send_transfers(&transfers, Wait::Saved);
            last_transfers.push((shard, transfers[TRANSFER_COUNT - 1]));
        }
        scenario.advance(Duration::from_secs(1));
        for (shard, transfer) in last_transfers {
            let is_delayed = scenario.cluster.find_leader(shard) == Some(slow_node)
                && !is_committed(&scenario, &transfer);
            let seconds = &mut delayed_seconds[shard as usize];
            *seconds = if is_delayed { *seconds + 1 } else { 0 };
            assert!(
                *seconds < 30,
                "the node behind the slow outbound link got and kept shard {shard} for 30 s"
            );
        }
    }
}

/// Node 0 falls behind, since its links are a fifth slower, but every commit is late.
#[test]
fn leaderships_stay_while_every_link_is_saturated() {
    let mut scenario = create_scenario(3, 3);
    let terms = get_terms(&scenario);
    for (sender, receiver) in [(1, 0), (2, 0), (0, 1), (2, 1), (0, 2), (1, 2)] {
        let bandwidth = BYTES_PER_SECOND * if receiver == 0 { 4 } else { 5 } / 5;
        let bandwidth = NonZeroU64::new(bandwidth).unwrap();
        scenario.cluster.network.link_bandwidths.insert((sender, receiver), bandwidth);
    }
    for _ in 0..25 {
        run_local_load(&mut scenario, &[0, 1, 2], 1);
        scenario.advance(Duration::from_secs(1));
    }
    assert_eq!(get_terms(&scenario), terms);
}

#[test]
fn a_probe_is_not_repeated_while_a_slow_link_carries_it() {
    let mut scenario = create_scenario(1, 3);
    let [leader, follower, stopped] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(stopped, Stop::Kill);
    scenario.cluster.network.control_only_sender = Some(leader);
    let transfer = send_batch(&mut scenario, 1, TRANSFER_COUNT);
    scenario.advance(Duration::from_secs(1));
    scenario.cluster.network.clear_faults();
    limit_bandwidth(&mut scenario);
    let first_bytes = count_data_bytes(&scenario, leader, follower);
    scenario.wait_until(|harness| is_credited(harness, &transfer));
    let bytes = count_data_bytes(&scenario, leader, follower) - first_bytes;
    assert!(bytes < 200_000, "an entry of 100 KB took {bytes} bytes");
}

#[test]
fn a_leader_that_waits_for_a_slow_link_repeats_no_receipts() {
    let mut scenario = create_scenario(2, 6);
    let ([source, ..], destinations) =
        (scenario.get_replica_nodes(0), scenario.get_replica_nodes(1));
    let count_bytes = |scenario: &Scenario| {
        destinations.map(|node| count_data_bytes(scenario, source, node)).iter().sum::<u64>()
    };
    scenario.settle_new_transfers(0, 1, 1);
    scenario.cluster.network.drops_pair_messages = true;
    let transfer = send_batch(&mut scenario, 1, 1000);
    scenario.step_until(|harness| is_committed(harness, &transfer));
    let ledger = scenario.cluster.get_node(source).unwrap().get_ledger(0).unwrap();
    assert_eq!(ledger.get_summary().outbox_receipts, 1000);
    send_batch(&mut scenario, 2, TRANSFER_COUNT);
    limit_bandwidth(&mut scenario);
    // By then the followers have reported a part of the entry.
    scenario.advance(Duration::from_secs(2));
    let first_bytes = count_bytes(&scenario);
    scenario.advance(Duration::from_secs(5));
    let bytes = count_bytes(&scenario) - first_bytes;
    assert!(bytes < 28_000, "{bytes} bytes in 5 s, and one copy of the receipts has 28,000");
    scenario.cluster.network.clear_faults();
    scenario.wait_until(|harness| is_credited(harness, &transfer));
}

#[test]
fn a_segment_is_requested_once_while_a_slow_link_carries_it() {
    let mut options = create_options(1, 3);
    options.node.history.segment_length = 4 * TRANSFER_COUNT;
    let mut scenario = Scenario::with_options(options);
    let [leader, follower, returned] = scenario.get_replica_nodes(0);
    scenario.cluster.stop_node(returned, Stop::Kill);
    for _ in 0..5 {
        send_batch(&mut scenario, 1, TRANSFER_COUNT);
        scenario.advance(Duration::from_secs(2));
    }
    limit_bandwidth(&mut scenario);
    scenario.cluster.start_node(returned);
    let count_bytes = |scenario: &Scenario| {
        let network = &scenario.cluster.network;
        [leader, follower].map(|node| network.get_sent_bytes(node, returned, Lane::Bulk))
    };
    // The first bytes arrive only after the first timeout of 1 s.
    scenario.advance(Duration::from_secs(5));
    let first_bytes = count_bytes(&scenario);
    let first_total: u64 = first_bytes.iter().sum();
    assert!(first_total > 14 * BYTES_PER_SECOND, "the segments have {first_bytes:?} bytes");
    scenario.advance(Duration::from_secs(9));
    assert_eq!(count_bytes(&scenario), first_bytes);
    scenario.advance(Duration::from_secs(120));
    scenario.assert_convergence();
}
