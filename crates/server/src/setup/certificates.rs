//! The cluster's certificate authority.

use anyhow::Context;
use bursa_client::identity::get_peer_name;
use bursa_protocol::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use uuid::Uuid;

use super::TlsNames;
use super::host::is_loopback;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pub certificate_pem: String,
    /// Every certificate that it issues is valid for these too.
    pub tls_names: TlsNames,
}

/// What a node needs for TLS.
pub struct Credentials {
    pub ca_certificate_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
}

impl Authority {
    pub fn generate(cluster_id: Uuid, tls_names: TlsNames) -> anyhow::Result<Self> {
        let (parameters, key) = (create_ca_parameters(cluster_id)?, generate_key()?);
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(parameters, key), certificate_pem, tls_names })
    }

    pub fn from_pem(
        certificate_pem: String,
        key_pem: &str,
        tls_names: TlsNames,
    ) -> anyhow::Result<Self> {
        let key = KeyPair::from_pem(key_pem).context("the CA key is malformed")?;
        let issuer =
            Issuer::from_ca_cert_pem(&certificate_pem, key).context("ca.pem is malformed")?;
        Ok(Self { issuer, certificate_pem, tls_names })
    }

    pub fn get_key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Issues one certificate for both the peer port and the client port.
    pub fn issue_credentials(&self, node: NodeId, host: &str) -> anyhow::Result<Credentials> {
        let key = generate_key()?;
        Ok(Credentials {
            ca_certificate_pem: self.certificate_pem.clone(),
            certificate_pem: self.issue_certificate(node, host, &key)?,
            key_pem: key.serialize_pem(),
        })
    }

    /// Returns the certificate in PEM format.
    pub fn issue_certificate(
        &self,
        node: NodeId,
        host: &str,
        key: &KeyPair,
    ) -> anyhow::Result<String> {
        let mut names = vec![get_peer_name(node), host.into()];
        names.extend_from_slice(self.tls_names.get_names());
        if is_loopback(host) {
            let aliases = ["localhost", "127.0.0.1"].into_iter().filter(|&alias| alias != host);
            names.extend(aliases.map(Into::into));
        }
        let mut parameters = create_parameters(&format!("Bursa node {node}"), names)?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        Ok(parameters.signed_by(key, &self.issuer)?.pem())
    }
}

/// The library's default is P-384, which dominated the CPU time of handshakes.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

pub fn get_authority_name(cluster_id: Uuid) -> String {
    format!("Bursa cluster {cluster_id}")
}

fn create_ca_parameters(cluster_id: Uuid) -> anyhow::Result<CertificateParams> {
    let mut parameters = create_parameters(&get_authority_name(cluster_id), Vec::new())?;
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
