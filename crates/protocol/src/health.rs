//! The one definition of a healthy cluster: every kind of transfer can be paid now, and still can
//! after any one node fails or loses its disk, or any two with five replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::Serialize;

use crate::{
    ClusterMap, IdIndexState, NodeId, NodeStatus, RecoveryPhase, ReplicaCount, ReplicaStatus, Role,
    ShardSummary, get_link_key,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterHealth {
    pub verdict: HealthVerdict,
    /// Indexed by shard.
    pub shards: Vec<ShardHealth>,
    /// The zones whose failure would now stop shards, each with the number of those shards. Absent
    /// if no member has a zone.
    pub critical_zones: Option<BTreeMap<String, usize>>,
    /// The pairs of nodes that answered and are placed in one shard, but cannot reach each other.
    pub blocked_links: BTreeSet<[NodeId; 2]>,
}

/// Ordered from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HealthVerdict {
    /// A shard refuses transfers, or has no leader.
    Unavailable,
    /// Some transfers may fail now, or after the failure of one node.
    Degraded,
    /// Nothing is wrong, but the cluster has too few nodes to survive the failure of one.
    NoRedundancy,
    Healthy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardHealth {
    /// It has the configured number of replicas. Its members are exactly the placed nodes, all are
    /// caught-up voters that have their id index, and each knows that and reaches all others.
    Healthy,
    /// The same, in a cluster of one or two nodes.
    NoRedundancy,
    /// It has a leader, but may not survive the loss of a node, or does not deliver its receipts.
    Degraded,
    /// It has a leader, and a damaged file or archived object that is not repaired yet.
    Damaged,
    /// It has a leader, but is closed, has halted a pair, is stalled, has no disk space, or waits for
    /// a witness.
    Refusing,
    Leaderless,
    /// Its replicas hold conflicting commits, and have stopped until `recover-shard`.
    Diverged,
}

/// The replicas of one shard that answered, each with its node's status.
#[derive(Clone, Default)]
struct Group<'a>(Vec<(&'a NodeStatus, &'a ReplicaStatus)>);

impl ClusterHealth {
    /// `statuses` are those of the nodes that answered. They need not be of one moment.
    pub fn new<'a>(map: &ClusterMap, statuses: impl IntoIterator<Item = &'a NodeStatus>) -> Self {
        let mut groups = vec![Group::default(); map.placement.len()];
        let (mut fit_node_count, mut witness_waits) = (0, Vec::new());
        let mut unreachable_peers = BTreeMap::new();
        for status in statuses.into_iter().filter(|status| map.is_member(status.node)) {
            unreachable_peers.insert(status.node, status.list_unreachable_peers());
            // Without the archive, an id that is as old as archived history cannot be checked.
            fit_node_count +=
                usize::from(status.is_fit() && status.history.archive_error.is_none());
            witness_waits.extend(status.get_witness_waits().keys().map(|&it| (status.node, it)));
            for replica in &status.replicas {
                if let Some(group) = groups.get_mut(replica.shard as usize) {
                    group.0.push((status, replica));
                }
            }
        }
        let blocked_links = find_blocked_links(map, &unreachable_peers);
        let replica_counts = map.get_replica_count_min()..=map.get_replica_count().get();
        let mut shards: Vec<_> = (groups.iter().zip(&map.placement))
            .map(|(group, placement)| group.get_health(placement, &replica_counts, &blocked_links))
            .collect();
        for (node, shard) in witness_waits {
            let leader = groups.get(shard as usize).and_then(Group::get_leader);
            if leader.is_some_and(|(status, _)| status.node == node) {
                shards[shard as usize] = ShardHealth::Refusing;
            }
        }
        let node_verdict = match fit_node_count == map.get_members().count() {
            true => HealthVerdict::Healthy,
            false => HealthVerdict::Degraded,
        };
        Self {
            verdict: shards.iter().map(|shard| shard.get_verdict()).fold(node_verdict, Ord::min),
            shards,
            critical_zones: find_critical_zones(map, &groups, &blocked_links),
            blocked_links,
        }
    }

    /// Whether the cluster is as healthy as its number of nodes allows.
    pub fn is_complete(&self) -> bool {
        self.verdict >= HealthVerdict::NoRedundancy
    }
}

