//! Each node's view of its links to the nodes that share a shard with it.

use serde::{Deserialize, Serialize};

use crate::{Extension, NodeId, NodeStatus};

/// The peers with which a node cannot exchange packets in both directions, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreachablePeers(pub Vec<NodeId>);

impl Extension for UnreachablePeers {
    const TAG: u32 = 508;
}

impl NodeStatus {
    pub fn list_unreachable_peers(&self) -> Vec<NodeId> {
        self.extensions.get::<UnreachablePeers>().ok().flatten().unwrap_or_default().0
    }
}

/// Names the link between two nodes, whichever end reports it.
pub fn get_link_key(node: NodeId, peer: NodeId) -> [NodeId; 2] {
    [node.min(peer), node.max(peer)]
}
