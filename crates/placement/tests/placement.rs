use std::collections::BTreeSet;

use bursa_placement::*;
use bursa_protocol::*;

fn create_node(zone: Option<usize>) -> NodeInfo {
    NodeInfo {
        host: "127.0.0.1".into(),
        client_port: 0,
        peer_port: 0,
        zone: zone.map(|zone| format!("zone-{zone}")),
        state: NodeState::Active,
    }
}

/// A `zone_count` of 0 leaves the nodes without zones.
fn create_map(shard_count: u32, node_count: usize, zone_count: usize) -> ClusterMap {
    create_map_with(shard_count, node_count, zone_count, ReplicaCount::Three)
}

fn create_map_with(
    shard_count: u32,
    node_count: usize,
    zone_count: usize,
    replica_count: ReplicaCount,
) -> ClusterMap {
    let mut map = ClusterMap {
        nodes: (0..node_count).map(|node| create_node(node.checked_rem(zone_count))).collect(),
        tokens: vec![TokenInfo::new("admin".into(), Scope::Admin, [0; 32])],
        ..ClusterMap::new(Default::default(), LedgerConfig::new(shard_count, 500))
    };
    map.set_replica_count(replica_count).unwrap();
    ClusterMap { placement: create_placement(&map), ..map }
}

fn create_observation(map: &ClusterMap) -> Observation {
    let shard_count = map.placement.len();
    Observation {
        is_converged: vec![true; shard_count],
        load: vec![0; shard_count],
        ..Observation::default()
    }
}

/// Applies plans until there is none, and returns the number of replicas that were copied.
fn converge_placement(map: &mut ClusterMap, observation: &Observation) -> usize {
    let mut copy_count = 0;
    for _ in 0..200 {
        let Some(placement) = plan_placement(map, observation) else { return copy_count };
        for (new, old) in placement.iter().zip(&map.placement) {
            let added_count = new.iter().filter(|node| !old.contains(node)).count();
            assert!(added_count <= 1, "{old:?} became {new:?}");
            copy_count += added_count;
        }
        let next_map = ClusterMap { placement, ..map.clone() };
        next_map.validate_change(map).unwrap();
        *map = next_map;
    }
    panic!("the placement did not converge");
}

/// Returns the difference between the highest and lowest count among the first `rank_count`
/// entries of all lists.
fn get_imbalance(map: &ClusterMap, rank_count: usize) -> usize {
    let mut counts = vec![0; map.nodes.len()];
    for &node in map.placement.iter().flat_map(|nodes| nodes.iter().take(rank_count)) {
        counts[node as usize] += 1;
    }
    counts.iter().max().unwrap() - counts.iter().min().unwrap()
}

fn get_peers(map: &ClusterMap, node: NodeId) -> BTreeSet<NodeId> {
    let peers = map.get_assigned_shards(node).flat_map(|shard| map.get_replica_nodes(shard));
    peers.copied().filter(|&peer| peer != node).collect()
}

fn assert_distinct_zones(map: &ClusterMap) {
    for nodes in &map.placement {
        let zones: BTreeSet<_> = nodes.iter().map(|&node| &map.nodes[node as usize].zone).collect();
        assert_eq!(zones.len(), 3, "{nodes:?}");
    }
}

#[test]
fn a_new_placement_is_balanced_and_stable() {
    for (shard_count, node_count) in
        [(1, 1), (8, 2), (64, 3), (64, 4), (64, 6), (5, 7), (64, 16), (64, 64), (1024, 1000)]
    {
        let map = create_map(shard_count, node_count, 0);
        map.validate_change(&map).unwrap();
        assert!(map.placement.iter().all(|nodes| nodes.len() == node_count.min(3)));
        assert!(get_imbalance(&map, 3) <= 1, "{shard_count} shards on {node_count} nodes");
        assert!(get_imbalance(&map, 1) <= 1, "{shard_count} shards on {node_count} nodes");
        assert_eq!(plan_placement(&map, &create_observation(&map)), None);
    }
}

