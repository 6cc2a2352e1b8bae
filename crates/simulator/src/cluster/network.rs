//! Decides whether and when a packet arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::time::Duration;

use bursa_protocol::{NodeId, ShardId};
use bursa_replica::Lane;
use rand::Rng;
use rand::rngs::StdRng;

use super::costs::SerialResource;
use super::draw_delay;

/// The longest extra delay of a reordered or duplicated packet.
const REORDER_DELAY_MAX: Duration = Duration::from_secs(2);

/// Linux's lowest. It doubles with each further loss.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const RETRANSMISSIONS_MAX: u32 = 4;

pub struct Network {
    pub latency: RangeInclusive<Duration>,
    pub faults: PacketFaults,
    /// Added to the latency of messages between shards, but not to that of Raft.
    pub pair_message_delay: Duration,
    /// Drops the messages between shards, but not those of Raft.
    pub drops_pair_messages: bool,
    /// Only the control connections of this node carry its packets, as with too small a path MTU.
    pub control_only_sender: Option<NodeId>,
    /// The same for the packets to this node.
    pub control_only_receiver: Option<NodeId>,
    /// The same for single links, as (sender, receiver).
    pub control_only_links: BTreeSet<(NodeId, NodeId)>,
    /// Replaces the cost model's bytes per second on single links, as (sender, receiver).
    pub link_bandwidths: BTreeMap<(NodeId, NodeId), NonZeroU64>,
    /// Added to the latency of single links, as (sender, receiver).
    pub link_delays: BTreeMap<(NodeId, NodeId), Duration>,
    /// By node, a fault of all its links in both directions.
    pub slow_links: BTreeMap<NodeId, SlowLink>,
    /// The sender, shard and term of every vote request so far.
    pub vote_requests: BTreeSet<(NodeId, ShardId, u64)>,
    /// The blocked links whose sender's connections are refused, as (sender, receiver).
    pub rejecting_links: BTreeSet<(NodeId, NodeId)>,
    /// Directed, as (sender, receiver).
    blocked_links: BTreeSet<(NodeId, NodeId)>,
    /// The last arrival on each connection, which delivers in order.
    last_arrivals: BTreeMap<(NodeId, NodeId, Lane), Duration>,
    transmitters: BTreeMap<(NodeId, NodeId, Lane), SerialResource>,
    pub(super) sent_bytes: BTreeMap<(NodeId, NodeId, Lane), u64>,
}

/// Probabilities per packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct PacketFaults {
    pub loss: f64,
    pub duplication: f64,
    pub reordering: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SlowLink {
    pub delay: Duration,
    /// As with TCP, a lost packet is retransmitted, and delays those behind it.
    pub loss: f64,
}

pub enum Delivery {
    Lost,
    InOrder(Duration),
    Reordered(Duration),
    Duplicated(Duration, Duration),
}

impl Network {
    pub(super) fn new(latency: RangeInclusive<Duration>) -> Self {
        Self {
            latency,
            faults: PacketFaults::default(),
            pair_message_delay: Duration::ZERO,
            drops_pair_messages: false,
            control_only_sender: None,
            control_only_receiver: None,
            control_only_links: BTreeSet::new(),
            link_bandwidths: BTreeMap::new(),
            link_delays: BTreeMap::new(),
            slow_links: BTreeMap::new(),
            vote_requests: BTreeSet::new(),
            rejecting_links: BTreeSet::new(),
            blocked_links: BTreeSet::new(),
            last_arrivals: BTreeMap::new(),
            transmitters: BTreeMap::new(),
            sent_bytes: BTreeMap::new(),
        }
    }

    pub fn set_blocked(&mut self, sender: NodeId, receiver: NodeId, is_blocked: bool) {
        if is_blocked {
            self.blocked_links.insert((sender, receiver));
        } else {
            self.blocked_links.remove(&(sender, receiver));
        }
    }

    pub fn is_blocked(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.blocked_links.contains(&(sender, receiver))
    }

    pub fn clear_faults(&mut self) {
        self.control_only_sender = None;
        self.control_only_receiver = None;
        self.control_only_links.clear();
        self.blocked_links.clear();
        self.rejecting_links.clear();
        self.slow_links.clear();
        self.faults = PacketFaults::default();
        self.drops_pair_messages = false;
    }

    /// Returns the number of directed node pairs that have exchanged a packet.
    pub fn get_link_count(&self) -> usize {
        let links = self.last_arrivals.keys().map(|&(sender, receiver, _)| (sender, receiver));
        links.collect::<BTreeSet<_>>().len()
    }

    pub fn get_sent_bytes(&self, sender: NodeId, receiver: NodeId, lane: Lane) -> u64 {
        self.sent_bytes.get(&(sender, receiver, lane)).copied().unwrap_or(0)
    }

    pub(super) fn has_control_connection(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.last_arrivals.contains_key(&(sender, receiver, Lane::Control))
    }

    pub(super) fn draw_latency(&self, rng: &mut StdRng) -> Duration {
        rng.random_range(self.latency.clone())
    }

    /// Returns when a packet that occupies `connection` for `duration` has left its sender.
    pub(super) fn transmit_packet(
        &mut self,
        connection: (NodeId, NodeId, Lane),
        duration: Duration,
        now: Duration,
    ) -> Duration {
        if duration.is_zero() {
            return now;
        }
        self.transmitters.entry(connection).or_default().schedule_work(duration, now)
    }

    pub(super) fn draw_delivery(
        &mut self,
        connection @ (sender, receiver, lane): (NodeId, NodeId, Lane),
        now: Duration,
        rng: &mut StdRng,
    ) -> Delivery {
        let is_lane_blocked = lane != Lane::Control
            && (self.control_only_sender == Some(sender)
                || self.control_only_receiver == Some(receiver)
                || self.control_only_links.contains(&(sender, receiver)));
        if self.is_blocked(sender, receiver) || is_lane_blocked || rng.random_bool(self.faults.loss)
        {
            return Delivery::Lost;
        }
        let mut arrival = now + self.draw_latency(rng);
        arrival += self.link_delays.get(&(sender, receiver)).copied().unwrap_or_default();
        for link in [sender, receiver].iter().filter_map(|node| self.slow_links.get(node)) {
            let losses = (0..RETRANSMISSIONS_MAX).take_while(|_| rng.random_bool(link.loss));
            arrival += link.delay + RETRANSMISSION_TIMEOUT * ((1 << losses.count()) - 1);
        }
        if rng.random_bool(self.faults.reordering) {
            return Delivery::Reordered(arrival + draw_delay(REORDER_DELAY_MAX, rng));
        }
        let last_arrival = self.last_arrivals.entry(connection).or_default();
        *last_arrival = arrival.max(*last_arrival);
        if rng.random_bool(self.faults.duplication) {
            return Delivery::Duplicated(
                *last_arrival,
                arrival + draw_delay(REORDER_DELAY_MAX, rng),
            );
        }
        Delivery::InOrder(*last_arrival)
    }
}
