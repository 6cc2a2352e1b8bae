//! TLS configurations, built from a node's credentials.

mod reload;

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use bursa_client::create_crypto_provider;
pub use bursa_client::identity::{get_server_name, verify_identity};
use bursa_protocol::{CertificateStatus, NodeId};
use parking_lot::RwLock;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::sync::CancellationToken;
use uuid::Uuid;

use crate::setup::{Certificate, Credentials, get_authority_name, parse_certificates};

/// Ciphertext that a connection buffers, and so the size of its largest write system call.
pub const TLS_BUFFER_BYTES_MAX: usize = 1 << 20;

/// Clones share their configurations, which a reload replaces for later handshakes.
#[derive(Clone)]
pub struct Tls(Arc<RwLock<Configs>>);

#[derive(Clone)]
struct Configs {
    preferred_config: Arc<ServerConfig>,
    fallback_config: Arc<ServerConfig>,
    peer_acceptor: TlsAcceptor,
    peer_connector: TlsConnector,
    status: CertificateStatus,
    authorities: Vec<CertificateDer<'static>>,
    /// Cancelled when a reload removes one of `authorities`.
    revocation: CancellationToken,
}

/// The ALPN names, most preferred first.
const HTTP_PROTOCOLS: &[&[u8]] = &[b"h2", b"http/1.1", b"http/1.0"];

/// The library ranks these equally, so the client's order decides between them.
const PREFERRED_GROUPS: [NamedGroup; 2] = [NamedGroup::X25519, NamedGroup::secp256r1];

/// The library's own time provider panics on a time before 1970.
#[derive(Debug)]
struct WallClock(fn() -> SystemTime);

impl TimeProvider for WallClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(self.0().duration_since(UNIX_EPOCH).unwrap_or_default()))
    }
}

fn create_root_store<'a>(
    certificates: impl IntoIterator<Item = &'a Certificate>,
) -> anyhow::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates {
        roots.add(certificate.der.clone()).context("ca.pem is invalid")?;
    }
    Ok(Arc::new(roots))
}

/// Returns one, or two during a rotation.
fn parse_authorities(credentials: &Credentials) -> anyhow::Result<Vec<Certificate>> {
    let mut certificates = parse_certificates("ca.pem", &credentials.ca_certificate_pem)?;
    certificates.retain(Certificate::is_cluster_authority);
    ensure!(!certificates.is_empty(), "ca.pem is not the CA of cluster nodes");
    Ok(certificates)
}

fn parse_chain(certificate_pem: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let chain = parse_certificates("node.pem", certificate_pem)?;
    Ok(chain.into_iter().map(|certificate| certificate.der).collect())
}

fn get_current_time() -> UnixTime {
    WallClock(SystemTime::now).current_time().expect("the time is always known")
}

fn verify_client_chain(certificate_pem: &str, roots: Arc<RootCertStore>) -> anyhow::Result<()> {
    let (chain, provider) = (parse_chain(certificate_pem)?, Arc::new(create_crypto_provider()));
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider).build()?;
    Ok(verifier.verify_client_cert(&chain[0], &chain[1..], get_current_time()).map(drop)?)
}

fn verify_server_chain(
    certificate_pem: &str,
    roots: Arc<RootCertStore>,
    name: &ServerName,
) -> anyhow::Result<()> {
    let (chain, provider) = (parse_chain(certificate_pem)?, Arc::new(create_crypto_provider()));
    let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider).build()?;
    verifier.verify_server_cert(&chain[0], &chain[1..], name, &[], get_current_time())?;
    Ok(())
}

/// Fails unless `ca.pem` is the CA of `cluster_id`, and has issued `node.pem`. The node could
/// otherwise reach no peer, or reach the peers of another cluster.
pub fn verify_cluster(credentials: &Credentials, cluster_id: Uuid) -> anyhow::Result<()> {
    let (authorities, name) = (parse_authorities(credentials)?, get_authority_name(cluster_id));
    ensure!(
        authorities.iter().all(|authority| authority.common_name == name),
        "ca.pem is not the CA of cluster {cluster_id}, which cluster.json names"
    );
    verify_client_chain(&credentials.certificate_pem, create_root_store(&authorities)?)
        .context("ca.pem did not issue node.pem")
}

/// Fails unless `node` can start with `credentials`, and can open and accept peer connections.
pub fn verify_as_peer(node: NodeId, credentials: &Credentials) -> anyhow::Result<()> {
    Tls::new(node, credentials)?;
    let roots = create_root_store(&parse_authorities(credentials)?)?;
    verify_client_chain(&credentials.certificate_pem, Arc::clone(&roots))?;
    verify_server_chain(&credentials.certificate_pem, roots, &get_server_name(node))
}

/// Fails unless a client that trusts only `root` accepts the chain now, under each of `names`.
pub fn verify_as_server(
    certificate_pem: &str,
    root: &Certificate,
    names: &[String],
) -> anyhow::Result<()> {
    let roots = create_root_store([root])?;
    names.iter().try_for_each(|name| {
        verify_server_chain(certificate_pem, Arc::clone(&roots), &name.as_str().try_into()?)
    })
}

