//! Chooses the nodes that remember how far this node's disk has come.

use std::collections::BTreeSet;

use bursa_protocol::NodeId;

use crate::context::NodeContext;

/// Returns `raft_peers`, and the next other members in the order of their ids. In a relayed cluster
/// those are grid neighbors, so that they need no further connection.
pub fn choose_witnesses(raft_peers: &BTreeSet<NodeId>, context: &NodeContext) -> BTreeSet<NodeId> {
    let (node, paths) = (context.node, &context.router.paths);
    let others = (node + 1..context.map.nodes.len() as NodeId).chain(0..node).filter(|&other| {
        context.map.is_member(other)
            && !raft_peers.contains(&other)
            && (!paths.is_relayed() || paths.is_neighbor(other))
    });
    let raft_peers = raft_peers.iter().copied();
    let raft_peers = raft_peers.filter(|&peer| peer != node && context.map.is_member(peer));
    others.take(context.options.outside_witness_count).chain(raft_peers).collect()
}