#[test]
fn replicas_are_in_distinct_zones() {
    for (node_count, zone_count) in [(12, 3), (7, 3), (10, 5)] {
        let map = create_map(64, node_count, zone_count);
        assert_distinct_zones(&map);
        assert_eq!(plan_placement(&map, &create_observation(&map)), None);
    }
}

#[test]
fn peers_are_scattered() {
    let map = create_map(64, 16, 0);
    assert!((0..16).all(|node| get_peers(&map, node).len() >= 13));
    let map = create_map(1024, 1000, 0);
    assert!((0..1000).all(|node| (5..=8).contains(&get_peers(&map, node).len())));
}

#[test]
fn shards_at_a_stride_of_the_node_count_have_different_leaders() {
    let map = create_map(64, 6, 0);
    for first_shard in 0..6 {
        let leaders = map.placement[first_shard..].iter().step_by(6).map(|nodes| nodes[0]);
        assert!(leaders.collect::<BTreeSet<_>>().len() >= 3);
    }
}

#[test]
fn a_new_node_gets_its_share_with_few_copies() {
    let mut map = create_map(64, 5, 0);
    map.nodes.push(create_node(None));
    let observation = create_observation(&map);
    assert_eq!(converge_placement(&mut map, &observation), 32);
    assert_eq!(get_imbalance(&map, 3), 0);
    assert!(get_imbalance(&map, 1) <= 3);
}

#[test]
fn a_single_node_cluster_grows_to_three_replicas() {
    let mut map = create_map(8, 1, 0);
    map.nodes.extend([create_node(None), create_node(None)]);
    let observation = create_observation(&map);
    assert_eq!(converge_placement(&mut map, &observation), 16);
}

#[test]
fn a_third_zone_removes_the_zone_conflicts() {
    let mut map = create_map(16, 4, 2);
    map.nodes.push(create_node(Some(2)));
    let observation = create_observation(&map);
    converge_placement(&mut map, &observation);
    assert_distinct_zones(&map);
}

#[test]
fn dead_and_draining_nodes_lose_their_replicas() {
    let mut map = create_map(64, 9, 3);
    let mut observation = create_observation(&map);
    map.nodes[1].state = NodeState::Draining;
    observation.dead_nodes.insert(2);
    converge_placement(&mut map, &observation);
    assert_eq!(map.get_assigned_shards(1).chain(map.get_assigned_shards(2)).count(), 0);
    assert_distinct_zones(&map);
}

#[test]
fn copies_in_progress_are_limited() {
    let mut map = create_map(64, 6, 0);
    let mut observation = create_observation(&map);
    observation.dead_nodes.insert(0);
    map.get_assigned_shards(0).for_each(|shard| observation.is_converged[shard as usize] = false);
    map.placement = plan_placement(&map, &observation).unwrap();
    assert_eq!(map.get_assigned_shards(0).count(), 32 - 4);
    assert_eq!(plan_placement(&map, &observation), None);
}

#[test]
fn a_shard_without_a_majority_or_a_spare_node_keeps_its_placement() {
    let map = create_map(1, 6, 0);
    let mut observation = create_observation(&map);
    observation.is_converged[0] = false;
    observation.silent_shards.insert(0);
    observation.dead_nodes.extend(&map.placement[0][..2]);
    assert_eq!(plan_placement(&map, &observation), None);

    let map = create_map(1, 3, 0);
    observation.dead_nodes = [0].into();
    assert_eq!(plan_placement(&map, &observation), None);
    assert_eq!(
        evacuate_node(&map, 0, &[].into(), &[].into()),
        Err(NoTargetError { shard: 0, node: 0 })
    );
}

#[test]
fn a_node_that_cannot_take_a_copy_gets_none_and_delays_no_rebuild() {
    for is_silent in [false, true] {
        let mut map = create_map(64, 6, 0);
        let mut observation = create_observation(&map);
        observation.dead_nodes.insert(0);
        match is_silent {
            true => observation.silent_nodes.insert(1),
            false => observation.stalled_nodes.insert(1),
        };
        let lagging_shards: Vec<_> = map.get_assigned_shards(1).collect();
        lagging_shards.iter().for_each(|&shard| observation.is_converged[shard as usize] = false);
        converge_placement(&mut map, &observation);
        assert_eq!(map.get_assigned_shards(0).count(), 0);
        assert_eq!(map.get_assigned_shards(1).collect::<Vec<_>>(), lagging_shards);
    }
}

