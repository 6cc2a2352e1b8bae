//! Opens a peer connection: TCP, then TLS, then a request and a one-byte verdict.
//!
//! The request is three little-endian `u32` values: protocol version, node id and purpose. A
//! `u64` follows: the id of the dialing process, and then its hello. The hello of the accepting
//! process follows every verdict but [`UNSUPPORTED_PROTOCOL`], and its id follows [`ACCEPTED`].
//!
//! A hello is a `u16` length and that many bytes, which start with [`NodeVersions`]. A later binary may
//! append fields, which this one ignores.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::time::Duration;

use bursa_dial::dial_host;
use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{ClusterVersion, NodeId, NodeInfo, NodeVersions, VersionRange};
use bursa_replica::{Lane, PEER_PROTOCOL_VERSION};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{client, server};

use super::partition::{Partition, PeerSocket};
use super::{Network, is_removed};
use crate::operator::OPERATOR_NODE;
use crate::socket::{READ_BUFFER_BYTES, configure_stream};
use crate::tls::{TLS_BUFFER_BYTES_MAX, Tls, get_server_name, verify_identity};

/// A new attempt sends its SYN sooner than the kernel would repeat the old one.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// After a longer outage, a new connection resumes sooner than TCP's retransmission backoff.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// A gateway connection may exert backpressure for a while, and its client has its own watchdog.
const GATEWAY_SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

pub const ACCEPTED: u8 = 0;
const UNSUPPORTED_PROTOCOL: u8 = 1;
const WRONG_IDENTITY: u8 = 2;
const NODE_REMOVED: u8 = 3;
pub const PROCESS_REPLACED: u8 = 4;
pub const PROCESS_UNCONFIRMED: u8 = 5;
const INCOMPATIBLE_VERSIONS: u8 = 6;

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
    /// Only compares the cluster versions, and ends with the verdict.
    VersionCheck,
    /// An operator's request to an empty node, and its answer.
    Bootstrap,
}

impl Purpose {
    /// Indexed by wire code.
    const ALL: [Self; 10] = [
        Self::Packets(Lane::Control),
        Self::Packets(Lane::Data),
        Self::Gateway,
        Self::Packets(Lane::Backlog),
        Self::Packets(Lane::Bulk),
        Self::Packets(Lane::Large),
        Self::Tunnel,
        Self::IdentityCheck,
        Self::VersionCheck,
        Self::Bootstrap,
    ];

    fn get_code(self) -> u32 {
        Self::ALL.iter().position(|&purpose| purpose == self).expect("ALL is complete") as u32
    }

    fn get_silence_timeout(self) -> Duration {
        if matches!(self, Self::Packets(_)) { SILENCE_TIMEOUT } else { GATEWAY_SILENCE_TIMEOUT }
    }
}

/// Opens connections as `node`, whose certificate `tls` has.
#[derive(Clone)]
pub struct Dialer {
    pub node: NodeId,
    /// Random for each start of a node. Zero for an operator, who sends no packets.
    pub process_id: u64,
    pub tls: Tls,
    pub partition: Arc<Partition>,
    /// Set once a peer has refused `node` as removed. Its own map may never say so.
    pub is_removed: Arc<AtomicBool>,
    pub(super) fence: Arc<AtomicU8>,
}

impl Dialer {
    pub fn new(node: NodeId, process_id: u64, tls: Tls) -> Self {
        let (partition, is_removed) = Default::default();
        let fence = Arc::new(AtomicU8::new(ClusterVersion::FIRST.0));
        Self { node, process_id, tls, partition, is_removed, fence }
    }

    /// Later handshakes refuse the binaries that lack `version`.
    pub fn raise_fence(&self, version: ClusterVersion) {
        self.fence.fetch_max(version.0, Ordering::Relaxed);
    }

    fn get_versions(&self) -> NodeVersions {
        let fence = ClusterVersion(self.fence.load(Ordering::Relaxed));
        NodeVersions { supported: VersionRange::SUPPORTED, fence }
    }

