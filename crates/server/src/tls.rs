//! TLS configurations, built from a node's credentials.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use bursa_client::create_crypto_provider;
pub use bursa_client::identity::{get_server_name, verify_identity};
use bursa_protocol::NodeId;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ClientHello, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use uuid::Uuid;

use crate::setup::{Credentials, get_authority_name};

/// Ciphertext that a connection buffers, and so the size of its largest write system call.
pub const TLS_BUFFER_BYTES_MAX: usize = 1 << 20;

#[derive(Clone)]
pub struct Tls {
    pub client_port: ClientPortTls,
    /// Requires a certificate from the cluster's CA.
    pub peer_acceptor: TlsAcceptor,
    pub peer_connector: TlsConnector,
}

/// The ALPN names, most preferred first.
const HTTP_PROTOCOLS: &[&[u8]] = &[b"h2", b"http/1.1", b"http/1.0"];

/// The library ranks these equally, so the client's order decides between them.
const PREFERRED_GROUPS: [NamedGroup; 2] = [NamedGroup::X25519, NamedGroup::secp256r1];

/// Uses P-384 only with clients that support no other group. The library would select it whatever the order
/// of either side's groups. That costs most clients a second `ClientHello`, and so moves the key
/// exchange out of their turn in the `HandshakeQueue`.
#[derive(Clone)]
pub struct ClientPortTls {
    preferred_config: Arc<ServerConfig>,
    fallback_config: Arc<ServerConfig>,
}

impl ClientPortTls {
    pub fn select_config(&self, hello: &ClientHello) -> Arc<ServerConfig> {
        let groups = hello.named_groups().unwrap_or_default();
        let is_preferred = PREFERRED_GROUPS.iter().any(|group| groups.contains(group));
        Arc::clone(if is_preferred { &self.preferred_config } else { &self.fallback_config })
    }
}

/// The library's own time provider panics on a time before 1970.
#[derive(Debug)]
struct WallClock(fn() -> SystemTime);

impl TimeProvider for WallClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(self.0().duration_since(UNIX_EPOCH).unwrap_or_default()))
    }
}

fn parse_roots(credentials: &Credentials) -> anyhow::Result<RootCertStore> {
    let ca_certificate = CertificateDer::from_pem_slice(credentials.ca_certificate_pem.as_ref());
    let mut roots = RootCertStore::empty();
    roots.add(ca_certificate.context("ca.pem is malformed")?).context("ca.pem is invalid")?;
    Ok(roots)
}

/// Fails unless `ca.pem` is the CA of `cluster_id`, and has issued `node.pem`. The node could
/// otherwise reach no peer, or reach the peers of another cluster.
pub fn verify_cluster(credentials: &Credentials, cluster_id: Uuid) -> anyhow::Result<()> {
    let roots = parse_roots(credentials)?;
    let name = get_authority_name(cluster_id);
    ensure!(
        roots.roots[0].subject.ends_with(name.as_bytes()),
        "ca.pem is not the CA of cluster {cluster_id}, which cluster.json names"
    );
    let certificate = CertificateDer::from_pem_slice(credentials.certificate_pem.as_ref())
        .context("node.pem is malformed")?;
    let provider = Arc::new(create_crypto_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build()?;
    let now = WallClock(SystemTime::now).current_time().expect("the time is always known");
    verifier.verify_client_cert(&certificate, &[], now).context("ca.pem did not issue node.pem")?;
    Ok(())
}

impl Tls {
    pub fn new(node: NodeId, credentials: &Credentials) -> anyhow::Result<Self> {
        Self::with_clock(node, credentials, Arc::new(WallClock(SystemTime::now)))
    }

    fn with_clock(
        node: NodeId,
        credentials: &Credentials,
        clock: Arc<WallClock>,
    ) -> anyhow::Result<Self> {
        let roots = Arc::new(parse_roots(credentials)?);
        let certificate = CertificateDer::from_pem_slice(credentials.certificate_pem.as_ref())
            .context("node.pem is malformed")?;
        verify_identity(&certificate, node)
            .with_context(|| format!("node.pem is not the certificate of node {node}"))?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key_pem.as_ref())
            .context("node.key is malformed")?;

        let provider = Arc::new(create_crypto_provider());
        let mut preferred_provider = create_crypto_provider();
        preferred_provider.kx_groups.retain(|group| PREFERRED_GROUPS.contains(&group.name()));
        let create_config = |provider, verifier, protocols: &[&[u8]]| -> anyhow::Result<Arc<_>> {
            let mut config = ServerConfig::builder_with_details(provider, clock.clone())
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![certificate.clone()], key.clone_key())
                .context("node.key does not match node.pem")?;
            // Connections are long-lived, so resumption would only add a packet.
            config.send_tls13_tickets = 0;
            config.ignore_client_order = true;
            config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
            Ok(Arc::new(config))
        };
        let peer_verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), Arc::clone(&provider));
        let no_verifier = WebPkiClientVerifier::no_client_auth();
        let client_port = ClientPortTls {
            preferred_config: create_config(
                preferred_provider.into(),
                Arc::clone(&no_verifier),
                HTTP_PROTOCOLS,
            )?,
            fallback_config: create_config(Arc::clone(&provider), no_verifier, HTTP_PROTOCOLS)?,
        };
        let peer_acceptor =
            create_config(Arc::clone(&provider), peer_verifier.build()?, &[])?.into();
        let connector_config = ClientConfig::builder_with_details(provider, clock)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)?;
        let peer_connector = Arc::new(connector_config).into();
        Ok(Self { client_port, peer_acceptor, peer_connector })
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
        let tls = Tls::with_clock(0, &credentials, clock).unwrap();
        let providers =
            [&tls.peer_connector.config().time_provider, &tls.peer_acceptor.config().time_provider];
        assert_eq!(providers.map(|it| it.current_time().unwrap().as_secs()), [0, 0]);

        let (client, server) = tokio::io::duplex(1 << 16);
        let connection = tls.peer_connector.connect(get_server_name(0), client);
        tokio::try_join!(connection, tls.peer_acceptor.accept(server)).unwrap();
    }
}