#[test]
fn no_shard_keeps_a_majority_of_full_disks_if_other_nodes_have_space() {
    for (full_count, is_expected_to_move) in [(3, true), (6, false)] {
        let mut map = create_map(64, 6, 0);
        let mut observation = create_observation(&map);
        observation.full_nodes.extend(0..full_count);
        assert_eq!(converge_placement(&mut map, &observation) > 0, is_expected_to_move);
        let has_space = |nodes: &Vec<NodeId>| nodes.iter().filter(|&&it| it < 3).count() <= 1;
        assert_eq!(map.placement.iter().all(has_space), is_expected_to_move);
    }
}

#[test]
fn evacuation_avoids_dead_nodes() {
    let mut map = create_map(64, 6, 0);
    let dead_count = map.get_assigned_shards(1).count();
    map.placement = evacuate_node(&map, 0, &[1].into(), &[].into()).unwrap();
    assert_eq!(map.get_assigned_shards(0).count(), 0);
    assert_eq!(map.get_assigned_shards(1).count(), dead_count);
}

#[test]
fn hot_leaders_move_apart_and_do_not_flap() {
    let mut map = create_map(64, 6, 0);
    let hot_shards: Vec<_> =
        (0..64).filter(|&shard| map.placement[shard][0] == 0).take(4).collect();
    let mut observation = create_observation(&map);
    observation.load.fill(2_500);
    hot_shards.iter().for_each(|&shard| observation.load[shard] = 32_000);
    assert_eq!(converge_placement(&mut map, &observation), 0);
    let leaders: BTreeSet<_> = hot_shards.iter().map(|&shard| map.placement[shard][0]).collect();
    assert_eq!(leaders.len(), 4);

    for round in 0..20 {
        let mut noisy = observation.clone();
        for (shard, load) in (0..).zip(&mut noisy.load) {
            *load = *load * (90 + (shard * 7 + round * 13) % 21) / 100;
        }
        assert_eq!(plan_placement(&map, &noisy), None);
    }
}

#[test]
fn a_leader_does_not_move_on_the_first_report_of_a_burst() {
    let map = create_map(64, 6, 0);
    let reported: BTreeSet<_> =
        (0..64).filter(|&shard| map.get_replica_nodes(shard)[0] == 0).take(2).collect();
    let mut observation = create_observation(&map);
    reported.iter().for_each(|&shard| observation.load[shard as usize] = 50_000);
    assert!(plan_placement(&map, &observation).is_some());
    observation.surging_shards = reported;
    assert_eq!(plan_placement(&map, &observation), None);
}

/// Returns the load of each node, where a leader costs seven times as much as a follower.
fn get_node_loads(map: &ClusterMap, observation: &Observation) -> Vec<u64> {
    let mut loads = vec![0; map.nodes.len()];
    for (nodes, load) in map.placement.iter().zip(&observation.load) {
        let live_nodes = nodes.iter().filter(|node| !observation.silent_nodes.contains(node));
        for (&node, factor) in live_nodes.zip([7, 1, 1]) {
            loads[node as usize] += factor * load;
        }
    }
    loads
}

fn count_moved_cold_leaders(
    old: &ClusterMap,
    new: &ClusterMap,
    observation: &Observation,
) -> usize {
    let has_moved = |&shard: &usize| old.placement[shard][0] != new.placement[shard][0];
    (0..64).filter(|&shard| observation.load[shard] <= 100_000).filter(has_moved).count()
}

/// Two nodes hold replicas of the same four hot shards.
fn create_skewed_observation(map: &ClusterMap) -> Observation {
    let mut observation = create_observation(map);
    observation.load.fill(100_000);
    let is_shared = |&shard: &usize| [0, 1].iter().all(|node| map.placement[shard].contains(node));
    (0..64).filter(is_shared).take(4).for_each(|shard| observation.load[shard] = 1_300_000);
    observation
}

