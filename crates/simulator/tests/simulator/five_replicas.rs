//! Five replicas per shard, and live changes of the replica count.

use std::time::Duration;

use bursa_memory_storage::DiskImage;
use bursa_protocol::{ClusterMap, NodeId, ReplicaCount, Wait};
use bursa_simulator::{DataLossScenario, Focus, Harness, SeedOverrides, Stop, run_seed_with};

use crate::membership::update_map;
use crate::restores::stop_during_change;
use crate::scenario::{Scenario, create_options};

fn create_scenario(shard_count: u32, node_count: u32) -> Scenario {
    let mut options = create_options(shard_count, node_count);
    options.replica_count = ReplicaCount::Five;
    options.node.dead_node_timeout = Duration::from_secs(5);
    Scenario::with_options(options)
}

fn set_replica_count(scenario: &mut Scenario, count: ReplicaCount) {
    update_map(scenario, |map| map.set_replica_count(count).unwrap());
}

fn has_voter_count(harness: &Harness, count: usize) -> bool {
    (0..harness.cluster.get_map().ledger.shard_count).all(|shard| {
        let replicas = harness.get_replicas(shard);
        replicas.len() == count && replicas.iter().all(|(_, it)| it.voter_ids.len() == count)
    })
}

fn list_node_pairs(node_count: NodeId) -> impl Iterator<Item = [NodeId; 2]> {
    (0..node_count).flat_map(|second| (0..second).map(move |first| [first, second]))
}

#[test]
fn any_two_nodes_may_be_killed_or_erased() {
    let mut scenario = create_scenario(4, 6);
    for (index, nodes) in list_node_pairs(6).enumerate() {
        let transfers = scenario.settle_new_transfers(0, 1, 16);
        nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
        let start = scenario.get_time();
        (0..4).for_each(|payer| drop(scenario.settle_new_transfers(payer, payer + 1, 1)));
        let duration = scenario.get_time() - start;
        assert!(duration < Duration::from_millis(500), "{duration:?} without nodes {nodes:?}");
        scenario.assert_replayed(&transfers);
        for node in nodes {
            if index % 2 == 0 {
                scenario.cluster.get_disk(node).wipe();
            }
            scenario.cluster.start_node(node);
        }
        scenario.assert_convergence();
    }
}

#[test]
fn two_dead_nodes_are_replaced_and_two_more_may_then_fail() {
    let mut scenario = create_scenario(3, 7);
    let transfers = scenario.settle_new_transfers(0, 1, 100);
    for _ in 0..2 {
        scenario.wait_until(|harness| harness.find_unhealthy_shard().is_none());
        let nodes = scenario.cluster.get_map().placement[0].clone();
        for &node in &nodes[..2] {
            scenario.cluster.stop_node(node, Stop::PowerLoss);
        }
        scenario.assert_replayed(&transfers);
        scenario.settle_new_transfers(1, 2, 8);
    }
}

#[test]
fn a_reboot_beside_a_dead_node_stops_nothing() {
    let mut scenario = create_scenario(1, 5);
    scenario.cluster.stop_node(4, Stop::PowerLoss);
    for node in 0..4 {
        scenario.cluster.stop_node(node, Stop::Reboot);
        scenario.settle_new_transfers(0, 1, 8);
        scenario.cluster.start_node(node);
        scenario.wait_until(|harness| harness.find_unverified_node().is_none());
    }
}

