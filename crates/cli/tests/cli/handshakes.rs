//! What TLS handshakes cost a real node when clients time out and reconnect at once.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read};
use std::net::{Shutdown, TcpStream};
use std::process::{Child, Stdio};
use std::sync::Arc;

use bursa_client::create_crypto_provider;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use rustls::NamedGroup::{X25519, secp256r1, secp384r1};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, HandshakeKind, NamedGroup, RootCertStore};

use crate::support::{TIMEOUT, TestDirectory, wait_until};

/// As many as resend in `an_overload_by_http_clients_that_resend_every_second_ends`.
const CLIENT_COUNT: usize = 275;

struct TlsNode {
    process: Child,
    port: u16,
    roots: RootCertStore,
    _directory: TestDirectory,
}

impl TlsNode {
    fn start() -> Self {
        let directory = TestDirectory::init_cluster(1, "--shards 1 --tls");
        let config: toml::Table = directory.read_file("bursa-data/client.toml").parse().unwrap();
        let endpoint = config["endpoints"][0].as_str().unwrap();
        let port = endpoint.rsplit_once(':').unwrap().1.parse().unwrap();
        let ca_pem = directory.read_file("bursa-data/node-0/ca.pem");
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(ca_pem.as_bytes()).unwrap()).unwrap();
        let mut command = directory.create_command("node --data-dir bursa-data/node-0");
        let process = command.stdout(Stdio::null()).spawn().unwrap();
        let node = Self { process, port, roots, _directory: directory };
        wait_until("the node listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
        node
    }

    /// Opens a connection, and offers `groups` with a key share for the first.
    fn send_client_hello(&self, groups: &[NamedGroup]) -> (ClientConnection, TcpStream) {
        let mut provider = create_crypto_provider();
        let find_group = |name| *provider.kx_groups.iter().find(|it| it.name() == name).unwrap();
        provider.kx_groups = groups.iter().copied().map(find_group).collect();
        let config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(self.roots.clone())
            .with_no_client_auth();
        let server_name = "127.0.0.1".try_into().unwrap();
        let mut connection = ClientConnection::new(Arc::new(config), server_name).unwrap();
        let mut stream = TcpStream::connect(("127.0.0.1", self.port)).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        connection.write_tls(&mut stream).unwrap();
        (connection, stream)
    }

    /// Returns once every thread has stopped.
    fn pause_process(&self) {
        let pid = Pid::from_child(&self.process);
        kill_process(pid, Signal::STOP).unwrap();
        assert!(waitpid(Some(pid), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
    }

    /// Waits until the node's end of each of `streams` is in the TCP state `CLOSE_WAIT`.
    fn wait_for_close_wait(&self, streams: &[TcpStream]) {
        let format_entry = |stream: &TcpStream| {
            let client_port = stream.local_addr().unwrap().port();
            format!("0100007F:{:04X} 0100007F:{client_port:04X} 08", self.port)
        };
        let mut entries: BTreeSet<_> = streams.iter().map(format_entry).collect();
        wait_until("the node's sockets are in CLOSE_WAIT", || {
            let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
            for row in table.lines() {
                entries.remove(&Vec::from_iter(row.split_whitespace().skip(1).take(3)).join(" "));
            }
            entries.is_empty()
        });
    }
}

impl Drop for TlsNode {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

#[test]
fn a_node_does_no_key_exchange_for_clients_that_have_timed_out() {
    let node = TlsNode::start();
    node.pause_process();
    // The oldest connection is the last to get a turn.
    let (mut connection, mut open_stream) = node.send_client_hello(&[X25519]);
    let abandon_connection = |_| {
        let (_, stream) = node.send_client_hello(&[X25519]);
        // The node gets the same FIN as from a close, but its answer stays readable.
        stream.shutdown(Shutdown::Write).unwrap();
        stream
    };
    let abandoned_streams: Vec<_> = (0..CLIENT_COUNT).map(abandon_connection).collect();
    node.wait_for_close_wait(&abandoned_streams);
    kill_process(Pid::from_child(&node.process), Signal::CONT).unwrap();

    connection.complete_io(&mut open_stream).unwrap();
    assert!(!connection.is_handshaking());
    let is_answered = |mut stream: &TcpStream| match stream.read(&mut [0]) {
        Err(error) if error.kind() == ErrorKind::ConnectionReset => false,
        result => result.unwrap() > 0,
    };
    let answered_count = abandoned_streams.iter().filter(|stream| is_answered(stream)).count();
    assert_eq!(answered_count, 0, "the node sent a ServerHello on closed connections");
}

/// After a `HelloRetryRequest`, the key exchange would run outside the connection's turn.
#[test]
fn a_node_accepts_an_x25519_key_share_and_still_serves_clients_without_one() {
    let node = TlsNode::start();
    let cases: [(&[_], _, _); 6] = [
        (&[X25519, secp256r1, secp384r1], X25519, HandshakeKind::Full),
        (&[secp384r1, X25519], X25519, HandshakeKind::FullWithHelloRetryRequest),
        (&[secp256r1, secp384r1], secp256r1, HandshakeKind::Full),
        (&[secp256r1, X25519], secp256r1, HandshakeKind::Full),
        (&[secp256r1], secp256r1, HandshakeKind::Full),
        (&[secp384r1], secp384r1, HandshakeKind::Full),
    ];
    for (groups, expected_group, expected_kind) in cases {
        let (mut connection, mut stream) = node.send_client_hello(groups);
        connection.complete_io(&mut stream).unwrap();
        let group = connection.negotiated_key_exchange_group().unwrap().name();
        let kind = connection.handshake_kind().unwrap();
        assert_eq!((group, kind), (expected_group, expected_kind), "offered {groups:?}");
    }
}
