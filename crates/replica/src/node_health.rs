//! Finds out whether this node is much slower than its peers, and which of them have fallen silent.
//!
//! Its verdicts only move leaders and start elections, so no answer depends on them. See
//! journal/node-health.md.

mod delay_window;
mod link;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use bursa_protocol::{NodeFault, NodeHealthStatus, NodeId};

use self::delay_window::{DelayWindow, Measurement, ReferenceDelay};
use self::link::{BACKLOG_RESOLUTION, Link};
use crate::context::NodeContext;
use crate::message::{Delays, Health, LinkReport};
use crate::peers::Peers;

/// An outlier's delay exceeds this multiple of the delays of a majority, and its entry in `DELAYS_MIN`.
pub const OUTLIER_FACTOR: u32 = 3;

const DELAYS_MIN: Delays = Delays {
    scheduling: Duration::from_millis(12),
    sync: Duration::from_millis(80),
    round_trip: Duration::from_millis(35),
    backlog: Duration::from_millis(500),
};

/// What a measurement leaves out. Without it, two backlogs just above its resolution would differ by any
/// factor.
const DELAY_OFFSETS: Delays = Delays {
    scheduling: Duration::ZERO,
    sync: Duration::ZERO,
    round_trip: Duration::ZERO,
    backlog: BACKLOG_RESOLUTION,
};

/// Above 40 MB/s, the node's own traffic may explain a slow network, and would follow its leaders.
const BUSY_BYTES_PER_TICK: usize = 4_000_000;

/// A fault ends once no measurement has shown it for this long.
const RECOVERY_DURATION: Duration = Duration::from_secs(3);

/// Some faults show only while a node leads. So one that returns this soon after the node could lead
/// again keeps the leaderships away for a backoff, which doubles each time.
const RELAPSE_WINDOW: Duration = Duration::from_secs(60);
const BACKOFF_MIN: Duration = Duration::from_secs(30);
const BACKOFF_MAX: Duration = Duration::from_secs(600);

/// A peer sends at every tick, and its server does so for it while its core is late.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);

const ISOLATION_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct NodeHealth {
    /// Has the peers that share a shard with this node.
    links: BTreeMap<NodeId, Link>,
    syncs: DelayWindow,
    /// How late the polls were, which the node's own work can cause too.
    poll_delays: DelayWindow,
    cpu_permille: u32,
    traffic_bytes: usize,
    busy_until: Duration,
    /// In the order of [`Delays::to_array`].
    references: [ReferenceDelay; 4],
    reference_delays: Delays,
    sustained_delays: Delays,
    poll_delay_reference: ReferenceDelay,
    usual_poll_delay: Duration,
    /// With the time at which it ends, unless it is measured again.
    fault: Option<(NodeFault, Duration)>,
    has_healthy_majority: bool,
    /// A node that is short of CPU time seems healthy once it has no clients, so after a relapse they stay
    /// away until then. That is no fault to its peers, which may need it to lead.
    unready_until: Duration,
    /// Whether a majority has neither a fault nor a backoff, and so takes those clients.
    has_unavoided_majority: bool,
    isolated_since: Option<Duration>,
    backoff: Duration,
    /// When the node may lead again, if it has ever had to stop.
    avoided_until: Option<Duration>,
}

impl NodeHealth {
    pub fn record_sync(&mut self, latency: Duration, now: Duration) {
        self.syncs.record_delay(latency);
        let [_, sync_reference, ..] = &mut self.references;
        sync_reference.record_sample(latency > DELAYS_MIN.sync, now);
    }

    pub fn record_poll_delay(&mut self, delay: Duration) {
        self.poll_delays.record_delay(delay);
    }

    pub fn record_cpu_usage(&mut self, cpu_permille: u32) {
        self.cpu_permille = cpu_permille.min(1000);
    }

    /// Takes the size of a packet in either direction.
    pub fn record_traffic(&mut self, size_bytes: usize) {
        self.traffic_bytes += size_bytes;
    }

    /// Takes a leader that has stepped down for lack of progress. The cause may be on another node, so
    /// this one reports no fault.
    pub fn record_stall(&mut self, now: Duration) {
        if !self.is_avoided(now) {
            self.backoff = self.compute_backoff(now).max(BACKOFF_MIN);
            self.avoided_until = Some(now + self.backoff);
        }
    }

