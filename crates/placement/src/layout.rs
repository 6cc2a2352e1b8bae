//! A placement that is being edited, indexed by node.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bursa_protocol::{ClusterMap, NodeId, ShardId, get_link_key};

use crate::Placement;
use crate::ring::Ring;

/// The first node of a zone stands for it, since names are slow to compare.
pub type ZoneId = NodeId;

pub struct Layout {
    pub placement: Placement,
    /// The nodes that may receive replicas and leaderships, in ascending order.
    pub eligible_nodes: Vec<NodeId>,
    /// These could not finish a copy now, so they receive a replica only if no other node can.
    pub avoided_nodes: BTreeSet<NodeId>,
    /// These may be down, so they receive no replica.
    pub absent_nodes: BTreeSet<NodeId>,
    pub blocked_links: BTreeSet<[NodeId; 2]>,
    /// The replicas that each shard should have.
    pub replicas_per_shard: usize,
    /// Absent if any nodes may share a shard.
    pub ring: Option<Ring>,
    leader_zone: Option<ZoneId>,
    /// Indexed by node.
    zones: Vec<Option<ZoneId>>,
    shards_by_node: Vec<BTreeSet<ShardId>>,
}

impl Layout {
    pub fn new(
        map: &ClusterMap,
        placement: Placement,
        dead_nodes: &BTreeSet<NodeId>,
        avoided_nodes: BTreeSet<NodeId>,
    ) -> Self {
        let nodes = &map.nodes;
        let mut shards_by_node = vec![BTreeSet::new(); nodes.len()];
        for (shard, members) in (0..).zip(&placement) {
            for &node in members {
                shards_by_node[node as usize].insert(shard);
            }
        }
        let eligible_nodes: Vec<_> =
            map.list_active_nodes().filter(|it| !dead_nodes.contains(it)).collect();
        // A new controller takes a dead node for silent, which must not reopen its gap in the ring.
        let is_in_ring = |node: NodeId| {
            eligible_nodes.binary_search(&node).is_ok()
                && !(avoided_nodes.contains(&node) && shards_by_node[node as usize].is_empty())
        };
        let mut zone_ids = BTreeMap::new();
        let zones: Vec<_> = (0..)
            .zip(nodes)
            .map(|(node, info)| Some(*zone_ids.entry(info.zone.as_deref()?).or_insert(node)))
            .collect();
        let replicas_per_shard = map.get_replica_count().get();
        Self {
            placement,
            ring: map
                .has_copysets()
                .then(|| Ring::new(&zones, replicas_per_shard, is_in_ring))
                .flatten(),
            eligible_nodes,
            avoided_nodes,
            absent_nodes: BTreeSet::new(),
            blocked_links: BTreeSet::new(),
            replicas_per_shard,
            leader_zone: map.get_leader_zone().and_then(|zone| zone_ids.get(&*zone).copied()),
            zones,
            shards_by_node,
        }
    }

    pub fn get_shards(&self) -> Range<ShardId> {
        0..self.placement.len() as ShardId
    }

    pub fn get_members(&self, shard: ShardId) -> &[NodeId] {
        &self.placement[shard as usize]
    }

    pub fn get_node_count(&self) -> usize {
        self.zones.len()
    }

    pub fn get_replica_count(&self, node: NodeId) -> usize {
        self.shards_by_node[node as usize].len()
    }

    pub fn get_zone(&self, node: NodeId) -> Option<ZoneId> {
        self.zones[node as usize]
    }

    pub fn is_eligible(&self, node: NodeId) -> bool {
        self.eligible_nodes.binary_search(&node).is_ok()
    }

    pub fn is_in_leader_zone(&self, node: NodeId) -> bool {
        self.leader_zone.is_some() && self.get_zone(node) == self.leader_zone
    }

