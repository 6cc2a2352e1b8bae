//! What `healthy` and `/readyz` let an operator do.

use std::time::Duration;

use bursa_protocol::NodeId;
use bursa_simulator::{Harness, Stop};

use crate::scenario::{Scenario, create_options};

fn is_ready(harness: &Harness, node: NodeId) -> bool {
    harness.cluster.get_node_status(node).is_some_and(|status| status.ready)
}

/// Erases each node in turn, within microseconds of `may_continue`.
fn erase_in_turn(erase_count: u32, may_continue: fn(&Harness) -> bool) {
    let mut scenario = Scenario::new(4, 3);
    let transfers = scenario.pay(0, 1, 40);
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