#[test]
fn the_followers_of_hot_shards_give_up_cold_leaderships_only_if_they_are_slow() {
    let mut map = create_map(64, 6, 0);
    let mut observation = create_skewed_observation(&map);
    let initial_map = map.clone();
    assert_eq!(converge_placement(&mut map, &observation), 0);
    assert_eq!(count_moved_cold_leaders(&initial_map, &map, &observation), 0);

    let get_slow_load = |map: &ClusterMap, observation: &Observation| {
        let loads = get_node_loads(map, observation);
        loads[0].max(loads[1])
    };
    let peak_load = get_slow_load(&initial_map, &observation);
    observation.congested_nodes = [0, 1].into();
    assert_eq!(converge_placement(&mut map, &observation), 0);
    assert!(get_slow_load(&map, &observation) < peak_load * 85 / 100);

    let idle = create_observation(&map);
    assert_eq!(converge_placement(&mut map, &idle), 0);
    assert!(get_imbalance(&map, 1) <= 3);
}

#[test]
fn an_outage_moves_no_cold_leader() {
    let mut map = create_map(64, 6, 0);
    let mut observation = create_skewed_observation(&map);
    converge_placement(&mut map, &observation);
    let hot_shard = observation.load.iter().position(|&load| load > 100_000).unwrap();
    let node = map.placement[hot_shard][0];
    observation.silent_nodes.insert(node);
    map.get_assigned_shards(node).for_each(|it| observation.is_converged[it as usize] = false);
    let idle = Observation { load: vec![0; 64], ..observation.clone() };
    assert_eq!(plan_placement(&map, &idle), None);
    let initial_map = map.clone();
    assert_eq!(converge_placement(&mut map, &observation), 0);
    assert_eq!(count_moved_cold_leaders(&initial_map, &map, &observation), 0);
}

#[test]
fn a_node_without_leaderships_gets_some_under_load() {
    let mut map = create_map(64, 6, 0);
    map.placement.iter_mut().filter(|nodes| nodes[0] == 0).for_each(|nodes| nodes.rotate_left(1));
    let observation = Observation { load: vec![100_000; 64], ..create_observation(&map) };
    assert_eq!(converge_placement(&mut map, &observation), 0);
    assert!(get_imbalance(&map, 1) <= 3);
}

#[test]
fn a_slow_node_gets_no_leadership_although_its_load_is_low() {
    let map = create_map(6, 3, 0);
    let mut observation = create_observation(&map);
    // Both leaders of node 1 are hot.
    observation.load = map.placement.iter().map(|it| if it[0] == 1 { 80_000 } else { 0 }).collect();
    observation.are_cold_leaders_pinned = true;
    assert!(plan_placement(&map, &observation).is_some());
    let congested = Observation { congested_nodes: [0, 2].into(), ..observation.clone() };
    assert_eq!(plan_placement(&map, &congested), None);
}

#[test]
fn the_shards_of_a_slow_node_keep_their_preferred_leaders() {
    let map = create_map(6, 3, 0);
    let mut observation = create_observation(&map);
    observation.load = map.placement.iter().map(|it| if it[0] == 1 { 80_000 } else { 0 }).collect();
    assert!(plan_placement(&map, &observation).is_some());
    for node in 0..3 {
        observation.slow_nodes = [node].into();
        assert_eq!(plan_placement(&map, &observation), None);
    }
}

#[test]
fn any_two_hot_shards_get_different_leaders_and_move_no_cold_one() {
    let initial_map = create_map(64, 6, 0);
    for (first, second) in (0..64).flat_map(|second| (0..second).map(move |first| (first, second)))
    {
        let (mut map, mut observation) = (initial_map.clone(), create_observation(&initial_map));
        observation.load.fill(100_000);
        (observation.load[first], observation.load[second]) = (1_300_000, 1_300_000);
        converge_placement(&mut map, &observation);
        assert_ne!(map.placement[first][0], map.placement[second][0], "{first}, {second}");
        let moved_count = count_moved_cold_leaders(&initial_map, &map, &observation);
        assert_eq!(moved_count, 0, "{first}, {second}");
    }
}

