//! Finds the optional moves. In order of priority, they spread a shard over the zones, keep it within a
//! copyset, and even out the replica counts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use bursa_protocol::{NodeId, ShardId};

use crate::layout::{Layout, hash_replica};

/// Ordered by `gain`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Move {
    gain: [isize; 3],
    tie_break: Reverse<u64>,
    shard: ShardId,
    source: NodeId,
    target: NodeId,
}

/// Makes up to `move_limit` moves, best first, and at most one for each of `shards`. Returns their number.
pub fn improve_balance(
    layout: &mut Layout,
    shards: impl IntoIterator<Item = ShardId>,
    move_limit: usize,
) -> usize {
    let mut emptiest_nodes = find_emptiest_nodes(layout);
    let moves = shards.into_iter().filter_map(|it| find_best_move(layout, it, &emptiest_nodes));
    let (mut moves, mut move_count) = (BinaryHeap::from_iter(moves), 0);
    while move_count < move_limit
        && let Some(Move { shard, .. }) = moves.pop()
    {
        // Earlier moves may have lowered its gain.
        match find_best_move(layout, shard, &emptiest_nodes) {
            Some(best) if moves.peek().is_some_and(|next| next.gain > best.gain) => {
                moves.push(best)
            }
            Some(Move { source, target, .. }) => {
                layout.assign_replica(shard, Some(source), target);
                (emptiest_nodes, move_count) = (find_emptiest_nodes(layout), move_count + 1);
            }
            None => {}
        }
    }
    move_count
}

fn find_best_move(layout: &Layout, shard: ShardId, emptiest_nodes: &[NodeId]) -> Option<Move> {
    let members = layout.get_members(shard);
    let mut best_move = None;
    for (index, &source) in members.iter().enumerate() {
        let get_costs = |node| {
            [
                layout.get_zone_cost(shard, Some(source), node),
                layout.get_copyset_cost(shard, Some(source), node),
            ]
        };
        let (source_costs, source_count) = (get_costs(source), layout.get_replica_count(source));
        let other_member = members[(index + 1) % members.len()];
        let neighbors = layout.ring.iter().flat_map(|ring| ring.list_neighbors(other_member));
        for target in neighbors.chain(emptiest_nodes.iter().copied()) {
            let count_gain = source_count as isize - layout.get_replica_count(target) as isize - 1;
            let may_gain =
                count_gain > 0 || source_costs > [0, 0] || layout.is_in_leader_zone(target);
            if !may_gain
                || members.contains(&target)
                || !layout.is_fit_target(shard, Some(source), target)
            {
                continue;
            }
            let [zone_cost, copyset_cost] = get_costs(target);
            let gain = [source_costs[0] - zone_cost, source_costs[1] - copyset_cost, count_gain];
            if gain > [0; 3] {
                let tie_break = Reverse(hash_replica(shard, source));
                best_move = best_move.max(Some(Move { gain, tie_break, shard, source, target }));
            }
        }
    }
    best_move
}

/// Returns the node with the fewest replicas in each zone, among those that can take one.
fn find_emptiest_nodes(layout: &Layout) -> Vec<NodeId> {
    let mut emptiest_nodes = BTreeMap::new();
    for &node in layout.eligible_nodes.iter().filter(|node| !layout.avoided_nodes.contains(node)) {
        let emptiest = emptiest_nodes.entry(layout.get_zone(node)).or_insert(node);
        if layout.get_replica_count(node) < layout.get_replica_count(*emptiest) {
            *emptiest = node;
        }
    }
    emptiest_nodes.into_values().collect()
}
