//! Plans the moves that only change a shard's preferred leader.
//!
//! Hot shards move to even out load, and cold shards to even out leader counts. The gap between
//! the two classes keeps one rule from undoing the other.

use bursa_protocol::{NodeId, ShardId};

use crate::Observation;
use crate::layout::Layout;

/// In records per second. A shard is cold up to the larger of this and 1.5 times the median
/// load, and hot from 1.5 times that limit.
const COLD_LOAD_LIMIT_MIN: u64 = 2_000;

/// A hot leader moves only if that lowers the load of the busier of the two nodes this much.
const GAIN_PERCENT_MIN: u64 = 20;

/// Totals over the shards that a node should lead.
#[derive(Clone, Copy, Default)]
struct LeaderTotals {
    load: u64,
    shard_count: u64,
}

pub fn plan_moves(layout: &mut Layout, observation: &Observation) {
    let get_load = |shard: ShardId| observation.load[shard as usize];
    let mut totals = vec![LeaderTotals::default(); layout.get_node_count()];
    for shard in layout.get_shards() {
        let leader = &mut totals[layout.get_members(shard)[0] as usize];
        leader.load += get_load(shard);
        leader.shard_count += 1;
    }
    let mut shards: Vec<_> = layout.get_shards().collect();
    shards.sort_by_key(|&shard| get_load(shard));
    let cold_limit = COLD_LOAD_LIMIT_MIN.max(get_load(shards[shards.len() / 2]) * 3 / 2);

    let is_movable = |shard: &ShardId| {
        observation.is_converged[*shard as usize] && !observation.surging_shards.contains(shard)
    };
    for shard in shards.into_iter().rev().filter(is_movable) {
        let (load, members) = (get_load(shard), layout.get_members(shard));
        let get_totals = |node: NodeId| totals[node as usize];
        let source = get_totals(members[0]);
        let candidates = (1..members.len()).filter(|&index| layout.is_eligible(members[index]));
        let candidates = candidates.map(|index| (index, get_totals(members[index])));
        let choice = if load >= cold_limit * 3 / 2 {
            candidates.min_by_key(|(_, target)| target.load).filter(|(_, target)| {
                let peak_load = (source.load - load).max(target.load + load);
                peak_load * 100 <= source.load * (100 - GAIN_PERCENT_MIN)
            })
        } else {
            candidates.min_by_key(|(_, target)| target.shard_count).filter(|(_, target)| {
                let tolerance = 1 + source.shard_count / 8;
                load <= cold_limit && source.shard_count > target.shard_count + tolerance
            })
        };
        if let Some((index, target)) = choice {
            totals[members[0] as usize] =
                LeaderTotals { load: source.load - load, shard_count: source.shard_count - 1 };
            totals[members[index] as usize] =
                LeaderTotals { load: target.load + load, shard_count: target.shard_count + 1 };
            layout.placement[shard as usize].swap(0, index);
        }
    }
}