impl ClusterMap {
    /// Returns the fewest replicas that a complete shard has. Only the default count yields to a
    /// cluster of one or two nodes, whose verdict then says that it has no redundancy.
    pub fn get_replica_count_min(&self) -> usize {
        match self.get_replica_count() {
            count @ ReplicaCount::Three => count.get().min(self.list_active_nodes().count()),
            count @ ReplicaCount::Five => count.get(),
        }
    }
}

impl HealthVerdict {
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Unavailable => "unavailable",
            Self::Degraded => "degraded",
            Self::NoRedundancy => "no_redundancy",
            Self::Healthy => "healthy",
        }
    }
}

impl ShardHealth {
    pub const fn get_verdict(self) -> HealthVerdict {
        match self {
            Self::Healthy => HealthVerdict::Healthy,
            Self::NoRedundancy => HealthVerdict::NoRedundancy,
            Self::Degraded | Self::Damaged => HealthVerdict::Degraded,
            Self::Refusing | Self::Leaderless | Self::Diverged => HealthVerdict::Unavailable,
        }
    }

    /// Whether the shard is as healthy as the number of nodes allows.
    pub fn is_complete(self) -> bool {
        self.get_verdict() >= HealthVerdict::NoRedundancy
    }
}

impl NodeStatus {
    /// Whether the node could take over the work of another.
    fn is_fit(&self) -> bool {
        let has_stopped_replica = self.replicas.iter().any(|replica| replica.role == Role::Stopped);
        self.ready
            && self.health.fault.is_none()
            && !self.disk_full
            && !self.disk_stalled
            && !has_stopped_replica
    }
}

impl ReplicaStatus {
    pub fn has_damage(&self) -> bool {
        self.damaged_file_count > 0 || !self.damaged_objects.is_empty()
    }

    /// Whether the replica has state, but lacks a part of its id index.
    pub fn is_missing_id_index(&self) -> bool {
        self.summary.is_some() && self.id_index == IdIndexState::Missing
    }
}

impl ShardSummary {
    /// The bound covers save to credit. Doubling it allows for the acknowledgement.
    pub fn has_overdue_receipt(&self) -> bool {
        self.oldest_receipt_age_blocks > 2 * self.delay_bound_blocks
    }

    pub fn count_debited(&self) -> u64 {
        self.local_count + self.debit_count
    }

    pub fn count_credited(&self) -> u64 {
        self.local_count + self.credit_count
    }

    pub fn count_transfer_records(&self) -> u64 {
        self.local_count + self.debit_count + self.credit_count + self.rejected_count
    }

    /// At most 100, although an interval between two polls can cover the credits of an extra block.
    pub fn get_quota_percent(&self, receipts_per_second: f64, block_interval_ms: u32) -> f64 {
        let receipts_per_block = receipts_per_second * f64::from(block_interval_ms) / 1000.0;
        (100.0 * receipts_per_block / self.receipt_quota as f64).round().min(100.0)
    }
}

impl<'a> Group<'a> {
    /// A deposed leader may still claim the role, in an older term.
    fn get_leader(&self) -> Option<(&'a NodeStatus, &'a ReplicaStatus)> {
        let leaders = self.0.iter().filter(|(_, replica)| replica.role == Role::Leader);
        leaders.max_by_key(|(_, replica)| replica.term).copied()
    }

    /// Returns the nodes of the voters that `leader` sees as caught up.
    fn get_live_voters(leader: &ReplicaStatus) -> impl Iterator<Item = NodeId> {
        let voters = leader.members.iter().filter(|member| member.voter && member.caught_up);
        voters.map(|member| member.node)
    }

