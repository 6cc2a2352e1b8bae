//! Decides which nodes hold and lead each shard. Every function is pure and deterministic.

mod balance;
mod layout;
mod leaders;
mod replicas;
mod ring;

use std::collections::{BTreeMap, BTreeSet};

use bursa_protocol::{ClusterMap, MemberStatus, NodeId, PLACEMENT_POLICY_VERSION, ShardId};

use crate::layout::Layout;

/// For each shard, the nodes that hold its replicas, preferred leader first.
pub type Placement = Vec<Vec<NodeId>>;

/// What the planner knows about the running cluster.
#[derive(Clone, Debug, Default)]
pub struct Observation {
    /// Nodes that have been silent or stalled for long enough to lose their replicas.
    pub dead_nodes: BTreeSet<NodeId>,
    /// Nodes that have missed their last reports, so that others lead their shards.
    pub silent_nodes: BTreeSet<NodeId>,
    /// Nodes that have yet to report to this observer. They may have been dead for long.
    pub unreported_nodes: BTreeSet<NodeId>,
    /// Pairs of running nodes that cannot reach each other, by [`bursa_protocol::get_link_key`].
    pub blocked_links: BTreeSet<[NodeId; 2]>,
    /// Nodes whose free space is below the reserve.
    pub full_nodes: BTreeSet<NodeId>,
    pub stalled_nodes: BTreeSet<NodeId>,
    /// Shards whose leader has not reported recently.
    pub silent_shards: BTreeSet<ShardId>,
    /// Nodes that are much slower than their peers, so that others lead their shards meanwhile.
    pub slow_nodes: BTreeSet<NodeId>,
    /// Those of them that have been slow for so long that a new replica may never catch up.
    pub persistently_slow_nodes: BTreeSet<NodeId>,
    /// Nodes whose commits take longer than usual. That lowers their load, so they seem to have room.
    pub congested_nodes: BTreeSet<NodeId>,
    /// Further handovers would cost more than an even load gains, so only hot leaders may move.
    pub are_cold_leaders_pinned: bool,
    /// Per shard: its voters equal its placement and are caught up.
    pub is_converged: Vec<bool>,
    /// By shard, the members that its leader last reported, if it reports them.
    pub members: BTreeMap<ShardId, Vec<MemberStatus>>,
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

/// Gives a new cluster's `map` its placement. It gets copysets unless its nodes have so few replicas that
/// they have few peers anyway, since copysets then only cost balance.
pub fn initialize_placement(map: &mut ClusterMap) {
    let replica_count = map.get_replica_count().get();
    let link_count = map.ledger.shard_count as usize * replica_count * (replica_count - 1);
    let has_many_peers = link_count > map.nodes.len() * ring::get_peer_count(replica_count);
    map.set_copysets(has_many_peers && map.cluster_version >= PLACEMENT_POLICY_VERSION);
    map.placement = create_placement(map);
}

/// Places the replica count of `map` for each shard, or one replica per active node if those are fewer.
///
/// In order of priority: a shard's replicas are spread over the zones, they form a copyset if `map` asks
/// for that, nodes hold equal numbers of replicas and leaders, and the shards of one node have their other
/// replicas on many nodes.
pub fn create_placement(map: &ClusterMap) -> Placement {
    let placement = vec![Vec::new(); map.ledger.shard_count as usize];
    let mut layout = Layout::new(map, placement, &BTreeSet::new(), BTreeSet::new());
    // All leaders are placed before any follower, which balances both.
    for _ in 0..layout.replicas_per_shard {
        for shard in layout.get_shards() {
            if let Some(target) = layout.find_target(shard, None) {
                layout.assign_replica(shard, None, target);
            }
        }
    }
    let shards = layout.get_shards();
    while balance::improve_balance(&mut layout, shards.clone(), usize::MAX) > 0 {}
    layout.placement
}

/// Returns the next placement, or `None` if nothing should change.
///
/// A plan changes at most one thing per shard, and limits the replicas that are being copied.
pub fn plan_placement(map: &ClusterMap, observation: &Observation) -> Option<Placement> {
    let Observation { dead_nodes, silent_nodes, full_nodes, stalled_nodes, slow_nodes, .. } =
        observation;
    let absent_nodes = silent_nodes | &observation.unreported_nodes;
    let avoided_nodes =
        [&absent_nodes, full_nodes, stalled_nodes, slow_nodes].into_iter().flatten();
    let mut layout =
        Layout::new(map, map.placement.clone(), dead_nodes, avoided_nodes.copied().collect());
    layout.absent_nodes = absent_nodes;
    layout.blocked_links = observation.blocked_links.clone();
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
    let mut layout = Layout::new(map, map.placement.clone(), dead_nodes, avoided_nodes.clone());
    for shard in map.get_assigned_shards(node) {
        let target = layout.find_target(shard, Some(node)).ok_or(NoTargetError { shard, node })?;
        layout.assign_replica(shard, Some(node), target);
    }
    Ok(layout.placement)
}
