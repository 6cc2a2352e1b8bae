//! Prints what copysets gain and cost in the planner's own terms, through a series of membership changes.
//!
//! Usage: copysets [SHARD_COUNT NODE_COUNT]

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use bursa_placement::{Observation, create_placement, evacuate_node, plan_placement};
use bursa_protocol::{ClusterMap, LedgerConfig, NodeId, NodeInfo, NodeState, ReplicaCount};

fn main() {
    let get_argument = |index, default| {
        std::env::args().nth(index).map_or(default, |it| it.parse().expect("a count is a number"))
    };
    let (shard_count, node_count) = (get_argument(1, 1024), get_argument(2, 64));
    for (replica_count, zone_count) in
        [(ReplicaCount::Three, 0), (ReplicaCount::Three, 3), (ReplicaCount::Five, 3)]
    {
        for has_copysets in [false, true] {
            println!("{replica_count} replicas, {zone_count} zones, copysets: {has_copysets}");
            let mut map = ClusterMap::new(Default::default(), LedgerConfig::new(shard_count, 500));
            add_nodes(&mut map, node_count, zone_count);
            map.set_replica_count(replica_count).expect("node_count is at least 5");
            map.set_copysets(has_copysets);
            let start = Instant::now();
            map.placement = create_placement(&map);
            println!("  created in {:.0?}; {}", start.elapsed(), describe_failures(&map));
            run_step("start", &mut map, |_| {});
            run_step("add 1", &mut map, |map| add_nodes(map, 1, zone_count));
            run_step("remove 1", &mut map, |map| remove_nodes(map, 1));
            run_step("add a quarter", &mut map, |map| add_nodes(map, node_count / 4, zone_count));
            run_step("remove a quarter", &mut map, |map| remove_nodes(map, node_count / 4));
            run_step("remove half", &mut map, |map| remove_nodes(map, node_count / 2));
            run_step("double", &mut map, |map| add_nodes(map, node_count / 2, zone_count));
            run_step("toggle copysets", &mut map, |map| map.set_copysets(!has_copysets));
        }
    }
}

fn add_nodes(map: &mut ClusterMap, count: u32, zone_count: usize) {
    for _ in 0..count {
        let zone = map.nodes.len().checked_rem(zone_count).map(|zone| zone.to_string());
        let state = NodeState::Active;
        map.nodes.push(NodeInfo { host: String::new(), client_port: 0, peer_port: 0, zone, state });
    }
}

/// Drains nodes that are scattered over the list.
fn remove_nodes(map: &mut ClusterMap, count: u32) {
    let mut nodes = Vec::from_iter(map.list_active_nodes());
    nodes.sort_by_key(|&node| (node + 7).pow(2).wrapping_mul(0x85EB_CA6B));
    for &node in &nodes[..count as usize] {
        map.nodes[node as usize].state = NodeState::Draining;
    }
}

fn run_step(name: &str, map: &mut ClusterMap, change: impl Fn(&mut ClusterMap)) {
    change(map);
    let shard_count = map.placement.len();
    let (is_converged, load) = (vec![true; shard_count], vec![0; shard_count]);
    let observation = Observation { is_converged, load, ..Observation::default() };
    let (mut copy_count, mut plan_count, start) = (0, 1, Instant::now());
    while let Some(placement) = plan_placement(map, &observation) {
        for (new, old) in placement.iter().zip(&map.placement) {
            copy_count += new.iter().filter(|node| !old.contains(node)).count();
        }
        (map.placement, plan_count) = (placement, plan_count + 1);
    }
    let plan_time = start.elapsed() / plan_count;
    let describe = |count_items: &dyn Fn(NodeId) -> usize| {
        let counts = Vec::from_iter(map.list_active_nodes().map(count_items));
        let mean = counts.iter().sum::<usize>() as f64 / counts.len() as f64;
        format!("{}/{mean:.1}/{}", counts.iter().min().unwrap(), counts.iter().max().unwrap())
    };
    println!(
        "  {name:16} {copy_count:5} copies, {plan_time:7.1?} per plan; min/mean/max peers {}, replicas {}, leaders {}",
        describe(&|node| count_shared_shards(map, node).len()),
        describe(&|node| map.get_assigned_shards(node).count()),
        describe(&|node| map.placement.iter().filter(|nodes| nodes[0] == node).count()),
    );
}

/// Returns the shards that `node` shares with each peer.
fn count_shared_shards(map: &ClusterMap, node: NodeId) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    let peers = map.get_assigned_shards(node).flat_map(|shard| map.get_replica_nodes(shard));
    peers.filter(|&&peer| peer != node).for_each(|&peer| *counts.entry(peer).or_default() += 1);
    counts
}

fn describe_failures(map: &ClusterMap) -> String {
    let shared = map.list_active_nodes().flat_map(|it| count_shared_shards(map, it).into_values());
    let shared = Vec::from_iter(shared);
    let evacuated =
        evacuate_node(map, 0, &BTreeSet::from([0]), &BTreeSet::new()).expect("a target");
    let count_copies = |node| {
        let count = evacuated.iter().filter(|nodes| nodes.contains(&node)).count();
        count.saturating_sub(map.get_assigned_shards(node).count())
    };
    format!(
        "{:.1}% of pairs share shards, {:.1} on average and at most {}; a rebuild sends at most {} replicas to one node",
        100.0 * shared.len() as f64 / (map.nodes.len() * (map.nodes.len() - 1)) as f64,
        shared.iter().sum::<usize>() as f64 / shared.len() as f64,
        shared.iter().max().unwrap(),
        map.list_active_nodes().map(count_copies).max().unwrap(),
    )
}