    pub fn receive_health(&mut self, peer: NodeId, health: &Health, nonce: u64, now: Duration) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.receive_health(health, nonce, now);
        }
    }

    pub fn receive_probe(&mut self, peer: NodeId, process_nonce: u64, sent_at: Duration) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.receive_probe(process_nonce, sent_at);
        }
    }

    pub fn create_link_report(&self, peer: NodeId, context: &NodeContext) -> Option<LinkReport> {
        Some(self.links.get(&peer)?.create_report(&context.peers.get(peer), context.get_time()))
    }

    /// Returns the peers whose link is down, or has yet to come up.
    pub fn list_unreachable_peers(&self) -> Vec<NodeId> {
        self.links.iter().filter_map(|(&node, link)| link.is_down().then_some(node)).collect()
    }

    /// Returns those of them that have been unreachable for seconds.
    pub fn list_blocked_peers(&self) -> Vec<NodeId> {
        self.links.iter().filter_map(|(&node, link)| link.is_blocked().then_some(node)).collect()
    }

    pub fn get_reference_delays(&self) -> Delays {
        self.reference_delays
    }

    /// Whether other nodes should lead this one's shards.
    pub fn is_avoided(&self, now: Duration) -> bool {
        self.avoided_until.is_some_and(|time| now < time)
    }

    pub fn get_fault(&self) -> Option<NodeFault> {
        self.fault.map(|(fault, _)| fault)
    }

    /// Whether the node should get no clients. An outlier keeps them while too few others are healthy.
    pub fn is_unready(&self, now: Duration) -> bool {
        self.is_isolated(now)
            || self.fault.is_some() && self.has_healthy_majority
            || self.is_in_client_backoff(now)
    }

    fn is_in_client_backoff(&self, now: Duration) -> bool {
        now < self.unready_until && self.has_unavoided_majority
    }

    fn is_isolated(&self, now: Duration) -> bool {
        self.isolated_since.is_some_and(|time| now >= time + ISOLATION_TIMEOUT)
    }

    pub fn get_status(&self, now: Duration) -> NodeHealthStatus {
        let Delays { scheduling, sync, round_trip, backlog } = self.sustained_delays;
        let fault =
            self.get_fault().or(self.is_in_client_backoff(now).then_some(NodeFault::SlowCpu));
        NodeHealthStatus {
            fault: self.is_isolated(now).then_some(NodeFault::Isolated).or(fault),
            sync_delay_us: sync.as_micros() as u64,
            network_delay_us: round_trip.max(backlog).as_micros() as u64,
            scheduling_delay_us: scheduling.as_micros() as u64,
        }
    }

    /// Returns each peer that is not known to be down, with the time from which it counts as silent.
    ///
    /// The timeout grows with this node's own delays. It may not have read the peer's packets yet, and
    /// whatever starves it may starve the peer too.
    pub fn list_silence_deadlines(
        &self,
        peers: &Peers,
    ) -> impl Iterator<Item = (NodeId, Duration)> {
        let poll_delay = self.poll_delays.measure_delay().peak.max(2 * self.usual_poll_delay);
        self.links.iter().filter_map(move |(&node, link)| {
            let peer = peers.get(node);
            let last_received =
                peer.last_received.filter(|_| link.is_reporting() && !peer.is_down)?;
            Some((node, last_received + SILENCE_TIMEOUT + poll_delay))
        })
    }

    /// Without `needs_peers`, the node commits alone, and so serves however silent they are.
    pub fn tick(
        &mut self,
        raft_peers: &BTreeSet<NodeId>,
        needs_peers: bool,
        context: &mut NodeContext,
    ) {
        let now = context.get_time();
        self.links.retain(|node, _| raft_peers.contains(node));
        for &node in raft_peers {
            let distance = self.links.entry(node).or_default().shortest_round_trip;
            context.peers.get_mut(node).shortest_round_trip = distance.unwrap_or_default();
        }
        if !context.wal.is_out_of_space {
            self.syncs.record_delay(context.wal.get_busy_duration(now));
        }
        if mem::take(&mut self.traffic_bytes) >= BUSY_BYTES_PER_TICK {
            self.busy_until = now + RECOVERY_DURATION;
        }
        let poll_delay = self.poll_delays.finish_tick();
        // A single pause of this process says nothing about the peers once it is over.
        let usual = Measurement { peak: Duration::ZERO, ..poll_delay };
        self.usual_poll_delay = self.poll_delay_reference.update_delay(usual, now);
        // For its share of CPU time, the thread was late because of its own work.
        let [sustained, peak] = [poll_delay.sustained, poll_delay.peak]
            .map(|delay| delay * (1000 - self.cpu_permille) / 1000);
        let (live_peers, [round_trip, backlog]) = self.measure_links(context);
        let measurements =
            [Measurement { sustained, peak }, self.syncs.finish_tick(), round_trip, backlog];
        self.sustained_delays = measurements.map(|it| it.sustained).into();
        let update_reference =
            |index: usize| self.references[index].update_delay(measurements[index], now);
        self.reference_delays = std::array::from_fn(update_reference).into();

        let is_reachable = |&node: &NodeId| context.peers.get(node).is_reachable(now);
        let is_isolated =
            needs_peers && raft_peers.len() > 1 && !raft_peers.iter().any(is_reachable);
        self.isolated_since = is_isolated.then(|| self.isolated_since.unwrap_or(now));
        let healthy_peers = live_peers.iter().filter(|&&node| !context.peers.get(node).has_fault);
        self.has_healthy_majority = is_majority(healthy_peers.count(), &live_peers);
        let unavoided_peers =
            live_peers.iter().filter(|&&node| !context.peers.get(node).is_avoided);
        self.has_unavoided_majority = is_majority(unavoided_peers.count(), &live_peers);
        // Packet loss silences links for seconds, which must not pass for the end of the fault.
        let is_recent = |&node: &NodeId| {
            context.peers.get(node).last_received.is_some_and(|time| now < time + RECOVERY_DURATION)
        };
        let compared_peers = match self.get_fault() {
            Some(NodeFault::SlowNetwork) => raft_peers.iter().copied().filter(is_recent).collect(),
            _ => live_peers,
        };
        let fault = self.find_fault(measurements, poll_delay.sustained, &compared_peers, now);
        self.update_fault(fault, now);
    }

    /// Returns the peers that are not silent, and the lower median of their links. So a slow peer,
    /// which has one link to this node, does not make it seem slow.
    fn measure_links(&mut self, context: &NodeContext) -> (Vec<NodeId>, [Measurement; 2]) {
        let get_zone = |node: NodeId| context.map.nodes.get(node as usize)?.zone.as_ref();
        let measure_link = |(&node, link): (&NodeId, &mut Link)| {
            let is_in_same_zone =
                get_zone(node).is_some() && get_zone(node) == get_zone(context.node);
            let peer = context.peers.get(node);
            Some((node, link.finish_tick(&peer, is_in_same_zone, context.get_time())?))
        };
        let (nodes, links): (Vec<_>, Vec<_>) =
            self.links.iter_mut().filter_map(measure_link).unzip();
        let measure_median = |index: usize| Measurement {
            sustained: find_lower_median(links.iter().map(|link| link[index].sustained)),
            peak: find_lower_median(links.iter().map(|link| link[index].peak)),
        };
        (nodes, [0, 1].map(measure_median))
    }

    /// A starved node has slow syncs and round trips too, so that cause comes first.
    fn find_fault(
        &self,
        measurements: [Measurement; 4],
        poll_delay: Duration,
        peers: &[NodeId],
        now: Duration,
    ) -> Option<NodeFault> {
        use NodeFault::{SlowCpu, SlowDisk, SlowNetwork};
        let is_outlier = |&(index, fault): &(usize, NodeFault)| {
            // Packet loss shows in some buckets only, so any delay prolongs a known fault. So does
            // half the usual margin, since the peers now have this node's load.
            let Measurement { sustained, peak } = measurements[index];
            let is_known = self.get_fault() == Some(fault);
            let mut delay = if is_known { peak } else { sustained };
            if fault != SlowCpu {
                // A busy core is late at both ends of an append or a round trip.
                delay = delay.saturating_sub(2 * poll_delay);
            }
            let compared_delay = if is_known { delay.max(2 * sustained) } else { delay };
            let is_faster = |node: &&NodeId| {
                let peer_delay = self.links[node].peer_delays.to_array()[index];
                let offset = DELAY_OFFSETS.to_array()[index];
                peer_delay.saturating_add(offset).saturating_mul(OUTLIER_FACTOR)
                    < compared_delay + offset
            };
            // A peer with a fault of its own sets no standard.
            let is_compared = |node: &&NodeId| is_faster(node) || !self.links[node].peer_has_fault;
            let compared_peers = Vec::from_iter(peers.iter().filter(is_compared).copied());
            delay > DELAYS_MIN.to_array()[index]
                && (fault != SlowNetwork || now >= self.busy_until)
                && is_majority(peers.iter().filter(is_faster).count(), &compared_peers)
        };
        let faults = [SlowCpu, SlowDisk, SlowNetwork, SlowNetwork];
        faults.into_iter().enumerate().find(is_outlier).map(|(_, fault)| fault)
    }

    fn update_fault(&mut self, fault: Option<NodeFault>, now: Duration) {
        let Some(fault) = fault else {
            if self.fault.take_if(|(_, end)| now >= *end).is_some() {
                tracing::info!(backoff = ?self.backoff, "the node is no longer slower than its peers");
            }
            return;
        };
        if self.fault.is_none() {
            let (fault, delays) = (fault.get_name(), self.sustained_delays);
            tracing::warn!(fault, ?delays, "the node is much slower than its peers");
        }
        if !self.is_avoided(now) {
            self.backoff = self.compute_backoff(now);
        }
        if fault == NodeFault::SlowCpu {
            self.unready_until = now + self.backoff / 2;
        }
        self.fault = Some((fault, now + RECOVERY_DURATION));
        self.avoided_until = Some(now + RECOVERY_DURATION + self.backoff);
    }

    fn compute_backoff(&self, now: Duration) -> Duration {
        match self.avoided_until.is_some_and(|time| now < time + RELAPSE_WINDOW) {
            true => (2 * self.backoff).clamp(BACKOFF_MIN, BACKOFF_MAX),
            false => Duration::ZERO,
        }
    }
}

/// Whether `peer_count` is a majority of this node and `running_peers`. A dead peer is neither faster
/// nor slower.
fn is_majority(peer_count: usize, running_peers: &[NodeId]) -> bool {
    2 * peer_count > running_peers.len() + 1
}

fn find_lower_median(delays: impl Iterator<Item = Duration>) -> Duration {
    let mut delays = Vec::from_iter(delays);
    delays.sort_unstable();
    delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
