//! Whether a node may be drained or removed. The map may be newer than the overview.

use std::collections::BTreeSet;

use bursa_placement::{NoTargetError, evacuate_node};
use bursa_protocol::{ClusterMap, MemberStatus, NodeId, NodeState, ShardId};

use crate::overview::Overview;

#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    #[error("node {0} is not a member of the cluster")]
    NotMember(NodeId),
    /// A healthy shard looks like this too, for a moment during every handover.
    #[error("{0}")]
    Unhealthy(String),
    #[error("node {node} is up and holds {replica_count} replicas; run drain-node first")]
    NotDrained { node: NodeId, replica_count: usize },
    #[error(
        "node {node} retains the histories {ids}, which may be the last copy of confirmed transfers. \
         Before its removal, resend what `bursa cluster retained show ID` lists as missing, and run \
         `bursa cluster retained delete ID`"
    )]
    RetainedHistories { node: NodeId, ids: String },
    #[error(
        "node {node} is down, and retains a history of shard {shard}, which may be the last copy of \
         confirmed transfers. Start it, and see `bursa cluster retained list`. If its disk is gone, \
         pass --accept-data-loss"
    )]
    LoggedRetention { node: NodeId, shard: ShardId },
    #[error(
        "the replica count is {replica_count}, but only {node_count} active nodes would remain; add \
         a node or lower the count first"
    )]
    TooFewNodes { replica_count: usize, node_count: usize },
    #[error(transparent)]
    NoTarget(#[from] NoTargetError),
}

pub fn apply_drain(
    map: &mut ClusterMap,
    overview: &Overview,
    node: NodeId,
) -> Result<(), CheckError> {
    check_member(map, node)?;
    if map.nodes[node as usize].state != NodeState::Active {
        return Ok(());
    }
    // A drain replaces one voter of each shard, so the healthy others must be a majority, or all.
    for shard in find_held_shards(map, overview, node) {
        let members = get_members(overview, shard)?;
        let is_healthy = |peer| members.iter().any(|m| m.node == peer && m.voter && m.caught_up);
        let placement = map.get_replica_nodes(shard);
        let (healthy_peers, other_peers): (Vec<_>, Vec<_>) =
            placement.iter().copied().filter(|&peer| peer != node).partition(|&it| is_healthy(it));
        if let Some(peer) = other_peers.first()
            && 2 * healthy_peers.len() <= placement.len().max(members.len())
        {
            return Err(CheckError::Unhealthy(format!(
                "the replica of shard {shard} on node {peer} is down or lags, so the shard's \
                 majority depends on node {node}"
            )));
        }
    }
    map.nodes[node as usize].state = NodeState::Draining;

    // This node may be the only target of a drain that is still running.
    let (mut drained_map, down_nodes) = (map.clone(), find_down_nodes(overview));
    for (other, _) in map.get_members().filter(|(_, info)| info.state != NodeState::Active) {
        drained_map.placement = evacuate_node(&drained_map, other, &down_nodes, &BTreeSet::new())?;
    }
    // The shards may have yet to grow to the replica count.
    let (replica_count, node_count) =
        (map.get_replica_count_min(), map.list_active_nodes().count());
    if node_count < replica_count {
        return Err(CheckError::TooFewNodes { replica_count, node_count });
    }
    Ok(())
}

/// Only reassigns the replicas of `node`, and leaves it a member, if a move to it could still give it
/// a vote that a majority would depend on. A later overview shows whether that has happened.
pub fn apply_removal(
    map: &mut ClusterMap,
    overview: &Overview,
    node: NodeId,
) -> Result<(), CheckError> {
    if map.nodes.get(node as usize).is_some_and(|info| info.state == NodeState::Removed) {
        return Ok(());
    }
    check_member(map, node)?;
    let (held_shards, down_nodes) =
        (find_held_shards(map, overview, node), find_down_nodes(overview));
    let mut may_gain_vote = false;
    for &shard in &held_shards {
        let voters = get_members(overview, shard)?.iter().filter(|member| member.voter);
        let is_voter = voters.clone().any(|member| member.node == node);
        let is_majority = |count: usize| count > voters.clone().count() / 2;
        // A leader reports a member as caught up for a moment after its death or removal.
        let remaining_voters = voters.clone().filter(|member| {
            member.caught_up
                && member.node != node
                && map.is_member(member.node)
                && !down_nodes.contains(&member.node)
        });
        if !is_majority(remaining_voters.clone().count()) {
            return Err(CheckError::Unhealthy(match is_voter {
                true => format!("the majority of shard {shard} depends on node {node}"),
                false => format!("no majority of the voters of shard {shard} is up and caught up"),
            }));
        }
        // A node that does not vote yet may replace a voter that is not placed, at any moment.
        let placement = map.get_replica_nodes(shard);
        let placed_voters = remaining_voters.filter(|member| placement.contains(&member.node));
        if !is_voter && !is_majority(placed_voters.count()) {
            if !placement.contains(&node) {
                return Err(CheckError::Unhealthy(format!(
                    "node {node} may yet replace a voter that the majority of shard {shard} \
                     depends on"
                )));
            }
            may_gain_vote = true;
        }
    }
    if !held_shards.is_empty() && !down_nodes.contains(&node) {
        return Err(CheckError::NotDrained { node, replica_count: held_shards.len() });
    }
    check_no_retained_history(overview, node)?;
    map.placement = evacuate_node(map, node, &down_nodes, &find_unwritable_nodes(overview))?;
    if !may_gain_vote {
        map.nodes[node as usize].state = NodeState::Removed;
    }
    Ok(())
}

