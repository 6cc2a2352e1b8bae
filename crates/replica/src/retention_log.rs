//! Keeps the nodes that retain a history of the shard in its replicated state, so that `remove-node`
//! knows of them while they are down.

use std::collections::BTreeSet;

use bursa_protocol::NodeId;
use bursa_protocol::wire::encode_value;
use rand::Rng;

use crate::context::NodeContext;
use crate::local_replica::LocalReplica;
use crate::message::ShardMessage;
use crate::raft_types::{EntryKind, get_node};

pub struct RetentionLog {
    /// Tells a current `RetentionEnded` from a delayed one.
    nonce: u64,
}

impl RetentionLog {
    pub fn new(nonce: u64) -> Self {
        Self { nonce }
    }

    /// `peer` repeats its request until the entry is applied.
    pub fn log_retention(&mut self, replica: &mut LocalReplica, peer: NodeId, nonce: Option<u64>) {
        // An earlier `RetentionEnded` of `peer` may still be on its way.
        self.nonce = replica.rng.random();
        let Some(mut nodes) = get_settled_retaining_nodes(replica).cloned() else { return };
        if nodes.insert(peer) {
            propose_retaining_nodes(replica, &nodes);
        } else if let Some(nonce) = nonce {
            replica.output.send(peer, ShardMessage::RetentionLogged { nonce });
        }
    }

    pub fn send_retention_queries(&mut self, replica: &mut LocalReplica, context: &NodeContext) {
        for node in get_settled_retaining_nodes(replica).cloned().unwrap_or_default() {
            let nonce = self.nonce;
            match context.map.is_member(node) {
                true => replica.output.send(node, ShardMessage::RetentionQuery { nonce }),
                false => self.log_retention_end(replica, node, nonce),
            }
        }
    }

    pub fn log_retention_end(&mut self, replica: &mut LocalReplica, peer: NodeId, nonce: u64) {
        if let Some(mut nodes) = get_settled_retaining_nodes(replica).cloned()
            && (nonce == self.nonce || peer == get_node(replica.consensus.raft.get_id()))
            && nodes.remove(&peer)
        {
            propose_retaining_nodes(replica, &nodes);
        }
    }
}

/// Returns the logged nodes if this replica leads, and no entry in its log changes them.
fn get_settled_retaining_nodes(replica: &LocalReplica) -> Option<&BTreeSet<NodeId>> {
    let mut entries = replica.consensus.raft.get_unapplied_entries();
    let is_settled =
        replica.get_leader().is_some() && entries.all(|it| it.kind != EntryKind::RetainingNodes);
    replica.machine.as_ref().filter(|_| is_settled).map(|machine| &machine.retaining_nodes)
}

fn propose_retaining_nodes(replica: &mut LocalReplica, nodes: &BTreeSet<NodeId>) {
    let mut data = Vec::new();
    encode_value(nodes, &mut data);
    replica.consensus.raft.propose_retaining_nodes(data);
}