/// `node.key` has two keys during a rotation.
fn find_key(
    chain: &[CertificateDer<'static>],
    key_pem: &str,
) -> anyhow::Result<PrivateKeyDer<'static>> {
    let keys: Result<Vec<_>, _> = PrivateKeyDer::pem_slice_iter(key_pem.as_bytes()).collect();
    let keys = keys.ok().filter(|keys| !keys.is_empty()).context("node.key is malformed")?;
    let provider = create_crypto_provider();
    let is_match = |key: &PrivateKeyDer| {
        CertifiedKey::from_der(chain.to_vec(), key.clone_key(), &provider).is_ok()
    };
    keys.into_iter().find(is_match).context("node.key does not match node.pem")
}

impl Tls {
    pub fn new(node: NodeId, credentials: &Credentials) -> anyhow::Result<Self> {
        let configs = Configs::new(node, credentials, Arc::new(WallClock(SystemTime::now)))?;
        Ok(Self(Arc::new(RwLock::new(configs))))
    }

    /// Uses P-384 only with clients that support no other group. The library would select it whatever the order
    /// of either side's groups. That costs most clients a second `ClientHello`, and so moves the key
    /// exchange out of their turn in the `HandshakeQueue`.
    pub fn select_client_port_config(&self, hello: &ClientHello) -> Arc<ServerConfig> {
        let groups = hello.named_groups().unwrap_or_default();
        let is_preferred = PREFERRED_GROUPS.iter().any(|group| groups.contains(group));
        let configs = self.0.read();
        Arc::clone(if is_preferred { &configs.preferred_config } else { &configs.fallback_config })
    }

    /// It requires a certificate from the cluster's CA.
    pub fn get_peer_acceptor(&self) -> TlsAcceptor {
        self.0.read().peer_acceptor.clone()
    }

    pub fn get_peer_connector(&self) -> TlsConnector {
        self.0.read().peer_connector.clone()
    }

    /// Returns a token that is cancelled once the node stops trusting any of its present CAs. Call it
    /// before taking the acceptor or the connector, so that it covers a concurrent reload.
    pub fn watch_revocation(&self) -> CancellationToken {
        self.0.read().revocation.child_token()
    }

    /// Applies the files of `next` to later handshakes.
    pub fn replace_configs(&self, next: &Self) {
        let mut next = next.0.read().clone();
        let mut configs = self.0.write();
        match configs.authorities.iter().all(|authority| next.authorities.contains(authority)) {
            true => next.revocation = configs.revocation.clone(),
            false => configs.revocation.cancel(),
        }
        *configs = next;
    }

    pub fn get_status(&self) -> CertificateStatus {
        self.0.read().status
    }
}

impl Configs {
    fn new(node: NodeId, credentials: &Credentials, clock: Arc<WallClock>) -> anyhow::Result<Self> {
        let authorities = parse_authorities(credentials)?;
        let roots = create_root_store(&authorities)?;
        let certificates = parse_certificates("node.pem", &credentials.certificate_pem)?;
        let expiries = certificates.iter().map(|certificate| certificate.expiry_unix_seconds);
        let status = CertificateStatus {
            files_digest: credentials.compute_digest(),
            expiry_unix_seconds: expiries.fold(i64::MAX, i64::min),
        };
        let chain = Vec::from_iter(certificates.into_iter().map(|certificate| certificate.der));
        verify_identity(&chain[0], node)
            .with_context(|| format!("node.pem is not the certificate of node {node}"))?;
        let key = find_key(&chain, &credentials.key_pem)?;

        let provider = Arc::new(create_crypto_provider());
        let mut preferred_provider = create_crypto_provider();
        preferred_provider.kx_groups.retain(|group| PREFERRED_GROUPS.contains(&group.name()));
        let create_config = |provider, verifier, protocols: &[&[u8]]| -> anyhow::Result<Arc<_>> {
            let mut config = ServerConfig::builder_with_details(provider, clock.clone())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            // Connections are long-lived, so resumption would only add a packet.
            config.send_tls13_tickets = 0;
            config.ignore_client_order = true;
            config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
            Ok(Arc::new(config))
        };
        let peer_verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), Arc::clone(&provider));
        let no_verifier = WebPkiClientVerifier::no_client_auth();
        let preferred_config =
            create_config(preferred_provider.into(), Arc::clone(&no_verifier), HTTP_PROTOCOLS)?;
        let fallback_config = create_config(Arc::clone(&provider), no_verifier, HTTP_PROTOCOLS)?;
        let peer_acceptor =
            create_config(Arc::clone(&provider), peer_verifier.build()?, &[])?.into();
        let connector_config = ClientConfig::builder_with_details(provider, clock)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        let peer_connector = Arc::new(connector_config).into();
        Ok(Self {
            preferred_config,
            fallback_config,
            peer_acceptor,
            peer_connector,
            status,
            authorities: authorities.into_iter().map(|authority| authority.der).collect(),
            revocation: CancellationToken::new(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::setup::Authority;

    #[tokio::test]
    async fn peers_connect_with_a_clock_before_1970() {
        let authority = Authority::generate(Uuid::nil(), Default::default()).unwrap();
        let credentials = authority.issue_credentials(0, "localhost").unwrap();
        let clock = Arc::new(WallClock(|| UNIX_EPOCH - Duration::from_secs(86_400)));
        let tls = Configs::new(0, &credentials, clock).unwrap();
        let providers =
            [&tls.peer_connector.config().time_provider, &tls.peer_acceptor.config().time_provider];
        assert_eq!(providers.map(|it| it.current_time().unwrap().as_secs()), [0, 0]);

        let (client, server) = tokio::io::duplex(1 << 16);
        let connection = tls.peer_connector.connect(get_server_name(0), client);
        tokio::try_join!(connection, tls.peer_acceptor.accept(server)).unwrap();
    }
}
