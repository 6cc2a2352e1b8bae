//! Plans the moves that copy a replica to another node, and the removal of surplus replicas.

use std::collections::BTreeSet;

use bursa_protocol::{NodeId, ShardId};

use crate::Observation;
use crate::balance::improve_balance;
use crate::layout::{Layout, hash_replica};

/// Copies in progress are limited to one per two nodes, but at least this many.
const MOVE_LIMIT_MIN: usize = 4;

/// Restores redundancy first, then empties draining nodes and relieves full ones, then improves the balance.
pub fn plan_moves(layout: &mut Layout, observation: &Observation) {
    let is_dead = |node: &NodeId| observation.dead_nodes.contains(node);
    let mut converged_shards = BTreeSet::new();
    let mut rebuilds = Vec::new();
    let move_limit = MOVE_LIMIT_MIN.max(layout.eligible_nodes.len() / 2);
    let (mut copying_count, mut blocked_count) = (0, 0);
    for shard in layout.get_shards() {
        let members = layout.get_members(shard);
        if members.len() > layout.replicas_per_shard {
            remove_surplus_replica(layout, observation, shard);
        } else if let Some(dead_node) = members.iter().copied().find(is_dead) {
            // Without a majority the group cannot change its membership. A leader proves one,
            // which may include a voter that is no longer placed.
            if members.iter().copied().filter(is_dead).count() * 2 < members.len()
                || !observation.silent_shards.contains(&shard)
            {
                rebuilds.push((shard, dead_node));
            }
        } else if observation.is_converged[shard as usize] {
            converged_shards.insert(shard);
        } else if members.iter().any(|node| layout.avoided_nodes.contains(node)) {
            blocked_count += 1;
        } else {
            copying_count += 1;
        }
    }

    // A shard that waits for a node copies nothing, so it must not delay a rebuild.
    for (shard, dead_node) in rebuilds {
        if copying_count < move_limit
            && let Some(target) = layout.find_target(shard, Some(dead_node))
        {
            layout.assign_replica(shard, Some(dead_node), target);
            copying_count += 1;
        }
    }

    let mut required_moves = Vec::new();
    for &shard in &converged_shards {
        let members = layout.get_members(shard);
        let draining_node = members.iter().copied().find(|&node| !layout.is_eligible(node));
        if members.len() < layout.replicas_per_shard.min(layout.eligible_nodes.len()) {
            required_moves.push((shard, None));
        } else if draining_node.is_some() {
            required_moves.push((shard, draining_node));
        } else if let Some(full_node) = find_full_node_to_leave(layout, observation, shard) {
            required_moves.push((shard, Some(full_node)));
        }
    }

    let mut free_count = move_limit.saturating_sub(copying_count + blocked_count);
    for (shard, source) in required_moves {
        if free_count > 0
            && let Some(target) = layout.find_target(shard, source)
        {
            layout.assign_replica(shard, source, target);
            converged_shards.remove(&shard);
            free_count -= 1;
        }
    }
    if free_count > 0 {
        improve_balance(layout, converged_shards, free_count);
    }
}

/// A removal copies nothing, so it waits for no other shard. A replica that is down goes first, and
/// any other only once all are caught up.
fn remove_surplus_replica(layout: &mut Layout, observation: &Observation, shard: ShardId) {
    let members = layout.get_members(shard);
    let is_down =
        |node| observation.silent_nodes.contains(&node) || observation.dead_nodes.contains(&node);
    let get_priority = |&node: &NodeId| {
        (
            is_down(node),
            !layout.is_eligible(node),
            layout.get_zone_cost(shard, Some(node), node),
            node != members[0],
            layout.get_copyset_cost(shard, Some(node), node),
            layout.get_replica_count(node),
            hash_replica(shard, node),
        )
    };
    let node = members.iter().copied().max_by_key(get_priority).expect("members has a surplus");
    if observation.is_converged[shard as usize]
        || is_down(node) && !observation.silent_shards.contains(&shard)
    {
        layout.remove_replica(shard, node);
    }
}

/// A shard refuses transfers while half of its disks are full, however even the replica counts are.
fn find_full_node_to_leave(
    layout: &Layout,
    observation: &Observation,
    shard: ShardId,
) -> Option<NodeId> {
    let members = layout.get_members(shard);
    let full_nodes = members.iter().copied().filter(|node| observation.full_nodes.contains(node));
    let source = (full_nodes.clone().max_by_key(|&node| layout.get_replica_count(node)))
        .filter(|_| full_nodes.count() * 2 >= members.len())?;
    let target = layout.find_target(shard, Some(source))?;
    (!layout.avoided_nodes.contains(&target)).then_some(source)
}
