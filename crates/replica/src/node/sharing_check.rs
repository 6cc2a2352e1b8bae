//! Shows that another node reaches this node's archive store, which the marker cannot: every copy
//! of the store has it. The node writes an object under a new name, and asks its peers to read it.

use std::time::Duration;

use bursa_protocol::{NodeId, NodeState};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::JobClass;
use crate::context::NodeContext;
use crate::host::Host;
use crate::io::Outcome;
use crate::message::Message;

const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// One may have a private copy itself, and another an outage.
const QUERIED_PEER_COUNT: usize = 3;

/// Confirmations start from this many nodes. With one, its loss would stop eviction after a restart.
const TRUST_ANCHOR_COUNT: usize = 2;

/// Of one URL. Its result is `NodeContext::is_archive_confirmed`.
#[derive(Default)]
pub struct SharingCheck {
    /// Names the object.
    nonce: Option<u128>,
    is_written: bool,
    next_query: Duration,
    /// The last peer whose store has the marker and lacks the object.
    denying_peer: Option<NodeId>,
}

impl SharingCheck {
    pub fn get_error(&self) -> Option<String> {
        self.denying_peer.map(|peer| {
            format!("node {peer} does not find what this node wrote, so one of them has a private copy of the store")
        })
    }

    /// Returns the nonce whose object the node's next probe must write.
    pub fn get_pending_nonce(&mut self, host: &mut Host) -> Option<u128> {
        if host.context.is_archive_shared() {
            // The denying peer may have been removed, which leaves no peer to reply.
            self.denying_peer = None;
            return None;
        }
        Some(*self.nonce.get_or_insert_with(|| host.rng.random()))
    }

    pub fn record_write(&mut self, nonce: u128) {
        self.is_written |= self.nonce == Some(nonce);
    }

    pub fn send_queries_if_due(&mut self, host: &mut Host) {
        let (now, context) = (host.get_time(), &host.context);
        let is_due = self.is_written && !context.is_archive_shared() && now >= self.next_query;
        let Some((nonce, config)) = self.nonce.filter(|_| is_due).zip(context.map.archive.as_ref())
        else {
            return;
        };
        let url = config.url.clone();
        let peers = (context.map.get_members().map(|(node, _)| node))
            .filter(|&node| node != context.node && context.peers.get(node).is_reachable(now));
        for peer in peers.choose_multiple(&mut host.rng, QUERIED_PEER_COUNT) {
            self.next_query = now + QUERY_INTERVAL;
            host.send(peer, Message::ArchiveQuery { url: url.clone(), nonce });
        }
    }

    pub fn receive_reply(&mut self, peer: NodeId, nonce: u128, is_found: bool, host: &mut Host) {
        if self.nonce == Some(nonce) {
            host.context.is_archive_confirmed |= is_found;
            self.denying_peer = (!host.context.is_archive_shared()).then_some(peer);
        }
    }
}

/// Whether this node is among the oldest active ones. A drained node may have no connections.
fn is_trust_anchor(context: &NodeContext) -> bool {
    let active_nodes =
        context.map.get_members().filter(|(_, info)| info.state == NodeState::Active);
    active_nodes.take(TRUST_ANCHOR_COUNT).any(|(node, _)| node == context.node)
}

/// Stays silent if this node has another URL, or cannot read its store. Only a trust anchor answers
/// before it is confirmed, or added nodes that share a wrong copy would confirm each other.
pub fn answer_archive_query(peer: NodeId, url: &str, nonce: u128, host: &mut Host) {
    let context = &host.context;
    if context.map.archive.as_ref().is_some_and(|config| config.url == url)
        && (context.is_archive_confirmed || is_trust_anchor(context))
        && let Some(archive) = context.archive.clone()
        && let Some(permit) = context.limits.internal_archive_reads.try_acquire()
    {
        host.run_job(JobClass::Archive, move || {
            let _permit = permit;
            let result = archive.check_marker().and_then(|()| archive.has_shared_probe(nonce));
            Outcome::ArchiveQueried { peer, nonce, is_found: result.ok() }
        });
    }
}
