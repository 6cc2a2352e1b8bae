//! Accepts peer connections, and feeds their packets to the core.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bursa_protocol::{ClusterVersion, NodeId};
use bursa_replica::{Input, Lane, PACKET_BYTES_MAX};
use tokio::net::{TcpListener, TcpStream};

use super::handshake::IncomingStream;
use super::{Network, Purpose, is_removed};
use crate::bootstrap::Bootstrap;
use crate::clients::{ClientThreads, Principal, Sessions};
use crate::connection_table::{ConnectionSlot, ConnectionTable};
use crate::driver::Event;
use crate::frames::FrameReader;
use crate::socket::accept_connection;

/// The memory of a queued packet beyond its encoded size.
const PACKET_OVERHEAD_BYTES: usize = 256;

/// Each report wakes the core, and a fast link splits thousands of packets per second.
const PARTIAL_PACKET_REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// `handshakes` limits the connections that have not authenticated yet.
/// Gateway connections are served on `client_threads`, so that they cannot delay packets.
pub async fn serve_peers(
    listener: TcpListener,
    network: Arc<Network>,
    sessions: Arc<Sessions>,
    handshakes: Arc<ConnectionTable>,
    client_threads: Arc<ClientThreads>,
    bootstrap: Arc<Bootstrap>,
) {
    let acceptor = Arc::new(Acceptor { network, sessions, client_threads, bootstrap });
    loop {
        let (socket, address) = accept_connection(&listener).await;
        let slot =
            handshakes.admit_connection(acceptor.sessions.get_budget().add_connection()).await;
        let acceptor = Arc::clone(&acceptor);
        tokio::spawn(async move {
            match acceptor.serve_connection(socket, slot).await {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!(%address, %error, "invalid data on the peer port");
                }
                Err(error) => tracing::debug!(%address, %error, "incoming peer connection ended"),
                Ok(()) => {}
            }
        });
    }
}

struct Acceptor {
    network: Arc<Network>,
    sessions: Arc<Sessions>,
    client_threads: Arc<ClientThreads>,
    bootstrap: Arc<Bootstrap>,
}

impl Acceptor {
    async fn serve_connection(
        &self,
        socket: TcpStream,
        handshake_slot: ConnectionSlot,
    ) -> io::Result<()> {
        let handshake =
            handshake_slot.connection.run_until_evicted(self.network.accept_peer(socket));
        let (peer, process_id, purpose, mut stream) =
            handshake.await.ok_or(io::ErrorKind::ConnectionAborted)??;
        let memory = handshake_slot.connection.get_memory();
        drop(handshake_slot);
        // A node checks the versions before it listens.
        if !matches!(purpose, Purpose::VersionCheck | Purpose::Bootstrap) {
            self.network.get_arrival_signal(peer).notify_waiters();
        }
        match purpose {
            Purpose::Packets(lane) => {
                let receiver = Arc::clone(&self.network).receive_packets(
                    peer,
                    process_id,
                    lane,
                    stream,
                    Arc::clone(&self.bootstrap),
                );
                match self.network.get_lane_runtime(lane) {
                    Some(runtime) => runtime.spawn(receiver).await?,
                    None => receiver.await,
                }
            }
            Purpose::IdentityCheck | Purpose::VersionCheck => Ok(()),
            Purpose::Bootstrap => Arc::clone(&self.bootstrap).serve_request(stream).await,
            Purpose::Tunnel => {
                let network = Arc::clone(&self.network);
                let tunnel = async move {
                    stream.get_mut().0.get_mut().move_to_current_runtime()?;
                    network.serve_tunnel(peer, stream).await
                };
                self.client_threads.select_peer_runtime().spawn(tunnel).await?
            }
            Purpose::Gateway => {
                let sessions = Arc::clone(&self.sessions);
                let session = async move {
                    stream.get_mut().0.get_mut().move_to_current_runtime()?;
                    // The fence keeps out a node that cannot decode the active version.
                    let version = ClusterVersion::LATEST;
                    sessions.serve_stream(Principal::Node(peer), version, memory, stream).await;
                    Ok(())
                };
                self.client_threads.select_peer_runtime().spawn(session).await?
            }
        }
    }
}

impl Network {
    async fn receive_packets(
        self: Arc<Self>,
        peer: NodeId,
        process_id: u64,
        lane: Lane,
        stream: IncomingStream,
        bootstrap: Arc<Bootstrap>,
    ) -> io::Result<()> {
        let (budget, budget_bytes) = self.get_receive_budget(lane);
        let mut reader = FrameReader::new(stream, PACKET_BYTES_MAX);
        let processes = self.get_processes(peer);
        let mut next_report = Instant::now();
        // TLS yields whole records, and only a write above their 16 KiB splits a frame.
        let mut report_partial_packet = || {
            if lane != Lane::Control && Instant::now() >= next_report {
                next_report = Instant::now() + PARTIAL_PACKET_REPORT_INTERVAL;
                self.inbox.push_event(Event::Input(Input::PartialPacket { peer, lane }));
            }
        };
        loop {
            let (packet, length) = reader.read_frame(&mut report_partial_packet).await?;
            if is_removed(&self.map.borrow(), peer)
                || !self.can_receive_from(peer, &processes, process_id)
            {
                return Ok(());
            }
            if bootstrap.is_prepared() {
                continue;
            }
            let bytes = budget_bytes.min(length + PACKET_OVERHEAD_BYTES) as u32;
            let permit = Arc::clone(budget).acquire_many_owned(bytes).await;
            let permit = permit.expect("the semaphore is never closed");
            self.inbox.push_event(Event::Packet(Input::Packet { peer, packet }, permit));
        }
    }
}
