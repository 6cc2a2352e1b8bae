//! What this node has recently heard from other nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_protocol::{IdIndexState, NodeId, ShardId};

use crate::Lane;
use crate::longest_stall::LongestStall;
use crate::message::Health;

/// A peer that sent nothing for this long counts as unreachable.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(1200);

/// Packets that a dead peer left on its other lane may arrive for this long.
const DRAIN_TIME: Duration = Duration::from_millis(500);

/// A peer that became unfit twice within this time is flapping.
const FLAPPING_WINDOW: Duration = Duration::from_secs(300);

#[derive(Clone, Default)]
pub struct Peers {
    /// Indexed by node, and grown on demand.
    peers: Vec<Peer>,
    /// Has only the nodes with an id index that is not complete.
    id_indexes: BTreeMap<NodeId, Vec<(ShardId, IdIndexState)>>,
}

#[derive(Clone, Copy, Default)]
pub struct Peer {
    pub last_received: Option<Duration>,
    pub last_sent: Duration,
    /// That of its last health message.
    pub process_nonce: Option<u64>,
    pub next_map_send: Duration,
    /// Its connection closed, and it has shown no sign of life since.
    pub is_down: bool,
    down_at: Duration,
    pub disk_full: bool,
    pub is_congested: bool,
    pub append_latency: Duration,
    /// When a part of a snapshot or a segment last arrived from it.
    pub last_part_received: Duration,
    /// When bytes of an incomplete part last did.
    pub last_partial_part_received: Option<Duration>,
    /// The same for any packet on [`Lane::Data`], which receipts take.
    pub last_partial_data_received: Option<Duration>,
    /// The number of [`crate::Input::PartialPacket`]s from it. It grows while a slow link delivers.
    pub partial_packet_count: u64,
    can_lead_since: Option<Duration>,
    locally_fit_since: Option<Duration>,
    locally_unfit_since: Option<Duration>,
    /// Of the times for which it was reachable but not locally fit, including the current one.
    pub longest_stall: LongestStall,
    /// The last two times that it became unfit to lead, the earlier one first.
    unfit_times: [Option<Duration>; 2],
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
        peer.append_latency = health.append_latency;
        let can_lead = health.is_locally_fit && !health.is_awaiting_replication;
        if peer.can_lead_since.is_some() && !can_lead {
            peer.unfit_times = [peer.unfit_times[1], Some(now)];
        }
        peer.can_lead_since = can_lead.then(|| peer.can_lead_since.unwrap_or(now));
        peer.locally_fit_since =
            health.is_locally_fit.then(|| peer.locally_fit_since.unwrap_or(now));
        peer.locally_unfit_since =
            (!health.is_locally_fit).then(|| peer.locally_unfit_since.unwrap_or(now));
        if let Some(start) = peer.locally_unfit_since {
            peer.longest_stall.record_stall(start, now);
        }
        match health.id_indexes.is_empty() {
            true => self.id_indexes.remove(&node),
            false => self.id_indexes.insert(node, health.id_indexes),
        };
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
            self.locally_unfit_since = None;
        }
        self.is_down &= now < self.down_at + DRAIN_TIME;
        self.last_received = Some(now);
    }

    pub fn record_partial_packet(&mut self, lane: Lane, now: Duration) {
        self.partial_packet_count += 1;
        match lane {
            Lane::Bulk => self.last_partial_part_received = Some(now),
            Lane::Data => self.last_partial_data_received = Some(now),
            _ => {}
        }
    }

    pub fn is_reachable(&self, now: Duration) -> bool {
        !self.is_down && self.last_received.is_some_and(|time| now < time + SILENCE_TIMEOUT)
    }

    pub fn is_flapping(&self, now: Duration) -> bool {
        self.unfit_times[0].is_some_and(|time| now < time + FLAPPING_WINDOW)
    }

    /// Whether the peer has been fit to lead for at least `duration`.
    pub fn can_lead_for(&self, duration: Duration, now: Duration) -> bool {
        self.is_reachable(now) && self.can_lead_since.is_some_and(|time| now >= time + duration)
    }

    /// Like [`Self::can_lead_for`], but ignores missing appends and snapshot downloads.
    pub fn is_locally_fit_for(&self, duration: Duration, now: Duration) -> bool {
        self.is_reachable(now) && self.locally_fit_since.is_some_and(|time| now >= time + duration)
    }
}