    /// Counts the members of `shard`, other than `source`, that are in the zone of `node`. The shard's
    /// first replica in the leader zone costs less than none.
    pub fn get_zone_cost(&self, shard: ShardId, source: Option<NodeId>, node: NodeId) -> isize {
        let Some(zone) = self.get_zone(node) else { return 0 };
        let members = self.get_other_members(shard, source);
        match members.filter(|&member| self.get_zone(member) == Some(zone)).count() {
            0 if self.is_in_leader_zone(node) => -1,
            count => count as isize,
        }
    }

    /// Returns how far `node` is from forming a copyset with the members of `shard` other than `source`.
    pub fn get_copyset_cost(&self, shard: ShardId, source: Option<NodeId>, node: NodeId) -> isize {
        let Some(ring) = &self.ring else { return 0 };
        let members = self.get_other_members(shard, source);
        members.map(|member| ring.get_excess_distance(member, node) as isize).sum()
    }

    /// Counts the members of `shard`, other than `source`, that `node` cannot reach.
    pub fn count_blocked_links(
        &self,
        shard: ShardId,
        source: Option<NodeId>,
        node: NodeId,
    ) -> usize {
        let members = self.get_other_members(shard, source);
        members.filter(|&member| self.blocked_links.contains(&get_link_key(member, node))).count()
    }

    /// Whether nothing is known to keep `node` from finishing a copy of `shard` that replaces `source`.
    pub fn is_fit_target(&self, shard: ShardId, source: Option<NodeId>, node: NodeId) -> bool {
        !self.avoided_nodes.contains(&node) && self.count_blocked_links(shard, source, node) == 0
    }

    /// Returns the best node for a replica of `shard` that replaces `source`, or is additional.
    pub fn find_target(&self, shard: ShardId, source: Option<NodeId>) -> Option<NodeId> {
        let mut shared_shard_counts = BTreeMap::<NodeId, usize>::new();
        for member in self.get_other_members(shard, source) {
            for &other_shard in &self.shards_by_node[member as usize] {
                for &peer in self.get_members(other_shard) {
                    *shared_shard_counts.entry(peer).or_default() += 1;
                }
            }
        }
        let members = self.get_members(shard);
        let is_candidate =
            |node: &NodeId| !members.contains(node) && !self.absent_nodes.contains(node);
        self.eligible_nodes.iter().copied().filter(is_candidate).min_by_key(|&node| {
            (
                self.avoided_nodes.contains(&node),
                self.count_blocked_links(shard, source, node),
                self.get_zone_cost(shard, source, node),
                self.get_copyset_cost(shard, source, node),
                self.get_replica_count(node),
                shared_shard_counts.get(&node).copied(),
                hash_replica(shard, node),
            )
        })
    }

    /// Puts a replica of `shard` on `target`: at the index of `source`, or else at the end.
    pub fn assign_replica(&mut self, shard: ShardId, source: Option<NodeId>, target: NodeId) {
        let members = &mut self.placement[shard as usize];
        match members.iter_mut().find(|member| Some(**member) == source) {
            Some(member) => {
                self.shards_by_node[*member as usize].remove(&shard);
                *member = target;
            }
            None => members.push(target),
        }
        self.shards_by_node[target as usize].insert(shard);
    }

    pub fn remove_replica(&mut self, shard: ShardId, node: NodeId) {
        self.placement[shard as usize].retain(|&member| member != node);
        self.shards_by_node[node as usize].remove(&shard);
    }

    fn get_other_members(
        &self,
        shard: ShardId,
        source: Option<NodeId>,
    ) -> impl Iterator<Item = NodeId> {
        self.get_members(shard).iter().copied().filter(move |&member| Some(member) != source)
    }
}

/// Breaks ties, so that no arithmetic pattern of shard indexes maps to one node. This is the
/// finalizer of SplitMix64.
pub fn hash_replica(shard: ShardId, node: NodeId) -> u64 {
    let mut hash = (u64::from(shard) << 32 | u64::from(node)).wrapping_add(0x9E37_79B9_7F4A_7C15);
    hash = (hash ^ (hash >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    hash = (hash ^ (hash >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    hash ^ (hash >> 31)
}
