//! The one definition of a healthy cluster: any one node may now fail, or lose its disk.

use serde::Serialize;

use crate::{ClusterMap, NodeId, NodeStatus, ReplicaStatus, Role};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterHealth {
    /// Indexed by shard.
    pub shards: Vec<ShardHealth>,
    are_all_nodes_fit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardHealth {
    /// Its members are exactly the placed nodes, all are caught-up voters, and each knows that.
    Healthy,
    /// It has a leader, but may not survive the loss of a node.
    Degraded,
    /// It has a leader, and a damaged file or archived object that is not repaired yet.
    Damaged,
    Leaderless,
    /// Its replicas hold conflicting commits, and have stopped until `recover-shard`.
    Diverged,
}

impl ClusterHealth {
    /// `statuses` are those of the nodes that answered. They need not be of one moment.
    pub fn new<'a>(map: &ClusterMap, statuses: impl IntoIterator<Item = &'a NodeStatus>) -> Self {
        let mut groups = vec![Vec::new(); map.placement.len()];
        let mut fit_node_count = 0;
        for status in statuses.into_iter().filter(|status| map.is_member(status.node)) {
            fit_node_count += usize::from(status.is_fit());
            for replica in &status.replicas {
                if let Some(group) = groups.get_mut(replica.shard as usize) {
                    group.push((status, replica));
                }
            }
        }
        let shards = map.placement.iter().zip(&groups);
        Self {
            shards: shards.map(|(nodes, group)| get_shard_health(nodes, group)).collect(),
            are_all_nodes_fit: fit_node_count == map.get_members().count(),
        }
    }

    pub fn is_healthy(&self) -> bool {
        self.are_all_nodes_fit && self.shards.iter().all(|&shard| shard == ShardHealth::Healthy)
    }
}

impl NodeStatus {
    /// Whether the node could take over the work of another.
    fn is_fit(&self) -> bool {
        let has_stopped_replica = self.replicas.iter().any(|replica| replica.role == Role::Stopped);
        self.ready && !self.disk_full && !self.disk_stalled && !has_stopped_replica
    }
}

impl ReplicaStatus {
    pub fn has_damage(&self) -> bool {
        self.damaged_file_count > 0 || !self.damaged_objects.is_empty()
    }
}

fn get_shard_health(placement: &[NodeId], group: &[(&NodeStatus, &ReplicaStatus)]) -> ShardHealth {
    let get_replicas = |role| {
        group.iter().map(|&(_, replica)| replica).filter(move |replica| replica.role == role)
    };
    // A deposed leader may still claim the role, in an older term.
    let Some(leader) = get_replicas(Role::Leader).max_by_key(|replica| replica.term) else {
        return match get_replicas(Role::Diverged).next() {
            Some(_) => ShardHealth::Diverged,
            None => ShardHealth::Leaderless,
        };
    };
    if group.iter().any(|(_, replica)| replica.has_damage()) {
        return ShardHealth::Damaged;
    }
    let is_caught_up_voter = |node| {
        leader.members.iter().any(|member| member.node == node && member.voter && member.caught_up)
    };
    // The leader's view of a node may be of a replica that has been erased since.
    let is_confirmed_by = |node| {
        group.iter().any(|(status, replica)| {
            status.node == node
                && status.is_fit()
                && replica.term == leader.term
                && replica.voter_ids == leader.voter_ids
        })
    };
    let is_healthy = leader.members.len() == placement.len()
        && leader.voter_ids.len() == placement.len()
        && placement.iter().all(|&node| is_caught_up_voter(node) && is_confirmed_by(node));
    if is_healthy { ShardHealth::Healthy } else { ShardHealth::Degraded }
}
