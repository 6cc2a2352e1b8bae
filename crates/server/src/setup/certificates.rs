//! The cluster's certificate authority.

use anyhow::Context;
use bursa_client::identity::get_peer_name;
use bursa_protocol::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, date_time_ymd,
};
use uuid::Uuid;

use super::host::is_loopback;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pub certificate_pem: String,
}

/// What a node needs for TLS.
pub struct Credentials {
    pub ca_certificate_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
}

impl Authority {
    pub fn generate(cluster_id: Uuid) -> anyhow::Result<Self> {
        let (parameters, key) = (create_ca_parameters(cluster_id)?, KeyPair::generate()?);
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(parameters, key), certificate_pem })
    }

    pub fn from_pem(
        cluster_id: Uuid,
        certificate_pem: String,
        key_pem: &str,
    ) -> anyhow::Result<Self> {
        let key = KeyPair::from_pem(key_pem).context("the CA key is malformed")?;
        Ok(Self { issuer: Issuer::new(create_ca_parameters(cluster_id)?, key), certificate_pem })
    }

    pub fn get_key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Issues one certificate for both the peer port and the client port.
    pub fn issue_credentials(&self, node: NodeId, host: &str) -> anyhow::Result<Credentials> {
        let mut names = vec![get_peer_name(node), host.into()];
        if is_loopback(host) {
            let aliases = ["localhost", "127.0.0.1"].into_iter().filter(|&alias| alias != host);
            names.extend(aliases.map(Into::into));
        }
        let mut parameters = create_parameters(&format!("Bursa node {node}"), names)?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        Ok(Credentials {
            ca_certificate_pem: self.certificate_pem.clone(),
            certificate_pem: parameters.signed_by(&key, &self.issuer)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }
}

fn create_ca_parameters(cluster_id: Uuid) -> anyhow::Result<CertificateParams> {
    let mut parameters = create_parameters(&format!("Bursa cluster {cluster_id}"), Vec::new())?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    Ok(parameters)
}

/// The validity period covers every clock value, so that a wrong clock cannot split the cluster.
fn create_parameters(common_name: &str, names: Vec<String>) -> anyhow::Result<CertificateParams> {
    let mut parameters = CertificateParams::new(names)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = date_time_ymd(1970, 1, 1);
    parameters.not_after = date_time_ymd(9999, 12, 31);
    Ok(parameters)
}
