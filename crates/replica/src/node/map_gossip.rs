//! Sends the node's cluster map to its peers, and stores it.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{CLUSTER_MAP_SHARD, ClusterMap, DIRECT_NODE_COUNT_MAX, NodeId, RequestError};
use bursa_storage::StorageError;

use super::Node;
use super::genesis::check_genesis;
use super::open::write_map;
use crate::JobClass;
use crate::io::Outcome;
use crate::message::Message;
use crate::node_map::{MapSource, MapState, MapSummary, NodeMap};
use crate::write_failures::WriteFailures;

const MAP_SEND_INTERVAL: Duration = Duration::from_millis(500);

pub struct MapGossip {
    /// The map that was last pushed to the Raft peers.
    pushed: MapSummary,
    stored: Option<NodeMap>,
    /// The map whose write is in progress.
    writing: Option<NodeMap>,
    pub write_failures: WriteFailures,
}

impl MapGossip {
    pub fn new(current: &NodeMap, stored: Option<NodeMap>) -> Self {
        let write_failures = WriteFailures::default();
        Self { pushed: current.get_summary(), stored, writing: None, write_failures }
    }
}

impl Node {
    pub(super) fn receive_map(&mut self, peer: NodeId, map: Arc<ClusterMap>, is_verified: bool) {
        let own = self.services.context.node_map.get_own();
        if let Err(error) = check_genesis(own, &map) {
            // An empty node has only its cluster.json, and any other has checked that against its state.
            if !self.is_map_confirmed() && is_verified && map.cluster_id == own.cluster_id {
                self.fatal_error = Some(error.into());
            }
            return;
        }
        let source = if is_verified { MapSource::Verified } else { MapSource::UnverifiedPeer };
        self.services.adopt_map(&map, source);
        // The sender may share no shard with this node, and would wait for a random exchange.
        if is_verified && *self.services.context.node_map.get_own() != map {
            self.send_map_if_needed(peer, NodeMap::new(map, MapState::Verified).get_summary());
        }
    }

    /// A node that was added before this one may run on a map that does not list this node, as after
    /// the loss of its disk. It then receives this node's packets, but has no address to answer to.
    pub(super) fn send_map_if_silent(&mut self, peer: NodeId) {
        let context = &self.services.context;
        if peer < context.node && !context.peers.get(peer).is_reachable(context.get_time()) {
            self.send_map_if_needed(peer, MapSummary::default());
        }
    }

    /// Passes a new map on at once, so that a token works everywhere as soon as it is created.
    pub(super) fn push_map(&mut self) {
        let node_map = &self.services.context.node_map;
        let Some(map) = node_map.get_verified() else { return };
        if self.map_gossip.pushed == node_map.get_summary() {
            return;
        }
        self.map_gossip.pushed = node_map.get_summary();
        // A large cluster has its grid to reach the nodes that share no shard with this one.
        let is_broadcast = self.replicas.contains_key(&CLUSTER_MAP_SHARD)
            && map.get_members().count() <= DIRECT_NODE_COUNT_MAX;
        for (peer, _) in map.clone().get_members() {
            if is_broadcast || self.raft_peers.contains(&peer) {
                self.send_map(peer);
            }
        }
    }

    pub(super) fn send_map_if_needed(&mut self, peer: NodeId, peer_map: MapSummary) {
        let (now, context) = (self.services.get_time(), &mut self.services.context);
        if context.node_map.is_needed_by(peer_map)
            && context.map.is_member(peer)
            && now >= context.peers.get(peer).next_map_send
        {
            context.peers.get_mut(peer).next_map_send = now + MAP_SEND_INTERVAL;
            self.send_map(peer);
        }
    }

    fn send_map(&mut self, peer: NodeId) {
        let node_map = &self.services.context.node_map;
        let (map, is_verified) = (node_map.get_own().clone(), node_map.get_verified().is_some());
        self.services.send(peer, Message::ClusterMap { map, is_verified });
    }

    /// An initial map is not stored, since a restart admits clients by a stored one.
    pub(super) fn store_map(&mut self) {
        let (context, gossip) = (&self.services.context, &mut self.map_gossip);
        let current = &context.node_map;
        if current.get_state() == MapState::Initial
            || gossip.writing.is_some()
            || gossip.stored.as_ref().is_some_and(|it| it.get_summary() == current.get_summary())
        {
            return;
        }
        gossip.writing = Some(current.clone());
        let (disk, map) = (context.store.disk.clone(), current.get_own().clone());
        let verified_nonce = current.get_verified().map(|_| context.wal_nonce);
        self.services.run_job(JobClass::Background, move || {
            Outcome::MapFileWritten(write_map(&*disk, map, verified_nonce))
        });
    }

    pub(super) fn complete_map_write(&mut self, result: Result<(), StorageError>) {
        let gossip = &mut self.map_gossip;
        let written = gossip.writing.take();
        match result {
            Ok(()) => {
                gossip.stored = written;
                gossip.write_failures.clear();
            }
            Err(error) => {
                tracing::warn!(%error, "writing the cluster map failed");
                gossip.write_failures.record_failure(self.services.get_time());
            }
        }
    }

    /// Succeeds if the node refuses the token with `digest`, also after a restart.
    pub(super) fn check_revocation(&self, digest: &[u8; 32]) -> Result<(), RequestError> {
        let stored_map = self.map_gossip.stored.as_ref().and_then(NodeMap::get_verified);
        match stored_map.is_some_and(|map| map.is_revoked(digest)) {
            true => Ok(()),
            false => Err(RequestError::Unavailable("the revocation is not stored yet".into())),
        }
    }
}
