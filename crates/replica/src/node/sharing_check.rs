//! Shows that another node reaches this node's archive store, which the marker cannot: every copy
//! of the store has it. The node writes an object under a new name, and asks its peers to read it.

use std::time::Duration;

use bursa_protocol::{NodeId, NodeInfo, NodeState};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::JobClass;
use crate::context::NodeContext;
use crate::host::Host;
use crate::io::Outcome;
use crate::message::Message;

const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// After a restart of all nodes, confirmations spread by one hop per `QUERY_INTERVAL`.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// One may have a private copy itself, and another an outage.
const QUERIED_PEER_COUNT: usize = 3;

const OVERDUE_ERROR: &str = "no other node has confirmed that it shares this node's store, so \
    nothing is uploaded or evicted; start or remove the nodes that are down";

/// Of one URL. Its result is `NodeContext::is_archive_confirmed`.
#[derive(Default)]
pub struct SharingCheck {
    /// Names the object.
    nonce: Option<u128>,
    write_time: Option<Duration>,
    is_overdue: bool,
    next_query: Duration,
    /// The last peer whose store has the marker and lacks the object.
    denying_peer: Option<NodeId>,
}

impl SharingCheck {
    pub fn get_error(&self) -> Option<String> {
        let denial = self.denying_peer.map(|peer| {
            format!("node {peer} does not find what this node wrote, so one of them has a private copy of the store")
        });
        denial.or(self.is_overdue.then(|| OVERDUE_ERROR.into()))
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

    pub fn record_write(&mut self, nonce: u128, now: Duration) {
        if self.nonce == Some(nonce) {
            self.write_time.get_or_insert(now);
        }
    }

    pub fn send_queries_if_due(&mut self, host: &mut Host) {
        let (now, context) = (host.get_time(), &host.context);
        let pending_since = self.write_time.filter(|_| !context.is_archive_shared());
        self.is_overdue = pending_since.is_some_and(|time| now >= time + CONFIRMATION_TIMEOUT);
        let is_due = pending_since.is_some() && now >= self.next_query;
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

/// Returns the nodes that confirmations start from: the oldest active node, and the next one outside
/// its zone, or else the second oldest. The loss of one node or zone then leaves a trust anchor.
fn select_trust_anchors<'a>(
    members: impl Iterator<Item = (NodeId, &'a NodeInfo)>,
) -> Option<[NodeId; 2]> {
    // A drained node may have no connections.
    let mut active_nodes = members.filter(|(_, info)| info.state == NodeState::Active).peekable();
    let (oldest_node, NodeInfo { zone, .. }) = active_nodes.next()?;
    let fallback_node = active_nodes.peek().map_or(oldest_node, |&(node, _)| node);
    let outside_node = active_nodes.find(|(_, info)| zone.is_none() || info.zone != *zone);
    Some([oldest_node, outside_node.map_or(fallback_node, |(node, _)| node)])
}

fn is_trust_anchor(context: &NodeContext) -> bool {
    select_trust_anchors(context.map.get_members()).is_some_and(|it| it.contains(&context.node))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trust_anchors_are_in_different_zones_if_possible() {
        let select_anchors = |zones: &[Option<&str>], draining_nodes: &[NodeId]| {
            let create_info = |(node, zone): (NodeId, &Option<&str>)| NodeInfo {
                host: String::new(),
                client_port: 0,
                peer_port: 0,
                zone: zone.map(String::from),
                state: match draining_nodes.contains(&node) {
                    true => NodeState::Draining,
                    false => NodeState::Active,
                },
            };
            let nodes: Vec<_> = (0..).zip(zones).map(create_info).collect();
            select_trust_anchors((0..).zip(&nodes))
        };
        let zones = ["a", "a", "b", "b", "c"].map(Some);
        assert_eq!(select_anchors(&zones, &[]), Some([0, 2]));
        assert_eq!(select_anchors(&zones, &[0, 2]), Some([1, 3]));
        assert_eq!(select_anchors(&zones, &[2, 3, 4]), Some([0, 1]));
        assert_eq!(select_anchors(&zones[..1], &[]), Some([0, 0]));
        // Nodes without a zone share no failure domain.
        assert_eq!(select_anchors(&[None, None, Some("a")], &[]), Some([0, 1]));
    }
}