    /// A leaked key of a former CA may have authenticated the peer, so the socket fails with that CA's removal.
    fn wrap_socket(&self, socket: TcpStream) -> BufReader<PeerSocket> {
        let mut socket = PeerSocket::new(socket, &self.partition);
        socket.add_abort_signal(Box::pin(self.tls.watch_revocation().cancelled_owned()));
        BufReader::with_capacity(READ_BUFFER_BYTES, socket)
    }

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
        let socket = dial_host(&info.host, info.peer_port, CONNECT_TIMEOUT).await?;
        configure_stream(&socket, purpose.get_silence_timeout())?;
        timeout(HANDSHAKE_TIMEOUT, async {
            let socket = self.wrap_socket(socket);
            let mut stream =
                self.tls.get_peer_connector().connect(get_server_name(peer), socket).await?;
            stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES_MAX));
            let handshake_request = [PEER_PROTOCOL_VERSION, self.node, purpose.get_code()];
            let mut bytes = handshake_request.map(u32::to_le_bytes).concat();
            bytes.extend(self.process_id.to_le_bytes());
            let versions = self.get_versions();
            encode_hello(versions, &mut bytes);
            stream.write_all(&bytes).await?;
            stream.flush().await?;
            let verdict = stream.read_u8().await?;
            self.is_removed.fetch_or(verdict == NODE_REMOVED, Ordering::Relaxed);
            if verdict != UNSUPPORTED_PROTOCOL {
                let peer_versions = read_hello(&mut stream).await?;
                if verdict == INCOMPATIBLE_VERSIONS {
                    let result = versions.check_peer(peer_versions);
                    result
                        .map_err(|error| io::Error::new(io::ErrorKind::PermissionDenied, error))?;
                }
            }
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
            let socket = self.dialer.wrap_socket(socket);
            let mut stream = self.dialer.tls.get_peer_acceptor().accept(socket).await?;
            stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_BYTES_MAX));
            let version = stream.read_u32_le().await?;
            let peer = stream.read_u32_le().await?;
            let purpose = Purpose::ALL.get(stream.read_u32_le().await? as usize).copied();
            let is_supported = version == PEER_PROTOCOL_VERSION && purpose.is_some();
            let versions = self.dialer.get_versions();
            let (process_id, peer_versions) = match is_supported {
                true => (stream.read_u64_le().await?, read_hello(&mut stream).await?),
                false => Default::default(),
            };
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
            let verdict = if !is_supported {
                UNSUPPORTED_PROTOCOL
            } else if certificate.is_none_or(|der| verify_identity(der, peer).is_err()) {
                WRONG_IDENTITY
            } else if is_removed(&self.map.borrow(), peer) {
                NODE_REMOVED
            } else if !versions.is_compatible_with(peer_versions) {
                INCOMPATIBLE_VERSIONS
            } else {
                match purpose.expect("it is supported") {
                    Purpose::VersionCheck => ACCEPTED,
                    Purpose::Bootstrap if peer == OPERATOR_NODE => ACCEPTED,
                    Purpose::Bootstrap => WRONG_IDENTITY,
                    Purpose::IdentityCheck if process_id == self.dialer.process_id => ACCEPTED,
                    Purpose::IdentityCheck => PROCESS_REPLACED,
                    purpose => self.admit_process((peer, process_id), purpose, address).await,
                }
            };
            let mut reply = vec![verdict];
            if is_supported {
                encode_hello(versions, &mut reply);
            }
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

fn encode_hello(versions: NodeVersions, output: &mut Vec<u8>) {
    let mut hello = Vec::new();
    encode_value(&versions, &mut hello);
    output.extend((hello.len() as u16).to_le_bytes());
    output.extend(hello);
}

async fn read_hello(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<NodeVersions> {
    let mut hello = vec![0; stream.read_u16_le().await?.into()];
    stream.read_exact(&mut hello).await?;
    take_value(&mut &hello[..]).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

fn check_verdict(verdict: u8, dialer: NodeId) -> io::Result<()> {
    let cause = match verdict {
        ACCEPTED => return Ok(()),
        UNSUPPORTED_PROTOCOL => "uses another version of the peer protocol",
        INCOMPATIBLE_VERSIONS => "has no cluster version in common with its peer",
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use uuid::Uuid;

    use super::*;
    use crate::peer::test_network::TestCluster;
    use crate::setup::{Authority, Credentials};

    #[tokio::test]
    async fn connections_fail_at_both_ends_when_a_ca_is_removed_but_not_when_one_is_added() {
        let (cluster, [listener, _, _]) = TestCluster::create().await;
        let [acceptor, dialer] = [0, 1].map(|node| cluster.create_network(node));
        let [old, new] =
            [(); 2].map(|()| Authority::generate(Uuid::nil(), Default::default()).unwrap());
        let load_files = |issuer: &Authority, trusted: &[&Authority]| {
            for Dialer { node, tls, .. } in [&acceptor.dialer, &dialer.dialer] {
                let credentials = Credentials {
                    ca_certificate_pem: trusted
                        .iter()
                        .map(|it| it.certificate_pem.as_str())
                        .collect(),
                    ..issuer.issue_credentials(*node, "localhost").unwrap()
                };
                tls.replace_configs(&Tls::new(*node, &credentials).unwrap());
            }
        };
        let info = cluster.map.borrow().nodes[0].clone();
        let open_connection = async || {
            let accept = async { acceptor.accept_peer(listener.accept().await?.0).await };
            let dial = dialer.dialer.dial_peer(0, &info, Purpose::VersionCheck);
            let (outgoing, (.., incoming)) = tokio::try_join!(dial, accept).unwrap();
            (outgoing, incoming)
        };
        let get_read_errors = |(outgoing, incoming): &mut (OutgoingStream, IncomingStream)| {
            let results = [outgoing.read_u8().now_or_never(), incoming.read_u8().now_or_never()];
            results.map(|result| Some(result?.unwrap_err().kind()))
        };

        load_files(&old, &[&old]);
        let mut old_connection = open_connection().await;
        for issuer in [&old, &new] {
            load_files(issuer, &[&old, &new]);
            assert_eq!(get_read_errors(&mut old_connection), [None; 2]);
        }
        load_files(&new, &[&new]);
        assert_eq!(
            get_read_errors(&mut old_connection),
            [Some(io::ErrorKind::ConnectionAborted); 2]
        );
        assert_eq!(get_read_errors(&mut open_connection().await), [None; 2]);
    }

    #[tokio::test]
    async fn the_further_fields_of_a_later_hello_are_skipped() {
        let mut input = &[5, 0, 7, 9, 8, 0xAA, 0xBB, 42][..];
        let supported = VersionRange { min: ClusterVersion(7), max: ClusterVersion(9) };
        let expected = NodeVersions { supported, fence: ClusterVersion(8) };
        assert_eq!(read_hello(&mut input).await.unwrap(), expected);
        assert_eq!(input, [42]);
        let mut output = Vec::new();
        encode_hello(expected, &mut output);
        assert_eq!(output, [3, 0, 7, 9, 8]);
    }
}