/// Nodes 0, 1 and 2 commit alone. Three answers would verify node 0 without those commits.
#[test]
fn two_replicas_that_forget_a_commit_wait_for_the_third() {
    for is_second_wiped in [false, true] {
        let mut scenario = create_scenario(1, 5);
        let images = [0, 1].map(|node| scenario.cluster.get_disk(node).get_image());
        [3, 4].into_iter().for_each(|node| scenario.cluster.set_isolated(node, true));
        let transfers = scenario.settle_new_transfers(0, 1, 8);
        (0..3).for_each(|node| scenario.cluster.stop_node(node, Stop::Reboot));
        for (node, image) in (0..).zip(images) {
            let image = if is_second_wiped && node == 1 { DiskImage::default() } else { image };
            scenario.cluster.get_disk(node).restore_image(image);
            scenario.cluster.start_node(node);
        }
        [3, 4].into_iter().for_each(|node| scenario.cluster.set_isolated(node, false));
        scenario.advance(Duration::from_secs(15));
        assert_eq!(scenario.cluster.find_leader(0), None, "is_second_wiped is {is_second_wiped}");

        scenario.cluster.start_node(2);
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

#[test]
fn the_replica_count_changes_in_both_directions() {
    let mut scenario = Scenario::new(4, 6);
    let transfers = scenario.settle_new_transfers(0, 1, 100);
    for count in [ReplicaCount::Five, ReplicaCount::Three] {
        set_replica_count(&mut scenario, count);
        assert!(!scenario.is_healthy());
        scenario
            .wait_until(|harness| harness.is_healthy() && has_voter_count(harness, count.get()));
        scenario.assert_replayed(&transfers);
        scenario.assert_convergence();
    }
}

/// One node, another at each step, returns empty or with an image from before the change.
#[test]
fn a_power_loss_at_any_step_of_a_count_change_needs_no_operator_and_loses_nothing() {
    for count in [ReplicaCount::Five, ReplicaCount::Three] {
        for change_count in 1.. {
            let mut scenario = match count {
                ReplicaCount::Five => Scenario::new(1, 5),
                ReplicaCount::Three => create_scenario(1, 5),
            };
            let node = change_count as NodeId % 5;
            let image =
                (change_count % 2 == 0).then(|| scenario.cluster.get_disk(node).get_image());
            let change = |map: &mut ClusterMap| map.set_replica_count(count).unwrap();
            let Some(transfers) =
                stop_during_change(&mut scenario, change, change_count, Stop::PowerLoss)
            else {
                assert!(change_count > 10, "the change ended at change_count {change_count}");
                break;
            };
            scenario.cluster.get_disk(node).restore_image(image.unwrap_or_default());
            (0..5).for_each(|node| scenario.cluster.start_node(node));
            scenario.assert_replayed(&transfers);
            scenario.wait_until(|harness| has_voter_count(harness, count.get()));
            scenario.assert_convergence();
        }
    }
}

/// The images know only three voters. Node `third` is down, and has the only copy of a commit.
#[test]
fn two_images_from_before_the_higher_count_lose_nothing() {
    for nodes in list_node_pairs(5) {
        for third in (0..5).filter(|node| !nodes.contains(node)) {
            let mut scenario = Scenario::new(1, 5);
            let images = nodes.map(|node| scenario.cluster.get_disk(node).get_image());
            set_replica_count(&mut scenario, ReplicaCount::Five);
            scenario.wait_until(|harness| harness.is_healthy() && has_voter_count(harness, 5));
            let others = Vec::from_iter((0..5).filter(|it| !nodes.contains(it) && *it != third));
            others.iter().for_each(|&node| scenario.cluster.set_isolated(node, true));
            let transfers = scenario.settle_new_transfers(0, 1, 8);
            scenario.cluster.stop_node(third, Stop::Kill);
            for (node, image) in nodes.into_iter().zip(images) {
                scenario.cluster.stop_node(node, Stop::Reboot);
                scenario.cluster.get_disk(node).restore_image(image);
            }
            nodes.iter().for_each(|&node| scenario.cluster.start_node(node));
            others.iter().for_each(|&node| scenario.cluster.set_isolated(node, false));
            scenario.advance(Duration::from_secs(10));
            assert_eq!(scenario.cluster.find_leader(0), None, "images of {nodes:?}, {third} down");

            scenario.cluster.start_node(third);
            scenario.assert_replayed(&transfers);
            scenario.assert_convergence();
        }
    }
}

/// Its pre-votes reach the others, which may yield to them, but it gets no answer.
#[test]
fn a_voter_that_receives_nothing_blocks_no_election() {
    for index in 1..5 {
        let mut scenario = create_scenario(1, 5);
        scenario.settle_new_transfers(0, 1, 8);
        let nodes = scenario.cluster.get_map().placement[0].clone();
        scenario.cluster.stop_node(nodes[0], Stop::Kill);
        (0..5).for_each(|sender| scenario.cluster.network.set_blocked(sender, nodes[index], true));
        let duration = scenario.wait_until(|harness| harness.cluster.find_leader(0).is_some());
        assert!(duration < Duration::from_millis(500), "{duration:?} with index {index}");
    }
}

#[test]
fn a_lower_replica_count_removes_two_dead_voters() {
    let mut scenario = create_scenario(3, 5);
    [0, 1].into_iter().for_each(|node| scenario.cluster.stop_node(node, Stop::PowerLoss));
    scenario.settle_new_transfers(0, 1, 8);
    set_replica_count(&mut scenario, ReplicaCount::Three);
    scenario.wait_until(|harness| harness.find_unhealthy_shard().is_none());
    scenario.cluster.stop_node(2, Stop::PowerLoss);
    scenario.settle_new_transfers(0, 1, 8);
}

#[test]
fn a_lower_count_right_after_two_deaths_keeps_the_live_replicas() {
    for delay_ms in (0..1000).step_by(200) {
        let mut scenario = create_scenario(8, 5);
        scenario.advance(Duration::from_millis(10_000 + delay_ms));
        let dead_nodes = scenario.cluster.get_map().placement[0][1..3].to_vec();
        dead_nodes.iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
        set_replica_count(&mut scenario, ReplicaCount::Three);
        scenario.advance(Duration::from_secs(15));
        let placement = scenario.cluster.get_map().placement.clone();
        let is_live = |nodes: &Vec<_>| nodes.iter().all(|node| !dead_nodes.contains(node));
        assert!(placement.iter().all(is_live), "delay_ms {delay_ms}: {placement:?}");
        (0..8).for_each(|payer| drop(scenario.settle_new_transfers(payer, payer + 1, 1)));
    }
}

#[test]
fn no_live_voter_is_removed_while_two_others_are_down() {
    let mut scenario = create_scenario(1, 5);
    let nodes = scenario.cluster.get_map().placement[0].clone();
    nodes[1..3].iter().for_each(|&node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.advance(Duration::from_millis(1200));
    update_map(&mut scenario, |map| {
        map.set_replica_count(ReplicaCount::Three).unwrap();
        map.placement[0].truncate(3);
    });
    scenario.advance(Duration::from_secs(2));
    scenario.settle_new_transfers(0, 1, 8);
    nodes[1..3].iter().for_each(|&node| scenario.cluster.start_node(node));
    scenario.assert_convergence();
}

#[test]
fn each_loss_of_a_majority_of_five_keeps_every_promise() {
    use DataLossScenario::*;
    let scenarios = [
        RestoreFormerMembers,
        RecoverBesideMajority,
        RecoverClone,
        RestoreFiles,
        RollBackDisks,
        RecoverDuringFaults,
        LoseTwoNodes,
        PresumeTwoNodesLost,
        ReturnBothLostNodes,
        LoseRecoveredHistory,
    ];
    let run_scenario = |(seed, scenario)| {
        let focus = Some(Focus::DataLoss(scenario));
        let overrides = SeedOverrides { focus, has_five_replicas: true, ..Default::default() };
        Some((seed, run_seed_with(seed, overrides).violation?))
    };
    let failures =
        Vec::from_iter((0..40).zip(scenarios.into_iter().cycle()).filter_map(run_scenario));
    assert_eq!(failures, []);
}

/// Kills as many nodes as `count` allows, under load, and returns the time until every shard has a leader.
fn measure_failover(count: ReplicaCount, seed: u64) -> Duration {
    let mut options = create_options(32, 6);
    (options.replica_count, options.seed, options.ledger.block_interval_ms) = (count, seed, 500);
    options.wal_latency = Duration::from_millis(4)..=Duration::from_millis(40);
    options.network_latency = Duration::from_millis(1)..=Duration::from_millis(13);
    let mut scenario = Scenario::with_options(options);
    scenario.advance(Duration::from_secs(1));
    for _ in 0..20 {
        for payer in 0..32 {
            let transfer = scenario.create_transfer(payer, payer + 1, 1);
            scenario.send_transfers(&[transfer], Wait::Saved);
        }
        scenario.advance(Duration::from_millis(5));
    }
    (1..=count.get() as NodeId / 2).for_each(|node| scenario.cluster.stop_node(node, Stop::Kill));
    scenario.wait_until(|harness| (0..32).all(|shard| harness.cluster.find_leader(shard).is_some()))
}

/// An append outlasts the stagger of the campaigns here. Without the tie-break between pre-votes, half
/// of the runs with three replicas and nearly all with five take longer.
#[test]
fn slow_appends_seldom_cause_a_split_vote() {
    for count in [ReplicaCount::Three, ReplicaCount::Five] {
        let durations = Vec::from_iter((0..10).map(|seed| measure_failover(count, seed)));
        let slow_count = durations.iter().filter(|it| it.as_millis() > 400).count();
        assert!(slow_count <= 3, "{count} replicas: {durations:?}");
    }
}
