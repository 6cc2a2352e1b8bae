//! Decides which nodes hold and lead each shard. Every function is pure and deterministic.

mod layout;
mod leaders;
mod replicas;

use std::collections::BTreeSet;

use bursa_protocol::{ClusterMap, NodeId, ShardId};

use crate::layout::Layout;

/// For each shard, the nodes that hold its replicas, preferred leader first.
pub type Placement = Vec<Vec<NodeId>>;

/// What the planner knows about the running cluster.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// Nodes that have been silent for long enough to lose their replicas.
    pub dead_nodes: BTreeSet<NodeId>,
    /// Nodes that have missed their last reports, so that others lead their shards.
    pub silent_nodes: BTreeSet<NodeId>,
    /// Nodes whose free space is below the reserve.
    pub full_nodes: BTreeSet<NodeId>,
    pub stalled_nodes: BTreeSet<NodeId>,
    /// Shards whose leader has not reported recently.
    pub silent_shards: BTreeSet<ShardId>,
    /// Nodes that are much slower than their peers, so that others lead their shards meanwhile.
    pub slow_nodes: BTreeSet<NodeId>,
    /// Nodes whose commits take longer than usual. That lowers their load, so they seem to have room.
    pub congested_nodes: BTreeSet<NodeId>,
    /// Further handovers would cost more than an even load gains, so only hot leaders may move.
    pub are_cold_leaders_pinned: bool,
    /// Per shard: its voters equal its placement and are caught up.
    pub is_converged: Vec<bool>,
    /// Per shard: smoothed records per second.
    pub load: Vec<u64>,
    /// Shards whose load has just jumped. Other nodes may not have reported the same burst yet.
    pub surging_shards: BTreeSet<ShardId>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("no active node can take the replica of shard {shard} from node {node}; add a node first")]
pub struct NoTargetError {
    pub shard: ShardId,
    pub node: NodeId,
}

/// Places the replica count of `map` for each shard, or one replica per active node if those are fewer.
///
/// In order of priority: a shard's replicas are spread over the zones, nodes hold equal numbers of
/// replicas and leaders, and the shards of one node have their other replicas on many nodes.
pub fn create_placement(map: &ClusterMap) -> Placement {
    let placement = vec![Vec::new(); map.ledger.shard_count as usize];
    let mut layout = Layout::new(map, placement, &BTreeSet::new());
    // All leaders are placed before any follower, which balances both.
    for _ in 0..layout.replicas_per_shard {
        for shard in layout.get_shards() {
            if let Some(target) = layout.find_target(shard, None) {
                layout.assign_replica(shard, None, target);
            }
        }
    }
    while replicas::improve_balance(&mut layout, |_| true).is_some() {}
    layout.placement
}

/// Returns the next placement, or `None` if nothing should change.
///
/// A plan changes at most one thing per shard, and limits the replicas that are being copied.
pub fn plan_placement(map: &ClusterMap, observation: &Observation) -> Option<Placement> {
    let mut layout = Layout::new(map, map.placement.clone(), &observation.dead_nodes);
    layout.avoided_nodes =
        &(&observation.silent_nodes | &observation.full_nodes) | &observation.stalled_nodes;
    layout.avoided_nodes.extend(&observation.slow_nodes);
    replicas::plan_moves(&mut layout, observation);
    leaders::prefer_leader_zone(&mut layout);
    if layout.placement == map.placement {
        leaders::plan_moves(&mut layout, observation);
        leaders::prefer_leader_zone(&mut layout);
    }
    (layout.placement != map.placement).then_some(layout.placement)
}

/// Reassigns every replica of `node` at once, to active nodes that are not in `dead_nodes`.
/// Those in `avoided_nodes` receive a replica only if no other node can.
pub fn evacuate_node(
    map: &ClusterMap,
    node: NodeId,
    dead_nodes: &BTreeSet<NodeId>,
    avoided_nodes: &BTreeSet<NodeId>,
) -> Result<Placement, NoTargetError> {
    let mut layout = Layout::new(map, map.placement.clone(), dead_nodes);
    layout.avoided_nodes.clone_from(avoided_nodes);
    for shard in map.get_assigned_shards(node) {
        let target = layout.find_target(shard, Some(node)).ok_or(NoTargetError { shard, node })?;
        layout.assign_replica(shard, Some(node), target);
    }
    Ok(layout.placement)
}
