//! Changes that need no stop, and the first start on empty volumes.

mod bootstrap;
mod ca;
mod settings;

use crate::support::TestCluster;

/// Opens a new connection to `node`, which trusts only the certificates in `ca_pem`.
fn fetch_text(
    cluster: &TestCluster,
    node: usize,
    path: &str,
    ca_pem: &str,
) -> Result<String, ureq::Error> {
    use ureq::tls::{PemItem, RootCerts, TlsConfig, TlsProvider, parse_pem};
    let roots = parse_pem(ca_pem.as_bytes()).filter_map(|item| match item.unwrap() {
        PemItem::Certificate(certificate) => Some(certificate),
        _ => None,
    });
    let tls = TlsConfig::builder()
        .provider(TlsProvider::Rustls)
        .unversioned_rustls_crypto_provider(bursa_client::create_crypto_provider().into())
        .root_certs(RootCerts::from(roots))
        .build();
    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).tls_config(tls).build().into();
    let config = cluster.nodes.get_client_config();
    let request = agent.get(format!("{}{path}", config.endpoints[node]));
    let request = request.header("authorization", format!("Bearer {}", config.token));
    request.call()?.body_mut().read_to_string()
}
