//! Which node a certificate belongs to.

use bursa_protocol::NodeId;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;

/// Returns the DNS name in a node's certificate that proves its id. It is never resolved.
pub fn get_peer_name(node: NodeId) -> String {
    format!("node-{node}.bursa.invalid")
}

pub fn get_server_name(node: NodeId) -> ServerName<'static> {
    get_peer_name(node).try_into().expect("a peer name is a valid DNS name")
}

/// Checks that `certificate` was issued to `node`. Does not check its signature.
pub fn verify_identity(certificate: &CertificateDer, node: NodeId) -> Result<(), rustls::Error> {
    let certificate = ParsedCertificate::try_from(certificate)?;
    rustls::client::verify_server_name(&certificate, &get_server_name(node))
}
