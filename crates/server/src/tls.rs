//! TLS configurations, built from a node's credentials.

use std::sync::Arc;

use anyhow::Context;
use bursa_client::create_crypto_provider;
pub use bursa_client::identity::{get_server_name, verify_identity};
use bursa_protocol::NodeId;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::setup::Credentials;

/// Ciphertext that a connection buffers, and so the size of its largest write system call.
pub const TLS_BUFFER_BYTES_MAX: usize = 1 << 20;

#[derive(Clone)]
pub struct Tls {
    pub client_acceptor: TlsAcceptor,
    /// Requires a certificate from the cluster's CA.
    pub peer_acceptor: TlsAcceptor,
    pub peer_connector: TlsConnector,
}

impl Tls {
    pub fn new(node: NodeId, credentials: &Credentials) -> anyhow::Result<Self> {
        let ca_certificate =
            CertificateDer::from_pem_slice(credentials.ca_certificate_pem.as_ref());
        let mut roots = RootCertStore::empty();
        roots.add(ca_certificate.context("ca.pem is malformed")?).context("ca.pem is invalid")?;
        let roots = Arc::new(roots);
        let certificate = CertificateDer::from_pem_slice(credentials.certificate_pem.as_ref())
            .context("node.pem is malformed")?;
        verify_identity(&certificate, node)
            .with_context(|| format!("node.pem is not the certificate of node {node}"))?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key_pem.as_ref())
            .context("node.key is malformed")?;

        let provider = Arc::new(create_crypto_provider());
        let create_acceptor = |verifier| -> anyhow::Result<TlsAcceptor> {
            let mut config = ServerConfig::builder_with_provider(Arc::clone(&provider))
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier)
                .with_single_cert(vec![certificate.clone()], key.clone_key())
                .context("node.key does not match node.pem")?;
            // Connections are long-lived, so resumption would only add a packet.
            config.send_tls13_tickets = 0;
            config.ignore_client_order = true;
            Ok(Arc::new(config).into())
        };
        let peer_verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::clone(&roots), Arc::clone(&provider));
        let client_acceptor = create_acceptor(WebPkiClientVerifier::no_client_auth())?;
        let peer_acceptor = create_acceptor(peer_verifier.build()?)?;
        let connector_config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)?;
        let peer_connector = Arc::new(connector_config).into();
        Ok(Self { client_acceptor, peer_acceptor, peer_connector })
    }
}
