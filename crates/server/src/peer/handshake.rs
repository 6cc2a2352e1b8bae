//! Opens a peer connection: TCP, then TLS, then a request and a one-byte verdict.
//!
//! The request is three little-endian `u32` values: protocol version, node id and purpose. A
//! `u64` follows: the id of the dialing process. That of the accepting process follows [`ACCEPTED`].

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bursa_protocol::{NodeId, NodeInfo};
use bursa_replica::{Lane, PEER_PROTOCOL_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, client, server};

use super::partition::{Partition, PeerSocket};
use super::{Network, is_removed};
use crate::socket::{READ_BUFFER_BYTES, configure_stream};
use crate::tls::{TLS_BUFFER_BYTES_MAX, get_server_name, verify_identity};

/// A new attempt sends its SYN sooner than the kernel would repeat the old one.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// After a longer outage, a new connection resumes sooner than TCP's retransmission backoff.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// A gateway connection may exert backpressure for a while, and its client has its own watchdog.
const GATEWAY_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

pub const ACCEPTED: u8 = 0;
const UNSUPPORTED_VERSION: u8 = 1;
const WRONG_IDENTITY: u8 = 2;
const NODE_REMOVED: u8 = 3;
pub const PROCESS_REPLACED: u8 = 4;
pub const PROCESS_UNCONFIRMED: u8 = 5;

pub const REPLACED_ERROR_KIND: io::ErrorKind = io::ErrorKind::AlreadyExists;

pub type OutgoingStream = client::TlsStream<BufReader<PeerSocket>>;
pub type IncomingStream = server::TlsStream<BufReader<PeerSocket>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    Packets(Lane),
    Gateway,
    /// A gateway connection that the accepting node relays to another.
    Tunnel,
    /// Asks whether the accepting process has the request's process id, and ends with the verdict.
    IdentityCheck,
}

impl Purpose {
    /// Indexed by wire code.
    const ALL: [Self; 8] = [
        Self::Packets(Lane::Control),
        Self::Packets(Lane::Data),
        Self::Gateway,
        Self::Packets(Lane::Backlog),
        Self::Packets(Lane::Bulk),
        Self::Packets(Lane::Large),
        Self::Tunnel,
        Self::IdentityCheck,
    ];

    fn get_code(self) -> u32 {
        Self::ALL.iter().position(|&purpose| purpose == self).expect("ALL is complete") as u32
    }

    fn get_silence_timeout(self) -> Duration {
        if matches!(self, Self::Packets(_)) { SILENCE_TIMEOUT } else { GATEWAY_SILENCE_TIMEOUT }
    }
}

/// Opens connections as `node`, whose certificate `connector` presents.
#[derive(Clone)]
pub struct Dialer {
    pub node: NodeId,
    /// Random for each start of a node. Zero for an operator, who sends no packets.
    pub process_id: u64,
    pub connector: TlsConnector,
    pub partition: Arc<Partition>,
    /// Set once a peer has refused `node` as removed. Its own map may never say so.
    pub is_removed: Arc<AtomicBool>,
}

impl Dialer {
    /// The error kind `ConnectionRefused` means that no process listens on the peer's port,
    /// `PermissionDenied` that the peer refused this node, and [`REPLACED_ERROR_KIND`] this process.
    pub async fn dial_peer(
        &self,
        peer: NodeId,
        info: &NodeInfo,
        purpose: Purpose,
    ) -> io::Result<OutgoingStream> {
        Ok(self.dial_process(peer, info, purpose).await?.1)
    }

    /// Also returns the id of the process that has answered.
    pub(super) async fn dial_process(
        &self,
        peer: NodeId,
        info: &NodeInfo,
        purpose: Purpose,
    ) -> io::Result<(u64, OutgoingStream)> {
        let socket = connect_socket(info).await?;
        configure_stream(&socket, purpose.get_silence_timeout())?;
        timeout(HANDSHAKE_TIMEOUT, async {
            let socket = wrap_socket(socket, &self.partition);
            let mut stream = self.connector.connect(get_server_name(peer), socket).await?;
            stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES_MAX));
            let handshake_request = [PEER_PROTOCOL_VERSION, self.node, purpose.get_code()];
            let mut bytes = handshake_request.map(u32::to_le_bytes).concat();
            bytes.extend(self.process_id.to_le_bytes());
            stream.write_all(&bytes).await?;
            stream.flush().await?;
            let verdict = stream.read_u8().await?;
            self.is_removed.fetch_or(verdict == NODE_REMOVED, Ordering::Relaxed);
            check_verdict(verdict, self.node)?;
            Ok((stream.read_u64_le().await?, stream))
        })
        .await?
    }
}

