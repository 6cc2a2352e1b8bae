//! Sends packets, through one queue and one lazily opened connection per link. A peer has one link
//! per lane, and several for the bulk lane.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bursa_api::TokenLease;
use bursa_protocol::{ClusterVersion, NodeId};
use bursa_replica::{Input, Lane, Packet};
use foldhash::HashMap;
use tokio::io::AsyncReadExt;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, interval_at, sleep};

use super::handshake::OutgoingStream;
use super::version_check::find_version_refusal;
use super::{Network, Purpose};
use crate::driver::Event;
use crate::frames::{FrameWriter, WRITE_TIMEOUT};

/// A link drops new packets while it holds this much.
const QUEUED_CONTROL_BYTES_MAX: usize = 1 << 20;
const QUEUED_DATA_BYTES_MAX: usize = 64 << 20;

/// Between machines, four TCP streams carried nearly twice as much as one.
const BULK_LINK_COUNT: usize = 4;

const REDIAL_DELAY_MIN: Duration = Duration::from_millis(2);
const REDIAL_DELAY_MAX: Duration = Duration::from_millis(500);

/// A killed process may close its connections before its listener, which then resets the next attempt.
/// Waiting for a packet after that would delay the elections by up to a tick.
const PROMPT_REDIAL_DELAY_MAX: Duration = Duration::from_millis(32);

/// A connection that sends nothing for a whole interval is closed, so that the number of
/// connections follows the traffic.
const IDLE_INTERVAL: Duration = Duration::from_secs(60);

/// Closing a slow connection loses its packets, whose retransmission then slows the link further.
/// The kernel closes a silent one long before this.
const DATA_WRITE_TIMEOUT: Duration = Duration::from_secs(300);

/// The sending ends of all links. Owned by the core thread.
pub struct Links {
    network: Arc<Network>,
    runtime: Handle,
    /// By peer, lane and index in the lane.
    senders: HashMap<(NodeId, Lane, usize), PacketSender>,
    bulk_packet_counts: HashMap<NodeId, usize>,
}

struct PacketSender {
    packets: mpsc::UnboundedSender<(Packet, usize)>,
    queued_bytes: Arc<AtomicUsize>,
}

impl Links {
    pub fn new(network: Arc<Network>, runtime: Handle) -> Self {
        Self {
            network,
            runtime,
            senders: HashMap::default(),
            bulk_packet_counts: HashMap::default(),
        }
    }

    pub fn get_token_lease(&self) -> &Arc<TokenLease> {
        &self.network.token_lease
    }

    pub fn set_unhealthy_peers(&self, peers: Vec<NodeId>) {
        *self.network.unhealthy_peers.write() = peers;
    }

    pub fn raise_fence(&self, version: ClusterVersion) {
        self.network.dialer.raise_fence(version);
    }

    pub fn send_packet(&mut self, peer: NodeId, lane: Lane, packet: Packet) {
        let index = if lane == Lane::Bulk { self.choose_bulk_link(peer) } else { 0 };
        let sender = self.senders.entry((peer, lane, index)).or_insert_with(|| {
            let (sender, packets) = mpsc::unbounded_channel();
            let queued_bytes = Arc::<AtomicUsize>::default();
            let network = Arc::clone(&self.network);
            let link = Link { network, peer, lane, packets, queued_bytes: queued_bytes.clone() };
            self.network.get_lane_runtime(lane).unwrap_or(&self.runtime).spawn(link.run());
            PacketSender { packets: sender, queued_bytes }
        });
        let bytes_max = match lane {
            Lane::Control => QUEUED_CONTROL_BYTES_MAX,
            Lane::Data | Lane::Large | Lane::Backlog => QUEUED_DATA_BYTES_MAX,
            Lane::Bulk => QUEUED_DATA_BYTES_MAX / BULK_LINK_COUNT,
        };
        if sender.queued_bytes.load(Ordering::Relaxed) < bytes_max {
            let bytes = packet.get_size_hint();
            sender.queued_bytes.fetch_add(bytes, Ordering::Relaxed);
            // The link ends only with the runtime.
            let _ = sender.packets.send((packet, bytes));
        }
    }

    fn choose_bulk_link(&mut self, peer: NodeId) -> usize {
        let packet_count = self.bulk_packet_counts.entry(peer).or_default();
        *packet_count += 1;
        *packet_count % BULK_LINK_COUNT
    }
}

struct Link {
    network: Arc<Network>,
    peer: NodeId,
    lane: Lane,
    packets: mpsc::UnboundedReceiver<(Packet, usize)>,
    queued_bytes: Arc<AtomicUsize>,
}

impl Link {
    async fn run(mut self) {
        while let Some(packet) = self.receive_packet().await {
            let mut first_packet = Some(packet);
            while let Some(stream) = self.connect_with_backoff(&mut first_packet).await {
                let Err(error) = self.write_packets(stream, first_packet.take()).await else {
                    break;
                };
                tracing::debug!(peer = self.peer, lane = ?self.lane, %error, "peer connection lost");
            }
        }
    }

