//! Copysets: the nodes form a ring, and a shard's replicas stay close to each other on it. A node then
//! has about 8 Raft peers, or 12 with five replicas, however many shards it holds. See journal/copysets.md.

use std::collections::BTreeMap;

use bursa_protocol::NodeId;

/// 2^64 divided by the golden ratio, whose multiples are evenly spread.
const POSITION_STEP: u64 = 0x9E37_79B9_7F4A_7C15;

pub struct Ring {
    order: Vec<NodeId>,
    /// Indexed by node. A node that is not in `order` has the index of its successor.
    indexes: Vec<usize>,
    /// The longest distance between two replicas of a shard.
    distance_max: usize,
}

/// With fewer peers, a change of the ring would move most replicas.
pub fn get_peer_count(replicas_per_shard: usize) -> usize {
    2 * (replicas_per_shard + 1)
}

impl Ring {
    /// `zones` is indexed by node. Returns `None` if all nodes that pass `is_included` would be neighbors.
    ///
    /// The order within a zone never changes, and keeps consecutive additions or removals far apart. Each
    /// zone is spread evenly over the ring, so that every copyset can span the zones.
    pub fn new<Zone: Ord>(
        zones: &[Option<Zone>],
        replicas_per_shard: usize,
        is_included: impl Fn(NodeId) -> bool,
    ) -> Option<Self> {
        let mut nodes_by_zone = BTreeMap::<_, Vec<_>>::new();
        for (node, zone) in (0..).zip(zones) {
            let nodes = nodes_by_zone.entry(zone).or_default();
            nodes.push(((nodes.len() as u64).wrapping_mul(POSITION_STEP), node));
        }
        let (mut positions, mut zone_count) = (Vec::new(), 0);
        for (zone_index, (zone, mut nodes)) in nodes_by_zone.into_iter().enumerate() {
            nodes.sort_unstable();
            let size = nodes.iter().filter(|&&(_, node)| is_included(node)).count() as u64;
            zone_count += usize::from(zone.is_some() && size > 0);
            let mut rank = 0;
            for (_, node) in nodes {
                positions.push((
                    ((2 * rank + 1) << 32) / size.max(1),
                    zone_index,
                    is_included(node),
                    node,
                ));
                rank += u64::from(is_included(node));
            }
        }
        positions.sort_unstable();
        let (mut order, mut indexes) = (Vec::new(), vec![0; zones.len()]);
        for (.., is_included, node) in positions {
            indexes[node as usize] = order.len();
            order.extend(is_included.then_some(node));
        }
        let side_count = get_peer_count(replicas_per_shard) / 2;
        // With a zone for each replica, the neighbors in a node's own zone are not its peers.
        let distance_max = match zone_count >= replicas_per_shard {
            true => side_count + side_count / (zone_count - 1),
            false => side_count,
        };
        (order.len() > 2 * distance_max + 1).then_some(Self { order, indexes, distance_max })
    }

    /// Returns by how much two nodes are too far apart to share a shard.
    pub fn get_excess_distance(&self, first: NodeId, second: NodeId) -> usize {
        let distance = self.indexes[first as usize].abs_diff(self.indexes[second as usize]);
        distance.min(self.order.len() - distance).saturating_sub(self.distance_max)
    }

    /// Returns the nodes that may share a shard with `node`, and `node` itself.
    pub fn list_neighbors(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let first_index = self.indexes[node as usize] + self.order.len() - self.distance_max;
        let indexes = first_index..=first_index + 2 * self.distance_max;
        indexes.map(|index| self.order[index % self.order.len()])
    }
}