    fn get_health(
        &self,
        placement: &[NodeId],
        replica_counts: &RangeInclusive<usize>,
        blocked_links: &BTreeSet<[NodeId; 2]>,
    ) -> ShardHealth {
        let Some((_, leader)) = self.get_leader() else {
            return match self.0.iter().any(|(_, replica)| replica.role == Role::Diverged) {
                true => ShardHealth::Diverged,
                false => ShardHealth::Leaderless,
            };
        };
        let summary = leader.summary.unwrap_or_default();
        if summary.recovery.phase != RecoveryPhase::Open
            || summary.halted_pair_count > 0
            || leader.is_stalled
            || leader.is_disk_full
        {
            return ShardHealth::Refusing;
        }
        if self.0.iter().any(|(_, replica)| replica.has_damage()) {
            return ShardHealth::Damaged;
        }
        // The leader's view of a node may be of a replica that has been erased since.
        let is_confirmed_by = |node| {
            self.0.iter().any(|(status, replica)| {
                status.node == node
                    && status.is_fit()
                    && replica.term == leader.term
                    && replica.voter_ids == leader.voter_ids
                    && !replica.is_missing_id_index()
            })
        };
        let is_live = |node| Self::get_live_voters(leader).any(|voter| voter == node);
        let is_complete = leader.load.is_some()
            && !summary.has_overdue_receipt()
            && leader.members.len() == placement.len()
            && leader.voter_ids.len() == placement.len()
            && replica_counts.contains(&placement.len())
            // The leader may be the only node that reaches a majority.
            && are_connected(placement, blocked_links)
            && placement.iter().all(|&node| is_live(node) && is_confirmed_by(node));
        match is_complete {
            false => ShardHealth::Degraded,
            true if placement.len() < ReplicaCount::Three.get() => ShardHealth::NoRedundancy,
            true => ShardHealth::Healthy,
        }
    }
}

/// `unreachable_peers` has an entry for each node that answered.
fn find_blocked_links(
    map: &ClusterMap,
    unreachable_peers: &BTreeMap<NodeId, Vec<NodeId>>,
) -> BTreeSet<[NodeId; 2]> {
    let mut links = BTreeSet::new();
    for nodes in &map.placement {
        for &node in nodes {
            let peers = unreachable_peers.get(&node).into_iter().flatten();
            let peers = peers.filter(|it| nodes.contains(it) && unreachable_peers.contains_key(it));
            links.extend(peers.map(|&peer| get_link_key(node, peer)));
        }
    }
    links
}

fn are_connected(nodes: &[NodeId], blocked_links: &BTreeSet<[NodeId; 2]>) -> bool {
    let is_blocked = |node, peer| blocked_links.contains(&get_link_key(node, peer));
    !nodes.iter().any(|&node| nodes.iter().any(|&peer| is_blocked(node, peer)))
}

/// Returns the size of the largest subset of `nodes` whose members all reach each other.
fn count_connected_nodes(nodes: &[NodeId], blocked_links: &BTreeSet<[NodeId; 2]>) -> usize {
    let Some((&first, others)) = nodes.split_first() else { return 0 };
    let is_reached = |&peer: &NodeId| !blocked_links.contains(&get_link_key(first, peer));
    let peers = Vec::from_iter(others.iter().copied().filter(is_reached));
    let count_with_first = 1 + count_connected_nodes(&peers, blocked_links);
    match peers.len() == others.len() {
        true => count_with_first,
        false => count_with_first.max(count_connected_nodes(others, blocked_links)),
    }
}

/// Counts, for each zone, the shards that have no connected majority of caught-up voters outside it.
fn find_critical_zones(
    map: &ClusterMap,
    groups: &[Group],
    blocked_links: &BTreeSet<[NodeId; 2]>,
) -> Option<BTreeMap<String, usize>> {
    map.get_members().find(|(_, info)| info.zone.is_some())?;
    let get_zone = |node: NodeId| map.nodes.get(node as usize)?.zone.as_ref();
    let mut shard_counts = BTreeMap::new();
    for (group, placement) in groups.iter().zip(&map.placement) {
        // An election changes no member, so the placement stands in while there is no leader.
        let (voter_count, live_voters) = match group.get_leader() {
            Some((_, leader)) => (
                leader.members.iter().filter(|member| member.voter).count(),
                Group::get_live_voters(leader).collect(),
            ),
            None => (placement.len(), placement.clone()),
        };
        for zone in BTreeSet::from_iter(live_voters.iter().filter_map(|&node| get_zone(node))) {
            let survivors = live_voters.iter().copied().filter(|&it| get_zone(it) != Some(zone));
            if 2 * count_connected_nodes(&Vec::from_iter(survivors), blocked_links) <= voter_count {
                *shard_counts.entry(zone.clone()).or_default() += 1;
            }
        }
    }
    Some(shard_counts)
}
