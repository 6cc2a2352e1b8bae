//! Messages between shards while links or shards are down.

use std::time::Duration;

use bursa_protocol::{AccountId, Grid, NodeId, ShardId, TransferResult, Wait};
use bursa_simulator::{Routing, Stop};

use crate::scenario::{Scenario, create_options, is_credited};

/// On a 4 x 4 grid, the relays between these two are nodes 1 and 4.
const SOURCE: NodeId = 0;
const TARGET: NodeId = 5;

/// Every node leads one shard.
fn create_grid(node_count: u32) -> Scenario {
    let mut options = create_options(node_count, node_count);
    options.node.routing = Routing::Relay;
    let mut scenario = Scenario::with_options(options);
    scenario.advance(Duration::from_secs(2));
    scenario
}

/// Returns an account of the shard that `node` leads.
fn find_account(scenario: &Scenario, node: NodeId) -> AccountId {
    let mut shards = 0..scenario.cluster.get_map().ledger.shard_count;
    shards.find(|&shard| scenario.cluster.find_leader(shard) == Some(node)).unwrap().into()
}

/// Saves one transfer while `links` are blocked, and waits until its credit is acknowledged.
fn assert_delivery_without(links: &[(NodeId, NodeId)]) {
    let mut scenario = create_grid(16);
    let [from, to] = [SOURCE, TARGET].map(|node| find_account(&scenario, node));
    scenario.settle_new_transfers(from, to, 1);
    for &(sender, receiver) in links {
        scenario.cluster.network.set_blocked(sender, receiver, true);
    }
    let transfer = scenario.create_transfer(from, to, 5);
    assert!(matches!(scenario.submit_transfers(&[transfer])[..], [TransferResult::Saved { .. }]));
    for _ in 0..40 {
        // Deliveries in the other direction must not pass for answers.
        let reverse = scenario.create_transfer(to, from, 1);
        scenario.send_transfers(&[reverse], Wait::Saved);
        scenario.advance(Duration::from_millis(500));
    }
    assert!(is_credited(&scenario, &transfer), "{links:?}");
    let summary = scenario.get_replica(SOURCE, from as ShardId).summary.unwrap();
    assert_eq!(summary.outbox_receipts, 0, "{links:?}");
}

#[test]
fn a_receipt_avoids_any_one_broken_link() {
    for relay in [1, 4] {
        for link in [(relay, TARGET), (SOURCE, relay), (TARGET, relay), (relay, SOURCE)] {
            assert_delivery_without(&[link]);
        }
    }
}

#[test]
fn a_receipt_bypasses_two_relays_that_cannot_reach_its_target() {
    assert_delivery_without(&[(1, TARGET), (TARGET, 1), (4, TARGET), (TARGET, 4)]);
}

/// Returns how long a transfer from a shard that `source` leads to one that `target` leads takes
/// to be reported as credited, while `links` are blocked in both directions.
fn measure_settlement(
    scenario: &mut Scenario,
    [source, target]: [NodeId; 2],
    links: &[(NodeId, NodeId)],
) -> Duration {
    let [from, to] = [source, target].map(|node| find_account(scenario, node));
    scenario.settle_new_transfers(from, to, 1);
    for &(sender, receiver) in links {
        scenario.cluster.network.set_blocked(sender, receiver, true);
        scenario.cluster.network.set_blocked(receiver, sender, true);
    }
    let start = scenario.get_time();
    scenario.settle_new_transfers(from, to, 1);
    scenario.get_time() - start
}

#[test]
fn two_blocked_relays_cost_seconds_among_1000_nodes() {
    let mut options = create_options(16, 1000);
    options.ledger.block_interval_ms = 500;
    let mut scenario = Scenario::with_options(options);
    scenario.advance(Duration::from_secs(2));
    let grid = Grid::new(1000);
    let leaders = (0..16).map(|shard| scenario.get_replica_nodes(shard)[0]).collect::<Vec<_>>();
    let source = leaders[0];
    let target = *leaders.iter().find(|&&node| !grid.are_neighbors(source, node)).unwrap();
    let corners = [grid.get_corner(source, target), grid.get_corner(target, source)];
    let duration =
        measure_settlement(&mut scenario, [source, target], &corners.map(|relay| (relay, target)));
    assert!(duration < Duration::from_secs(5), "{duration:?}");
}