impl Network {
    /// Returns the peer, the id of its process, and the connection.
    pub(super) async fn accept_peer(
        &self,
        socket: TcpStream,
    ) -> io::Result<(NodeId, u64, Purpose, IncomingStream)> {
        configure_stream(&socket, GATEWAY_SILENCE_TIMEOUT)?;
        let address = socket.peer_addr()?;
        timeout(HANDSHAKE_TIMEOUT, async {
            let mut stream =
                self.acceptor.accept(wrap_socket(socket, &self.dialer.partition)).await?;
            stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES_MAX));
            let version = stream.read_u32_le().await?;
            let peer = stream.read_u32_le().await?;
            let purpose = Purpose::ALL.get(stream.read_u32_le().await? as usize).copied();
            let is_supported = version == PEER_PROTOCOL_VERSION && purpose.is_some();
            let process_id = if is_supported { stream.read_u64_le().await? } else { 0 };
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let verdict = if !is_supported {
                UNSUPPORTED_VERSION
            } else if certificate.is_none_or(|der| verify_identity(der, peer).is_err()) {
                WRONG_IDENTITY
            } else if is_removed(&self.map.borrow(), peer) {
                NODE_REMOVED
            } else {
                match purpose.expect("it is supported") {
                    Purpose::IdentityCheck if process_id == self.dialer.process_id => ACCEPTED,
                    Purpose::IdentityCheck => PROCESS_REPLACED,
                    purpose => self.admit_process((peer, process_id), purpose, address).await,
                }
            };
            let mut reply = vec![verdict];
            if verdict == ACCEPTED {
                reply.extend(self.dialer.process_id.to_le_bytes());
            }
            stream.write_all(&reply).await?;
            stream.flush().await?;
            check_verdict(verdict, peer)?;
            Ok((peer, process_id, purpose.expect("the verdict covers the purpose"), stream))
        })
        .await?
    }
}

fn wrap_socket(socket: TcpStream, partition: &Arc<Partition>) -> BufReader<PeerSocket> {
    BufReader::with_capacity(READ_BUFFER_BYTES, PeerSocket::new(socket, partition))
}

/// The timeout is per address, and leaves out name resolution.
async fn connect_socket(info: &NodeInfo) -> io::Result<TcpStream> {
    let mut last_error = io::Error::from(io::ErrorKind::AddrNotAvailable);
    for address in lookup_host((info.host.as_str(), info.peer_port)).await? {
        match timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) => last_error = error,
            Err(elapsed) => last_error = elapsed.into(),
        }
    }
    Err(last_error)
}

fn check_verdict(verdict: u8, dialer: NodeId) -> io::Result<()> {
    let cause = match verdict {
        ACCEPTED => return Ok(()),
        UNSUPPORTED_VERSION => "uses another version of the peer protocol",
        WRONG_IDENTITY => "presented the certificate of another node",
        NODE_REMOVED => "was removed from the cluster",
        PROCESS_REPLACED => {
            let message =
                "the node's host name reaches another process, which has replaced this one";
            return Err(io::Error::new(REPLACED_ERROR_KIND, message));
        }
        // The path back is blocked, so a gateway tries a relay.
        PROCESS_UNCONFIRMED => {
            let message = format!(
                "the peer cannot reach node {dialer} at its host name, or does not know it yet"
            );
            return Err(io::Error::new(io::ErrorKind::HostUnreachable, message));
        }
        _ => "was refused with an unknown code",
    };
    Err(io::Error::new(io::ErrorKind::PermissionDenied, format!("node {dialer} {cause}")))
}