/// Returns the most replicas that one shard has in one zone.
fn count_zone_replicas_max(map: &ClusterMap) -> usize {
    let get_zone = |&node: &NodeId| &map.nodes[node as usize].zone;
    let count_replicas = |nodes: &[NodeId], node| {
        nodes.iter().filter(|other| get_zone(other) == get_zone(node)).count()
    };
    let shards = map.placement.iter();
    shards.flat_map(|nodes| nodes.iter().map(|node| count_replicas(nodes, node))).max().unwrap()
}

#[test]
fn five_replicas_are_balanced_and_keep_a_majority_without_any_zone() {
    for (node_count, zone_count, expected_max) in [(5, 3, 2), (6, 3, 2), (12, 3, 2), (10, 5, 1)] {
        let map = create_map_with(64, node_count, zone_count, ReplicaCount::Five);
        assert!(map.placement.iter().all(|nodes| nodes.len() == 5));
        assert_eq!(count_zone_replicas_max(&map), expected_max, "node_count is {node_count}");
        assert!(get_imbalance(&map, 5) <= 1 && get_imbalance(&map, 1) <= 1);
        assert_eq!(plan_placement(&map, &create_observation(&map)), None);
    }
}

#[test]
fn a_change_of_the_replica_count_copies_only_the_new_replicas() {
    let mut map = create_map(64, 6, 3);
    let observation = create_observation(&map);
    map.set_replica_count(ReplicaCount::Five).unwrap();
    assert!((128..=132).contains(&converge_placement(&mut map, &observation)));
    assert!(map.placement.iter().all(|nodes| nodes.len() == 5));
    assert_eq!(count_zone_replicas_max(&map), 2);

    map.set_replica_count(ReplicaCount::Three).unwrap();
    let unconverged = Observation { is_converged: vec![false; 64], ..observation.clone() };
    assert_eq!(plan_placement(&map, &unconverged), None);
    assert!(converge_placement(&mut map, &observation) <= 4);
    assert!(map.placement.iter().all(|nodes| nodes.len() == 3));
    assert_distinct_zones(&map);
    assert!(get_imbalance(&map, 3) <= 1);
}

#[test]
fn two_dead_replicas_of_five_are_rebuilt_or_else_are_the_ones_that_a_lower_count_removes() {
    for (node_count, replica_count) in [(7, ReplicaCount::Five), (5, ReplicaCount::Three)] {
        let mut map = create_map_with(16, node_count, 0, ReplicaCount::Five);
        map.set_replica_count(replica_count).unwrap();
        let mut observation = create_observation(&map);
        observation.is_converged.fill(false);
        observation.dead_nodes = [0, 1].into();
        // Every shard is unconverged, so one plan starts all the copies that the limit allows.
        for _ in 0..32 {
            converge_placement(&mut map, &observation);
            let is_rebuilt = |nodes: &Vec<NodeId>| nodes.iter().all(|&node| node > 1);
            observation.is_converged = map.placement.iter().map(is_rebuilt).collect();
        }
        assert_eq!(map.get_assigned_shards(0).chain(map.get_assigned_shards(1)).count(), 0);
        assert!(map.placement.iter().all(|nodes| nodes.len() == replica_count.get()));
    }
}

#[test]
fn every_leader_moves_to_the_leader_zone_and_stays_there_under_load() {
    use ReplicaCount::{Five, Three};
    for (zone_count, replica_count) in [(3, Three), (3, Five), (5, Three)] {
        let mut map = create_map_with(64, 2 * zone_count, zone_count, replica_count);
        map.set_leader_zone(Some("zone-1".into())).unwrap();
        let mut observation = create_observation(&map);
        let copy_count = converge_placement(&mut map, &observation);
        assert_eq!(copy_count > 0, zone_count > replica_count.get());
        let count_leaders = |map: &ClusterMap| {
            let nodes = [1, 1 + zone_count as NodeId];
            nodes.map(|node| map.placement.iter().filter(|nodes| nodes[0] == node).count())
        };
        assert!(count_leaders(&map).iter().all(|count| (28..=36).contains(count)));

        observation.load = (0..64).map(|shard| if shard < 8 { 500_000 } else { 5_000 }).collect();
        observation.congested_nodes = [1].into();
        converge_placement(&mut map, &observation);
        assert_eq!(count_leaders(&map).iter().sum::<usize>(), 64);

        map.set_leader_zone(None).unwrap();
        let idle = create_observation(&map);
        converge_placement(&mut map, &idle);
        assert!(count_leaders(&map).iter().sum::<usize>() < 32);
    }
}