#[test]
fn leaders_with_a_blocked_link_between_them_take_a_detour() {
    for (routing, target) in [(Routing::Direct, TARGET), (Routing::Relay, 1), (Routing::Relay, 4)] {
        let mut options = create_options(16, 16);
        options.node.routing = routing;
        let mut scenario = Scenario::with_options(options);
        scenario.advance(Duration::from_secs(2));
        let duration = measure_settlement(&mut scenario, [SOURCE, target], &[(SOURCE, target)]);
        assert!(duration < Duration::from_secs(3), "{routing:?} to {target}: {duration:?}");
    }
}

#[test]
fn a_relay_uses_its_own_connection_to_the_target() {
    let mut options = create_options(8, 7);
    options.node.routing = Routing::Relay;
    let mut scenario = Scenario::with_options(options);
    scenario.advance(Duration::from_secs(2));
    // Every path along the grid is blocked. Node 5 shares shards with both ends.
    let duration = measure_settlement(&mut scenario, [6, 1], &[(0, 1), (1, 4), (1, 6), (2, 6)]);
    assert!(duration < Duration::from_secs(5), "{duration:?}");
}

/// The survivor cannot tell this entry from one that a later leader has replaced.
#[test]
#[should_panic(expected = "the receipt waits for a majority of its source")]
fn known_issue_a_lone_source_replica_that_missed_the_commit_delivers_nothing() {
    let mut scenario = Scenario::new(2, 6);
    let [leader, follower, survivor] = scenario.get_replica_nodes(0);
    scenario.cluster.network.drops_pair_messages = true;
    scenario.cluster.network.set_blocked(leader, survivor, true);
    let transfer = scenario.create_transfer(0, 1, 5);
    assert!(matches!(scenario.submit_transfers(&[transfer])[..], [TransferResult::Saved { .. }]));
    [leader, follower].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.cluster.network.clear_faults();
    scenario.advance(Duration::from_secs(20));
    assert!(is_credited(&scenario, &transfer), "the receipt waits for a majority of its source");
}

#[test]
fn a_second_blocked_link_is_avoided_while_another_path_is_in_use() {
    for delay_ms in (0..800).step_by(100) {
        let mut scenario = create_grid(16);
        measure_settlement(&mut scenario, [SOURCE, TARGET], &[(1, TARGET)]);
        scenario.advance(Duration::from_millis(delay_ms));
        let duration = measure_settlement(&mut scenario, [SOURCE, TARGET], &[(4, TARGET)]);
        assert!(duration < Duration::from_secs(3), "after {delay_ms} ms: {duration:?}");
    }
}

/// The destination's node holds a follower of the source, which hears no leader and so delivers
/// its old receipts again and again.
#[test]
fn feedback_to_another_replica_does_not_hide_a_blocked_link() {
    let mut scenario = Scenario::new(2, 3);
    scenario.advance(Duration::from_secs(2));
    let [source, target] = [0, 1].map(|shard| scenario.get_replica_nodes(shard)[0]);
    assert_ne!(source, target);
    scenario.cluster.network.drops_pair_messages = true;
    let transfer = scenario.create_transfer(0, 1, 5);
    scenario.submit_transfers(&[transfer]);
    scenario.advance(Duration::from_millis(200));
    scenario.cluster.network.clear_faults();
    scenario.cluster.network.set_blocked(source, target, true);
    let start = scenario.get_time();
    scenario.settle_new_transfers(0, 1, 1);
    assert!(scenario.get_time() - start < Duration::from_secs(3));
}

#[test]
fn few_nodes_at_a_time_connect_to_a_shard_without_a_majority() {
    const MEMBER_COUNT: u32 = 144;
    let mut scenario = create_grid(MEMBER_COUNT);
    let [leader, follower, _] = scenario.get_replica_nodes(7);
    scenario.cluster.stop_node(leader, Stop::PowerLoss);
    scenario.cluster.stop_node(follower, Stop::PowerLoss);
    for _ in 0..12 {
        let link_count = scenario.cluster.network.get_link_count();
        for from in (0..MEMBER_COUNT).filter(|&shard| shard != 7) {
            let transfer = scenario.create_transfer(from.into(), 7, 1);
            scenario.send_transfers(&[transfer], Wait::Saved);
        }
        scenario.advance(Duration::from_secs(1));
        let new_link_count = scenario.cluster.network.get_link_count() - link_count;
        assert!(new_link_count < MEMBER_COUNT as usize / 4, "{new_link_count}");
    }

    scenario.cluster.start_node(leader);
    scenario.cluster.start_node(follower);
    scenario.assert_convergence();
}
