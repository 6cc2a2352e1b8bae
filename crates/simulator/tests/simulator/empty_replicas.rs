//! Recoveries that meet a replica which was placed on a node, and has yet to get a snapshot.

use std::time::Duration;

use bursa_protocol::{Fence, NodeId, Request, Role, ShardId};
use bursa_simulator::{Harness, Loss, Stop};

use crate::membership::update_map;
use crate::rewinds::assert_recovery;
use crate::scenario::Scenario;

const SHARD: ShardId = 1;

/// Returns a cluster in which the two shards share no node, and its one node without a replica.
fn create_scenario() -> (Scenario, NodeId) {
    let scenario = Scenario::new(2, 7);
    let map = scenario.cluster.get_map();
    let spare_node = (0..7).find(|&node| map.get_assigned_shards(node).count() == 0).unwrap();
    (scenario, spare_node)
}

fn move_replica(scenario: &mut Scenario, from: NodeId, to: NodeId) {
    update_map(scenario, |map| {
        let mut nodes = map.placement[SHARD as usize].iter_mut();
        *nodes.find(|node| **node == from).expect("the shard is placed on `from`") = to;
    });
}

fn has_replica(harness: &Harness, node: NodeId) -> bool {
    harness.get_replicas(SHARD).iter().any(|replica| replica.0 == node)
}

#[test]
fn a_fence_that_arrives_during_the_deletion_of_its_replica_is_answered() {
    let (mut scenario, spare_node) = create_scenario();
    let replica_nodes = scenario.get_replica_nodes(SHARD);
    replica_nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
    move_replica(&mut scenario, replica_nodes[2], spare_node);
    scenario.wait_until(|harness| has_replica(harness, spare_node));
    move_replica(&mut scenario, spare_node, replica_nodes[2]);

    // The deletion is a job of at least 1 ms.
    let fence = Fence { epoch: 1, ..Fence::default() };
    for _ in 0..20_000 {
        scenario.cluster.send_request(spare_node, Request::FenceShard { shard: SHARD, fence });
        scenario.advance(Duration::from_micros(400));
        if !has_replica(&scenario, spare_node) {
            break;
        }
    }
    assert!(!has_replica(&scenario, spare_node));
    scenario.advance(Duration::from_secs(1));
    assert_eq!(scenario.cluster.find_open_request(), None);
}

#[test]
fn an_empty_replica_of_the_old_epoch_follows_a_survivor_that_had_rebooted() {
    let (mut scenario, spare_node) = create_scenario();
    let transfers = scenario.settle_new_transfers(1, 0, 20);
    // As the preferred leader, it hands the recovered shard to no other replica.
    let [survivor, followers @ ..] = scenario.get_replica_nodes(SHARD);
    scenario.cluster.stop_node(survivor, Stop::Reboot);
    scenario.cluster.start_node(survivor);
    scenario.wait_until(|harness| harness.cluster.find_leader(SHARD) == Some(survivor));

    // Heartbeats tell it the survivor's incarnation, and no snapshot reaches it.
    scenario.cluster.network.control_only_links.insert((survivor, spare_node));
    move_replica(&mut scenario, followers[1], spare_node);
    scenario.advance(Duration::from_secs(3));
    let replica = scenario.get_replica(spare_node, SHARD);
    assert_eq!((replica.role, replica.leader), (Role::Recovering, Some(survivor)));

    scenario.expect_loss([SHARD], Loss::Noticed).unwrap();
    for node in followers {
        scenario.cluster.reinstall_node(node);
        scenario.cluster.start_node(node);
    }
    scenario.advance(Duration::from_secs(5));
    scenario.recover_shard_from(SHARD, survivor).unwrap();
    scenario.cluster.network.clear_faults();
    scenario.wait_until(Harness::is_healthy);
    assert_recovery(&mut scenario);
    scenario.assert_replayed(&transfers);
}