/// Requires about 8 peers per node, or 12 with five replicas, and replica counts within 15% of the mean.
#[track_caller]
fn assert_copysets(map: &ClusterMap) {
    let replica_count = map.get_replica_count().get();
    let mean_count = map.placement.len() * replica_count / map.list_active_nodes().count();
    for node in map.list_active_nodes() {
        let (peers, count) = (get_peers(map, node), map.get_assigned_shards(node).count());
        assert!(peers.len() <= 2 * replica_count + 3, "node {node} has the peers {peers:?}");
        assert!(count.abs_diff(mean_count) * 100 <= 15 * mean_count, "{count} of {mean_count}");
    }
}

#[test]
fn copysets_keep_few_peers_while_nodes_are_added_removed_and_lost() {
    use ReplicaCount::{Five, Three};
    for (zone_count, replica_count) in [(0, Three), (3, Three), (3, Five)] {
        let mut map = create_map_with(1024, 64, zone_count, replica_count);
        initialize_placement(&mut map);
        let mut observation = create_observation(&map);
        assert_copysets(&map);
        assert_eq!(converge_placement(&mut map, &observation), 0);

        map.nodes.extend((64..80_usize).map(|node| create_node(node.checked_rem(zone_count))));
        // A quarter more nodes need a fifth of the replicas.
        assert!(converge_placement(&mut map, &observation) < 1024 * replica_count.get() * 3 / 10);
        assert_copysets(&map);

        (0..80).step_by(5).for_each(|node| map.nodes[node].state = NodeState::Draining);
        converge_placement(&mut map, &observation);
        assert_copysets(&map);

        observation.dead_nodes.insert(1);
        converge_placement(&mut map, &observation);
        // A new controller knows only that the node is silent.
        observation.silent_nodes = std::mem::take(&mut observation.dead_nodes);
        assert_eq!(converge_placement(&mut map, &observation), 0);
        map.nodes[1].state = NodeState::Removed;
        assert_copysets(&map);
        if zone_count > 0 {
            assert_eq!(count_zone_replicas_max(&map), replica_count.get().div_ceil(zone_count));
        }
    }
}

#[test]
fn an_upgraded_cluster_moves_nothing_until_copysets_are_turned_on() {
    let mut map = ClusterMap { cluster_version: ClusterVersion::FIRST, ..create_map(1024, 64, 0) };
    initialize_placement(&mut map);
    map.cluster_version = ClusterVersion::LATEST;
    let observation = create_observation(&map);
    assert_eq!((plan_placement(&map, &observation), get_peers(&map, 0).len()), (None, 63));
    map.set_copysets(true);
    converge_placement(&mut map, &observation);
    assert_copysets(&map);
}

#[test]
fn nodes_with_few_replicas_get_no_copysets() {
    let mut map = create_map(1024, 1000, 0);
    initialize_placement(&mut map);
    assert!(!map.has_copysets());
}

#[test]
fn copysets_use_every_node_of_unequal_zones() {
    let mut map = create_map(1024, 30, 3);
    map.nodes.extend((0..34).map(|node| create_node(Some(node % 2))));
    initialize_placement(&mut map);
    assert_distinct_zones(&map);
    for (node, info) in map.get_members() {
        let zone_size = map.nodes.iter().filter(|other| other.zone == info.zone).count();
        let (count, mean_count) = (map.get_assigned_shards(node).count(), 1024 / zone_size);
        assert!(count.abs_diff(mean_count) * 4 <= mean_count, "node {node} has {count} replicas");
    }
}
