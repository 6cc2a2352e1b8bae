//! Plans the moves that only change a shard's preferred leader.
//!
//! Hot leaders move apart. A cold leader moves only off a node that is congested or that leads too many
//! shards, and only to one with less total load, followers included. See journal/placement.md.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bursa_protocol::{NodeId, ShardId};

use crate::Observation;
use crate::layout::Layout;

/// What leading adds to the cost of a record, in units of what it costs any replica. It adds about
/// 3 in CPU time, and all of the bytes sent.
const LEADER_COST_FACTOR: u64 = 6;

/// An idle leader counts as this many records per second, which evens out the leader counts.
const IDLE_LEADER_LOAD: u64 = 2_000;

/// A shard is hot above this multiple of the median load.
const HOT_LOAD_FACTOR: u64 = 2;

/// A move leaves its target this much less loaded than its source was. Cold leaders need one move
/// with the larger margin and then make all with the smaller one, so that noise moves nothing.
const START_MARGIN_PERCENT: u64 = 15;
const STOP_MARGIN_PERCENT: u64 = 4;

/// Under load, leader counts are evened out once a move leaves its target with at most this share
/// of the shards that its source led.
const LEADER_COUNT_RATIO_PERCENT: usize = 75;

struct Balancer<'a> {
    layout: &'a mut Layout,
    observation: &'a Observation,
    /// Indexed by node.
    node_loads: Vec<u64>,
    /// Indexed by node. Present while an uneven load alone is no reason for a move.
    leader_counts: Option<Vec<usize>>,
}

/// Lists each shard's members in the leader zone first. Their health is no input, since a leader hands
/// over only to a fit node.
pub fn prefer_leader_zone(layout: &mut Layout) {
    let mut placement = std::mem::take(&mut layout.placement);
    for members in &mut placement {
        members.sort_by_key(|&node| !layout.is_in_leader_zone(node));
    }
    layout.placement = placement;
}

pub fn plan_moves(layout: &mut Layout, observation: &Observation) {
    let mut shards: Vec<_> = layout.get_shards().collect();
    let get_load = |shard: ShardId| observation.load[shard as usize];
    shards.sort_by_key(|&shard| Reverse(get_load(shard)));
    let hot_load = HOT_LOAD_FACTOR * get_load(shards[shards.len() / 2]).max(IDLE_LEADER_LOAD);
    let (hot_shards, cold_shards) =
        shards.split_at(shards.partition_point(|&shard| get_load(shard) > hot_load));
    let movable_shards = find_movable_shards(layout, observation);
    let is_movable = |shard: &ShardId| movable_shards.contains(shard);

    // A handover delays its shard, so a hot leader moves only off a node whose load would be above
    // the mean even without cold leaders.
    let mut balancer = Balancer::new(layout, observation);
    balancer.add_leader_loads(hot_shards);
    let cold_load: u64 = cold_shards.iter().map(|&it| balancer.get_leader_load(it)).sum();
    let mean_load = (balancer.node_loads.iter().sum::<u64>() + cold_load)
        / balancer.node_loads.iter().filter(|&&load| load > 0).count().max(1) as u64;
    for shard in hot_shards.iter().copied().filter(is_movable) {
        let leader = balancer.layout.get_members(shard)[0];
        if balancer.node_loads[leader as usize] > mean_load {
            balancer.move_leader(shard, START_MARGIN_PERCENT);
        }
    }

    let is_idle = get_load(shards[0]) <= IDLE_LEADER_LOAD;
    let has_outage = !observation.silent_nodes.is_subset(&observation.dead_nodes);
    // Moves that adapt to a node's outage would be undone at its return.
    if observation.are_cold_leaders_pinned || has_outage {
        return;
    }
    if !is_idle {
        balancer.leader_counts = Some(balancer.count_leaders());
    }
    balancer.add_leader_loads(cold_shards);
    let mut shards: Vec<_> = cold_shards.iter().copied().filter(is_movable).collect();
    let mut margin_percent = START_MARGIN_PERCENT;
    while let Some(index) = shards.iter().position(|&it| balancer.move_leader(it, margin_percent)) {
        shards.remove(index);
        margin_percent = STOP_MARGIN_PERCENT;
    }
}

