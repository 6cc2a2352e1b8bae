//! What this node has recently heard from other nodes.

pub mod clock_estimates;

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use bursa_ledger::StateSize;
use bursa_protocol::{IdIndexState, NodeId, ShardId};

use self::clock_estimates::ClockEstimates;
use crate::Lane;
use crate::message::Health;

/// A peer that sent nothing for this long counts as unreachable.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1200);

/// Packets that a dead peer left on its other lane may arrive for this long.
const DRAIN_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct Peers {
    pub clocks: ClockEstimates,
    /// Indexed by node, and grown on demand.
    peers: Vec<Peer>,
    /// Has only the nodes with an id index that is not complete.
    id_indexes: BTreeMap<NodeId, Vec<(ShardId, IdIndexState)>>,
    /// Has only the nodes that cannot reach some peer, this one included.
    unreachable_peers: BTreeMap<NodeId, Vec<NodeId>>,
}

#[derive(Clone, Copy, Default)]
pub struct Peer {
    pub last_received: Option<Duration>,
    pub last_sent: Duration,
    /// That of its last health message.
    pub process_nonce: Option<u64>,
    pub next_map_send: Duration,
    /// Its connection closed or it fell silent, and it has shown no sign of life since.
    pub is_down: bool,
    down_at: Duration,
    pub disk_full: bool,
    /// Absent until it has reported it.
    pub free_state: Option<StateSize>,
    pub is_congested: bool,
    pub has_fault: bool,
    pub is_avoided: bool,
    /// See [`crate::message::Delays::sync`].
    pub sync_delay: Duration,
    pub shortest_round_trip: Duration,
    /// When a part of a snapshot or a segment last arrived from it.
    pub last_part_received: Duration,
    /// When bytes of an incomplete part last did.
    pub last_partial_part_received: Option<Duration>,
    /// The number of [`crate::Input::PartialPacket`]s from it. It grows while a slow link delivers.
    pub partial_packet_count: u64,
    /// When it last reported that parts of this node's packets had arrived, and their count.
    pub last_delivery: Option<Duration>,
    delivered_part_count: u64,
    can_lead_since: Option<Duration>,
    locally_fit_since: Option<Duration>,
}

impl Peers {
    pub fn get(&self, node: NodeId) -> Peer {
        self.peers.get(node as usize).copied().unwrap_or_default()
    }

    pub fn get_mut(&mut self, node: NodeId) -> &mut Peer {
        let index = node as usize;
        if index >= self.peers.len() {
            self.peers.resize(index + 1, Peer::default());
        }
        &mut self.peers[index]
    }

    pub fn record_health(&mut self, node: NodeId, health: Health, now: Duration) {
        let peer = self.get_mut(node);
        peer.is_down = false;
        peer.process_nonce = Some(health.process_nonce);
        peer.disk_full = health.disk_full;
        peer.is_congested = health.is_congested;
        (peer.has_fault, peer.is_avoided) = (health.has_fault, health.is_avoided);
        peer.sync_delay = health.delays.sync;
        if let Some(report) = health.link
            && mem::replace(&mut peer.delivered_part_count, report.partial_packet_count)
                < report.partial_packet_count
        {
            peer.last_delivery = Some(now);
        }
        let can_lead = health.is_locally_fit && !health.is_receiving_snapshot && !health.has_fault;
        peer.can_lead_since = can_lead.then(|| peer.can_lead_since.unwrap_or(now));
        peer.locally_fit_since =
            health.is_locally_fit.then(|| peer.locally_fit_since.unwrap_or(now));
        match health.id_indexes.is_empty() {
            true => self.id_indexes.remove(&node),
            false => self.id_indexes.insert(node, health.id_indexes),
        };
        self.unreachable_peers.remove(&node);
    }

    pub fn record_unreachable_peers(&mut self, node: NodeId, peers: Vec<NodeId>) {
        match peers.is_empty() {
            true => self.unreachable_peers.remove(&node),
            false => self.unreachable_peers.insert(node, peers),
        };
    }

    /// Whether `node` last reported no problem with its link to `peer`, which shares a shard with it.
    pub fn can_reach(&self, node: NodeId, peer: NodeId) -> bool {
        self.unreachable_peers.get(&node).is_none_or(|peers| !peers.contains(&peer))
    }

    pub fn get_id_index_state(&self, node: NodeId, shard: ShardId) -> IdIndexState {
        let mut states = self.id_indexes.get(&node).into_iter().flatten();
        states.find(|state| state.0 == shard).map_or(IdIndexState::Complete, |state| state.1)
    }
}

impl Peer {
    pub fn record_down(&mut self, now: Duration) {
        (self.is_down, self.down_at) = (true, now);
    }

    pub fn record_packet(&mut self, now: Duration) {
        if !self.is_reachable(now) {
            (self.can_lead_since, self.locally_fit_since) = (None, None);
        }
        self.is_down &= now < self.down_at + DRAIN_TIME;
        self.last_received = Some(now);
    }

    pub fn record_partial_packet(&mut self, lane: Lane, now: Duration) {
        self.partial_packet_count += 1;
        if lane == Lane::Bulk {
            self.last_partial_part_received = Some(now);
        }
    }

    pub fn is_reachable(&self, now: Duration) -> bool {
        !self.is_down && self.last_received.is_some_and(|time| now < time + SILENCE_TIMEOUT)
    }

    /// Whether the peer has been fit to lead for at least `duration`.
    pub fn can_lead_for(&self, duration: Duration, now: Duration) -> bool {
        self.is_reachable(now) && self.can_lead_since.is_some_and(|time| now >= time + duration)
    }

    /// Like [`Self::can_lead_for`], but ignores snapshot downloads and a fault.
    pub fn is_locally_fit_for(&self, duration: Duration, now: Duration) -> bool {
        self.is_reachable(now) && self.locally_fit_since.is_some_and(|time| now >= time + duration)
    }
}
