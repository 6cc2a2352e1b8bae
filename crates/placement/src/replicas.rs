//! Plans the moves that copy a replica to another node, and the removal of surplus replicas.

use std::collections::BTreeSet;

use bursa_protocol::{MemberStatus, NodeId, ShardId};

use crate::Observation;
use crate::balance::improve_balance;
use crate::layout::{Layout, hash_replica};

/// Copies in progress are limited to one per two nodes, but at least this many.
const MOVE_LIMIT_MIN: usize = 4;

/// What a shard that has not converged is doing.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Activity {
    Copying,
    /// It has a new replica, which a fault keeps from finishing.
    Blocked,
    /// Every placed node is a voter, and one of them lags.
    Lagging,
}

/// Restores redundancy first, then empties draining nodes and relieves full ones, then improves the balance.
pub fn plan_moves(layout: &mut Layout, observation: &Observation) {
    let is_dead = |node: &NodeId| observation.dead_nodes.contains(node);
    let mut converged_shards = BTreeSet::new();
    let (mut rebuilds, mut required_moves) = (Vec::new(), Vec::new());
    let move_limit = MOVE_LIMIT_MIN.max(layout.eligible_nodes.len() / 2);
    let (mut copying_count, mut blocked_count, mut lagging_count) = (0, 0, 0);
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
            let draining_node = members.iter().copied().find(|&node| !layout.is_eligible(node));
            if members.len() < layout.replicas_per_shard.min(layout.eligible_nodes.len()) {
                required_moves.push((shard, None));
            } else if let Some(source) =
                draining_node.or_else(|| find_full_node_to_leave(layout, observation, shard))
            {
                required_moves.push((shard, Some(source)));
            }
        } else if let Some(source) = find_replica_to_replace(layout, observation, shard) {
            required_moves.push((shard, Some(source)));
        } else {
            match find_activity(layout, observation, shard) {
                Activity::Copying => copying_count += 1,
                Activity::Blocked => blocked_count += 1,
                Activity::Lagging => lagging_count += 1,
            }
        }
    }

    // A shard that waits for a node or a link copies nothing, so it must not delay a repair.
    for (shard, dead_node) in rebuilds {
        if copying_count < move_limit
            && let Some(target) = layout.find_target(shard, Some(dead_node))
        {
            layout.assign_replica(shard, Some(dead_node), target);
            copying_count += 1;
        }
    }
    for (shard, source) in required_moves {
        if copying_count < move_limit
            && let Some(target) = layout.find_target(shard, source)
        {
            let count = match layout.is_fit_target(shard, source, target) {
                true => &mut copying_count,
                false if copying_count + blocked_count < move_limit => &mut blocked_count,
                false => continue,
            };
            *count += 1;
            layout.assign_replica(shard, source, target);
            converged_shards.remove(&shard);
        }
    }
    let free_count = move_limit.saturating_sub(copying_count + blocked_count + lagging_count);
    if free_count > 0 {
        improve_balance(layout, converged_shards, free_count);
    }
}

/// Returns the members of `shard`, if its leader has reported them and can commit a change to them.
fn get_working_members(observation: &Observation, shard: ShardId) -> Option<&[MemberStatus]> {
    let members = observation.members.get(&shard)?;
    let voters = members.iter().filter(|member| member.voter);
    let has_majority = 2 * voters.clone().filter(|it| it.caught_up).count() > voters.count();
    (has_majority && !observation.silent_shards.contains(&shard)).then_some(members)
}

fn has_voter(members: &[MemberStatus], node: NodeId) -> bool {
    members.iter().any(|member| member.node == node && member.voter)
}

/// Returns a node that must leave `shard` although the shard has not converged, perhaps because of it:
/// a draining node, or the target of a copy that is too slow, or that a blocked link cuts off.
fn find_replica_to_replace(
    layout: &Layout,
    observation: &Observation,
    shard: ShardId,
) -> Option<NodeId> {
    let members = get_working_members(observation, shard)?;
    let mut nodes = layout.get_members(shard).iter().copied();
    let mut targets = nodes.clone().filter(|&node| !has_voter(members, node)).peekable();
    if targets.peek().is_none() {
        return nodes.find(|&node| !layout.is_eligible(node));
    }
    targets.find(|&node| {
        let is_fit = |other| layout.is_fit_target(shard, Some(node), other);
        let is_unfit = observation.persistently_slow_nodes.contains(&node)
            || layout.count_blocked_links(shard, Some(node), node) > 0;
        !layout.is_eligible(node)
            || is_unfit && layout.find_target(shard, Some(node)).is_some_and(is_fit)
    })
}

fn find_activity(layout: &Layout, observation: &Observation, shard: ShardId) -> Activity {
    let nodes = layout.get_members(shard).iter().copied();
    let is_fit = |node| layout.is_fit_target(shard, Some(node), node);
    let Some(members) = get_working_members(observation, shard) else {
        return if nodes.clone().all(is_fit) { Activity::Copying } else { Activity::Blocked };
    };
    // A node that has lost its disk has a learner beside its former voter.
    let has_learner = |node| members.iter().any(|member| member.node == node && !member.voter);
    let targets = nodes.filter(|&it| !has_voter(members, it) || has_learner(it));
    match targets.clone().next() {
        None => Activity::Lagging,
        Some(_) if targets.clone().any(is_fit) => Activity::Copying,
        Some(_) => Activity::Blocked,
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
