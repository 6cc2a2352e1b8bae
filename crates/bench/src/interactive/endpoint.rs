//! How to reach one node.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use anyhow::Context;
use bursa_client::{ClientConfig, create_crypto_provider};
use bursa_workload::HttpVersion;
use http::Uri;
use http::uri::Scheme;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};

use super::{http1, http2};

/// Each thread has its own, so that no reference count is shared.
pub struct Endpoint {
    pub uri: Uri,
    /// Resolved once, since a lookup would block the thread. Empty if the host is unknown.
    pub addresses: Vec<SocketAddr>,
    pub tls: Option<(Arc<rustls::ClientConfig>, ServerName<'static>)>,
    pub version: HttpVersion,
    pub http1_head: http1::CommonHead,
    pub http2_head: http2::CommonHead,
}

impl Endpoint {
    /// Returns one endpoint per node, with the token of `config`.
    pub fn create_all(config: &ClientConfig, version: HttpVersion) -> anyhow::Result<Vec<Self>> {
        let tls = create_tls_config(config, version)?;
        let authorization = format!("Bearer {}", config.token);
        let create_endpoint = |url: &String| {
            let uri: Uri = url.parse()?;
            let authority = uri.authority().with_context(|| format!("{url} has no host"))?;
            let host = authority.host().trim_matches(['[', ']']);
            let has_tls = uri.scheme() == Some(&Scheme::HTTPS);
            let port = authority.port_u16().unwrap_or(if has_tls { 443 } else { 80 });
            let name = ServerName::try_from(host.to_owned())?;
            Ok(Self {
                addresses: (host, port).to_socket_addrs().into_iter().flatten().collect(),
                tls: has_tls.then(|| (Arc::clone(&tls), name)),
                version,
                http1_head: http1::CommonHead::new(authority.as_str(), &authorization),
                http2_head: http2::CommonHead {
                    uri: uri.clone(),
                    authorization: authorization.parse()?,
                },
                uri,
            })
        };
        config.endpoints.iter().map(create_endpoint).collect()
    }
}

fn create_tls_config(
    config: &ClientConfig,
    version: HttpVersion,
) -> anyhow::Result<Arc<rustls::ClientConfig>> {
    let mut roots = rustls::RootCertStore::empty();
    if let Some(path) = &config.ca_file {
        for certificate in CertificateDer::pem_file_iter(path)? {
            roots.add(certificate?)?;
        }
    }
    let mut tls = rustls::ClientConfig::builder_with_provider(create_crypto_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    if version == HttpVersion::Http2 {
        tls.alpn_protocols.push(b"h2".into());
    }
    tls.alpn_protocols.push(b"http/1.1".into());
    Ok(Arc::new(tls))
}