/// No command lists the histories of a removed node, and a move of the archive omits their objects.
pub fn check_no_retained_history(overview: &Overview, node: NodeId) -> Result<(), CheckError> {
    let histories = overview.get_retained_histories().filter(|&(owner, _)| owner == node);
    let ids = Vec::from_iter(histories.map(|(_, id)| id.to_string())).join(", ");
    ids.is_empty().then_some(()).ok_or(CheckError::RetainedHistories { node, ids })
}

/// A node that is down cannot list its histories, but each shard has logged whether it retains one.
pub fn check_no_logged_retention(overview: &Overview, node: NodeId) -> Result<(), CheckError> {
    let mut leaders = overview.get_shards().filter_map(|(shard, leader)| Some((shard, leader?)));
    match leaders.find(|(_, leader)| leader.replica.retaining_nodes.contains(&node)) {
        Some((shard, _)) if find_down_nodes(overview).contains(&node) => {
            Err(CheckError::LoggedRetention { node, shard })
        }
        _ => Ok(()),
    }
}

/// Returns a recovered shard if `node` is down. A node retains its former history only once it has
/// heard of the recovery, and no shard logs which nodes have yet to.
pub fn find_unconfirmed_recovery(overview: &Overview, node: NodeId) -> Option<ShardId> {
    let mut leaders = overview.get_shards().filter_map(|(shard, leader)| Some((shard, leader?)));
    let (shard, _) = leaders.find(|(_, leader)| leader.summary.recovery.recovery_count > 0)?;
    find_down_nodes(overview).contains(&node).then_some(shard)
}

pub fn check_member(map: &ClusterMap, node: NodeId) -> Result<(), CheckError> {
    map.is_member(node).then_some(()).ok_or(CheckError::NotMember(node))
}

/// Returns the shards that have `node` in their placement or their Raft group, or state on it.
/// Only a leader knows the group, so a shard without one counts too.
pub fn find_held_shards(map: &ClusterMap, overview: &Overview, node: NodeId) -> BTreeSet<ShardId> {
    let groups = overview.get_shards().filter_map(|(shard, leader)| {
        leader.is_none_or(|it| it.replica.members.iter().any(|m| m.node == node)).then_some(shard)
    });
    let status = overview.nodes.iter().filter(|status| status.id == node);
    let replicas = status.flat_map(|status| status.get_replicas()).map(|replica| replica.shard);
    replicas.chain(groups).chain(map.get_assigned_shards(node)).collect()
}

/// Returns why `node`, which has been replaced in all its shards, cannot delete its replicas.
pub fn find_deletion_obstacle(overview: &Overview, node: NodeId) -> Option<String> {
    let status = overview.nodes.iter().find(|it| it.id == node)?.status.as_ref().ok()?;
    let is_replaced = |shard| {
        !overview.map.get_replica_nodes(shard).contains(&node)
            && get_members(overview, shard).is_ok_and(|it| it.iter().all(|it| it.node != node))
    };
    let shards = find_held_shards(&overview.map, overview, node);
    if !shards.iter().copied().all(is_replaced) {
        return None;
    }
    if status.disk_stalled {
        return Some("its writes hang or keep failing".into());
    }
    let unreachable_peers = status.list_unreachable_peers();
    let mut leaders = shards.iter().flat_map(|&shard| &overview.leaders[shard as usize]);
    let leader = leaders.find(|leader| unreachable_peers.contains(&leader.node))?;
    Some(format!("it cannot reach the leader on node {}", leader.node))
}

fn get_members(overview: &Overview, shard: ShardId) -> Result<&[MemberStatus], CheckError> {
    let leader = overview.leaders[shard as usize].as_ref();
    let members = leader.map(|leader| leader.replica.members.as_slice());
    members.ok_or_else(|| CheckError::Unhealthy(format!("shard {shard} has no leader")))
}

/// These cannot finish the copy of a replica.
fn find_unwritable_nodes(overview: &Overview) -> BTreeSet<NodeId> {
    let statuses = overview.nodes.iter().flat_map(|node| &node.status);
    statuses.filter(|it| it.disk_full || it.disk_stalled).map(|it| it.node).collect()
}

fn find_down_nodes(overview: &Overview) -> BTreeSet<NodeId> {
    overview.nodes.iter().filter(|node| node.status.is_err()).map(|node| node.id).collect()
}