fn find_movable_shards(layout: &Layout, observation: &Observation) -> BTreeSet<ShardId> {
    // The first node to report a burst looks like the only busy one.
    let surging_nodes: BTreeSet<_> = (observation.surging_shards.iter())
        .filter(|&&shard| observation.load[shard as usize] > IDLE_LEADER_LOAD)
        .flat_map(|&shard| layout.get_members(shard))
        .collect();
    let is_steady = |node| {
        !surging_nodes.contains(node)
            && !observation.silent_nodes.contains(node)
            && !observation.slow_nodes.contains(node)
    };
    let is_movable = |&shard: &ShardId| {
        observation.is_converged[shard as usize] && layout.get_members(shard).iter().all(is_steady)
    };
    layout.get_shards().filter(is_movable).collect()
}

impl<'a> Balancer<'a> {
    /// Starts from the load that each node would have if it led nothing.
    fn new(layout: &'a mut Layout, observation: &'a Observation) -> Self {
        let mut node_loads = vec![0; layout.get_node_count()];
        for (shard, load) in layout.get_shards().zip(&observation.load) {
            for node in get_live_members(layout, shard, observation) {
                node_loads[node as usize] += load;
            }
        }
        Self { layout, observation, node_loads, leader_counts: None }
    }

    fn add_leader_loads(&mut self, shards: &[ShardId]) {
        for &shard in shards {
            // Elections follow the placement's order.
            if let Some(node) = get_live_members(self.layout, shard, self.observation).next() {
                self.node_loads[node as usize] += self.get_leader_load(shard);
            }
        }
    }

    fn count_leaders(&self) -> Vec<usize> {
        let mut counts = vec![0; self.layout.get_node_count()];
        let get_leader = |shard| get_live_members(self.layout, shard, self.observation).next();
        self.layout.get_shards().filter_map(get_leader).for_each(|it| counts[it as usize] += 1);
        counts
    }

    fn get_leader_load(&self, shard: ShardId) -> u64 {
        LEADER_COST_FACTOR * self.observation.load[shard as usize].max(IDLE_LEADER_LOAD)
    }

    /// Returns whether the leader moved.
    fn move_leader(&mut self, shard: ShardId, margin_percent: u64) -> bool {
        let (members, load) = (self.layout.get_members(shard), self.get_leader_load(shard));
        let load_limit = self.node_loads[members[0] as usize] * (100 - margin_percent) / 100;
        let is_congested = |node| self.observation.congested_nodes.contains(&node);
        let is_justified = |target: NodeId| {
            let Some(counts) = &self.leader_counts else { return true };
            let count_limit = match margin_percent {
                START_MARGIN_PERCENT => {
                    counts[members[0] as usize] * LEADER_COUNT_RATIO_PERCENT / 100
                }
                _ => counts[members[0] as usize].saturating_sub(1),
            };
            is_congested(members[0]) || counts[target as usize] < count_limit
        };
        let is_in_zone = |rank: usize| self.layout.is_in_leader_zone(members[rank]);
        let successor = (1..members.len())
            .filter(|&rank| is_in_zone(rank) == is_in_zone(0))
            .filter(|&rank| self.layout.is_eligible(members[rank]) && is_justified(members[rank]))
            .filter(|&rank| !is_congested(members[rank]))
            .map(|rank| (self.node_loads[members[rank] as usize] + load, rank))
            .min();
        let Some((_, rank)) = successor.filter(|&(node_load, _)| node_load < load_limit) else {
            return false;
        };
        let members = &mut self.layout.placement[shard as usize];
        self.node_loads[members[0] as usize] -= load;
        self.node_loads[members[rank] as usize] += load;
        if let Some(counts) = &mut self.leader_counts {
            counts[members[0] as usize] -= 1;
            counts[members[rank] as usize] += 1;
        }
        // The busy node becomes the last choice in an election too.
        members.swap(1, rank);
        members.rotate_left(1);
        true
    }
}

fn get_live_members(
    layout: &Layout,
    shard: ShardId,
    observation: &Observation,
) -> impl Iterator<Item = NodeId> {
    let members = layout.get_members(shard).iter().copied();
    members.filter(|node| !observation.silent_nodes.contains(node))
}