    /// Dials at once, and again whenever there is a new packet and the backoff has passed. The first
    /// attempts of the control lane need no packet, unless they are refused.
    ///
    /// A refused attempt, unlike a closed connection, proves that the peer's process is gone.
    async fn connect_with_backoff(
        &mut self,
        packet: &mut Option<Packet>,
    ) -> Option<OutgoingStream> {
        let (peer, lane) = (self.peer, self.lane);
        let arrival_signal = self.network.get_arrival_signal(peer);
        let mut delay = REDIAL_DELAY_MIN;
        let mut last_error_kind = None;
        loop {
            let arrival = arrival_signal.notified();
            let error = match self.dial_peer().await {
                Ok(stream) => {
                    if last_error_kind.is_some() && lane == Lane::Control {
                        tracing::info!(peer, "connected to peer");
                    }
                    return Some(stream);
                }
                Err(error) => error,
            };
            if let Some(refusal) = find_version_refusal(&error) {
                self.network.inbox.push_event(Event::VersionRefusal(refusal));
            }
            if last_error_kind.replace(error.kind()) != Some(error.kind()) {
                self.report_failure(&error);
            }
            *packet = None;
            while self.take_packet().is_some() {}
            tokio::select! {
                biased;
                // The peer was up in between, so a further refusal is news.
                () = arrival => last_error_kind = None,
                () = sleep(delay.mul_f32(rand::random_range(0.5..1.0))) => {}
            }
            delay = (delay * 2).min(REDIAL_DELAY_MAX);
            let is_refused = error.kind() == io::ErrorKind::ConnectionRefused;
            if lane != Lane::Control || is_refused || delay > PROMPT_REDIAL_DELAY_MAX {
                *packet = Some(self.receive_packet().await?);
            }
        }
    }

    async fn dial_peer(&self) -> io::Result<OutgoingStream> {
        let map = Arc::clone(&self.network.map.borrow());
        if !map.is_member(self.peer) {
            return Err(io::Error::new(io::ErrorKind::NotFound, "it is not in the cluster map"));
        }
        let info = &map.nodes[self.peer as usize];
        self.network.dial_peer(self.peer, info, Purpose::Packets(self.lane)).await
    }

    fn report_failure(&self, error: &io::Error) {
        if self.lane == Lane::Control {
            if error.kind() == io::ErrorKind::ConnectionRefused {
                self.network.inbox.push_event(Event::Input(Input::PeerDown(self.peer)));
            }
            tracing::warn!(peer = self.peer, %error, "cannot connect to peer");
        }
    }

    /// Returns `Ok` when the connection is no longer needed.
    async fn write_packets(
        &mut self,
        stream: OutgoingStream,
        mut packet: Option<Packet>,
    ) -> io::Result<()> {
        let (mut reader, writer) = tokio::io::split(stream);
        let mut writer = FrameWriter::new(writer, get_write_timeout(self.lane));
        let mut idle_checks = interval_at(Instant::now() + IDLE_INTERVAL, IDLE_INTERVAL);
        idle_checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut is_idle = true;
        loop {
            if let Some(packet) = packet.take() {
                writer.write_frames(packet, || self.take_packet()).await?;
                is_idle = false;
            }
            tokio::select! {
                biased;
                next = self.receive_packet() => match next {
                    None => return Ok(()),
                    next => packet = next,
                },
                // The peer sends nothing, so a read ends only when the connection does.
                result = reader.read_u8() => return result.and(Err(io::ErrorKind::InvalidData.into())),
                _ = idle_checks.tick() => if std::mem::replace(&mut is_idle, true) {
                    return Ok(());
                },
            }
        }
    }

    async fn receive_packet(&mut self) -> Option<Packet> {
        self.packets.recv().await.map(|entry| self.release_packet(entry))
    }

    fn take_packet(&mut self) -> Option<Packet> {
        self.packets.try_recv().ok().map(|entry| self.release_packet(entry))
    }

    fn release_packet(&self, (packet, bytes): (Packet, usize)) -> Packet {
        self.queued_bytes.fetch_sub(bytes, Ordering::Relaxed);
        packet
    }
}

fn get_write_timeout(lane: Lane) -> Duration {
    if lane == Lane::Control { WRITE_TIMEOUT } else { DATA_WRITE_TIMEOUT }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::driver::{Batch, NextRounds};
    use crate::peer::test_network::TestCluster;

    #[tokio::test]
    async fn a_peer_whose_listener_outlasts_its_connections_is_reported_without_a_packet() {
        let (cluster, [listener, _, _]) = TestCluster::create().await;
        let network = cluster.create_network(1);
        let (_sender, packets) = mpsc::unbounded_channel();
        let (peer, lane, queued_bytes) = (0, Lane::Control, Arc::default());
        let mut link = Link { network: Arc::clone(&network), peer, lane, packets, queued_bytes };
        tokio::spawn(async move { drop(link.connect_with_backoff(&mut None).await) });
        let connection = listener.accept().await.unwrap();
        drop((listener, connection));

        let (mut batch, deadline) = (Batch::default(), std::time::Instant::now() + WRITE_TIMEOUT);
        let next_rounds = NextRounds { entries: deadline, reads: deadline };
        network.inbox.take_batch(deadline, next_rounds, &mut batch).await;
        assert!(matches!(batch.events[..], [Event::Input(Input::PeerDown(0))]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_of_entries_completes_at_16_kb_per_second() {
        let (writer, mut reader) = tokio::io::duplex(16 << 10);
        tokio::spawn(async move {
            while reader.read_exact(&mut [0; 16 << 10]).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        });
        let mut writer = FrameWriter::new(writer, get_write_timeout(Lane::Large));
        writer.write_frames(vec![0_u8; 2 << 20], || None).await.unwrap();
    }
}
