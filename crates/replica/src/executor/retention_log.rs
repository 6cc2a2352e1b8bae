//! Keeps the nodes that retain a history of the shard in its replicated state, so that `remove-node`
//! knows of them while they are down.

use std::collections::BTreeSet;

use bursa_protocol::NodeId;
use bursa_protocol::wire::encode_value;
use rand::Rng;

use super::ShardExecutor;
use crate::context::NodeContext;
use crate::message::ShardMessage;
use crate::raft_types::{EntryKind, get_node};

impl ShardExecutor {
    /// Returns the logged nodes if this replica leads, and no entry in its log changes them.
    fn get_settled_retaining_nodes(&self) -> Option<&BTreeSet<NodeId>> {
        let mut entries = self.consensus.raft.get_unapplied_entries();
        let is_settled =
            self.get_leader().is_some() && entries.all(|it| it.kind != EntryKind::RetainingNodes);
        self.machine.as_ref().filter(|_| is_settled).map(|machine| &machine.retaining_nodes)
    }

    /// `peer` repeats its request until the entry is applied.
    pub(super) fn log_retention(&mut self, peer: NodeId, nonce: Option<u64>) {
        // An earlier `RetentionEnded` of `peer` may still be on its way.
        self.retention_nonce = self.rng.random();
        let Some(mut nodes) = self.get_settled_retaining_nodes().cloned() else { return };
        if nodes.insert(peer) {
            self.propose_retaining_nodes(&nodes);
        } else if let Some(nonce) = nonce {
            self.output.send(peer, ShardMessage::RetentionLogged { nonce });
        }
    }

    pub(super) fn send_retention_queries(&mut self, context: &NodeContext) {
        for node in self.get_settled_retaining_nodes().cloned().unwrap_or_default() {
            let nonce = self.retention_nonce;
            match context.map.is_member(node) {
                true => self.output.send(node, ShardMessage::RetentionQuery { nonce }),
                false => self.log_retention_end(node, nonce),
            }
        }
    }

    pub(super) fn log_retention_end(&mut self, peer: NodeId, nonce: u64) {
        if let Some(mut nodes) = self.get_settled_retaining_nodes().cloned()
            && (nonce == self.retention_nonce || peer == get_node(self.consensus.raft.get_id()))
            && nodes.remove(&peer)
        {
            self.propose_retaining_nodes(&nodes);
        }
    }

    fn propose_retaining_nodes(&mut self, nodes: &BTreeSet<NodeId>) {
        let mut data = Vec::new();
        encode_value(nodes, &mut data);
        self.consensus.raft.propose_retaining_nodes(data);
    }
}
