//! The cluster's certificate authority.

use std::path::Path;

use anyhow::{Context, ensure};
use bursa_client::get_token_digest;
use bursa_client::identity::get_peer_name;
use bursa_protocol::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, date_time_ymd,
};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::chain_checks::{check_chain, check_distinct_issuers};
use super::host::is_loopback;
use super::node_directory::{CERTIFICATE_FILE, KEY_FILE};
use super::pem_chain::{
    Certificate, build_chain, format_certificates, get_authority_name, parse_certificates,
};
use super::{CA_CERTIFICATE_FILE, TlsNames, read_text};
use crate::tls::{verify_as_peer, verify_as_server};

const CLIENT_REFUSAL: &str = "clients would refuse the certificates of this CA";

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// What `ca.pem` holds: `chain`, and during a rotation that of another CA.
    pub certificate_pem: String,
    /// Its own certificate, and then those of the company's CAs above it.
    chain: Vec<Certificate>,
    /// Every certificate that it issues is valid for these too.
    pub tls_names: TlsNames,
}

/// Who must accept a new certificate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verifiers {
    /// They trust the cluster's CA, and ignore the CAs above it.
    Peers,
    PeersAndClients,
}

/// What a node needs for TLS.
#[derive(Serialize, Deserialize)]
pub struct Credentials {
    pub ca_certificate_pem: String,
    pub certificate_pem: String,
    pub key_pem: String,
}

impl Credentials {
    pub fn load(node_directory: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            ca_certificate_pem: read_text(&node_directory.join(CA_CERTIFICATE_FILE))?,
            certificate_pem: read_text(&node_directory.join(CERTIFICATE_FILE))?,
            key_pem: read_text(&node_directory.join(KEY_FILE))?,
        })
    }

    /// Ignores white space, which deployment tools change.
    pub fn compute_digest(&self) -> [u8; 32] {
        let texts = [&self.ca_certificate_pem, &self.certificate_pem, &self.key_pem];
        get_token_digest(&String::from_iter(texts.iter().flat_map(|text| text.split_whitespace())))
    }
}

impl Authority {
    pub fn generate(cluster_id: Uuid, tls_names: TlsNames) -> anyhow::Result<Self> {
        let key = generate_key()?;
        let certificate_pem = create_ca_parameters(cluster_id)?.self_signed(&key)?.pem();
        Self::from_pem(certificate_pem, &key.serialize_pem(), tls_names)
    }

    /// Takes the certificate that belongs to the key.
    pub fn from_pem(
        certificate_pem: String,
        key_pem: &str,
        tls_names: TlsNames,
    ) -> anyhow::Result<Self> {
        let key = KeyPair::from_pem(key_pem).context("the CA key is malformed, or not PKCS#8")?;
        let certificates = parse_certificates("ca.pem", &certificate_pem)?;
        let own = certificates.iter().find(|it| it.public_key == key.public_key_raw());
        let own = own.context("the CA key belongs to none of the CA's certificates")?.clone();
        let issuer = Issuer::from_ca_cert_der(&own.der, key).context("ca.pem is malformed")?;
        let chain = build_chain(own, certificates);
        Ok(Self { issuer, certificate_pem, chain, tls_names })
    }

    /// Peers accept whatever their CA has signed, so a cluster shares it with nothing else. A company's
    /// CA is therefore either named for this cluster, or signs a new one that is.
    pub fn from_company(
        cluster_id: Uuid,
        chain_pem: &str,
        key_pem: &str,
        tls_names: TlsNames,
    ) -> anyhow::Result<Self> {
        parse_certificates("--ca-certificate", chain_pem)?;
        let company = Self::from_pem(chain_pem.into(), key_pem, tls_names.clone())?;
        let (own, name) = (&company.chain[0], get_authority_name(cluster_id));
        let path_length_max = own.path_length_max.context("--ca-certificate is not a CA's")?;
        // The text may have held the key too, which must not reach ca.pem.
        let chain_pem = format_certificates(&company.chain);
        if own.common_name == name {
            return Self::from_pem(chain_pem, key_pem, tls_names);
        }
        ensure!(
            path_length_max > 0 && !own.is_cluster_authority(),
            "the CA {:?} may not sign another CA. Pass one that may, or one with the common name {name:?}",
            own.common_name
        );
        let (mut parameters, key) = (create_ca_parameters(cluster_id)?, generate_key()?);
        parameters.use_authority_key_identifier_extension = true;
        let certificate_pem = parameters.signed_by(&key, &company.issuer)?.pem();
        Self::from_pem(certificate_pem + &chain_pem, &key.serialize_pem(), tls_names)
    }

    pub(super) fn get_certificate(&self) -> &Certificate {
        &self.chain[0]
    }

    pub(super) fn get_root(&self) -> &Certificate {
        self.chain.last().expect("the chain has the CA's own certificate")
    }

    pub fn get_key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Fails if clients refuse every certificate of this CA, whatever its names are.
    pub(super) fn check_chain(&self) -> anyhow::Result<()> {
        check_chain(&self.chain).context(CLIENT_REFUSAL)
    }

    /// Fails unless clients can use one `ca.pem` for both CAs.
    pub(super) fn check_overlap(&self, other: &Self) -> anyhow::Result<()> {
        check_distinct_issuers(&self.chain, &other.chain)
            .and_then(|()| check_distinct_issuers(&other.chain, &self.chain))
            .context(CLIENT_REFUSAL)
    }

    /// Issues one certificate for both the peer port and the client port.
    pub fn issue_credentials(&self, node: NodeId, host: &str) -> anyhow::Result<Credentials> {
        self.issue_certificate(node, host, &generate_key()?, Verifiers::PeersAndClients)
    }

    /// It has none of `tls_names`, so that no fault of theirs or of the chain prevents a rotation.
    pub(super) fn issue_operator_credentials(&self, node: NodeId) -> anyhow::Result<Credentials> {
        self.sign_and_verify(node, vec![get_peer_name(node)], &generate_key()?, Verifiers::Peers)
    }

    pub(super) fn issue_certificate(
        &self,
        node: NodeId,
        host: &str,
        key: &KeyPair,
        verifiers: Verifiers,
    ) -> anyhow::Result<Credentials> {
        let mut names = vec![get_peer_name(node), host.into()];
        names.extend_from_slice(self.tls_names.get_names());
        if is_loopback(host) {
            let aliases = ["localhost", "127.0.0.1"].into_iter().filter(|&alias| alias != host);
            names.extend(aliases.map(Into::into));
        }
        self.sign_and_verify(node, names, key, verifiers)
    }

    /// Signs every certificate of a node or an operator, and returns none that `verifiers` refuse.
    fn sign_and_verify(
        &self,
        node: NodeId,
        names: Vec<String>,
        key: &KeyPair,
        verifiers: Verifiers,
    ) -> anyhow::Result<Credentials> {
        let mut parameters = create_parameters(&format!("Bursa node {node}"), names.clone())?;
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let own = &self.chain[0];
        let chain = if own.is_issued_by(own) { &[] } else { &self.chain[..] };
        let credentials = Credentials {
            ca_certificate_pem: self.certificate_pem.clone(),
            certificate_pem: parameters.signed_by(key, &self.issuer)?.pem()
                + &format_certificates(chain),
            key_pem: key.serialize_pem(),
        };
        let describe_refusal = |verifier| {
            format!("{verifier} would refuse a certificate of this CA for {}", names.join(", "))
        };
        verify_as_peer(node, &credentials).with_context(|| describe_refusal("the nodes"))?;
        if verifiers == Verifiers::PeersAndClients {
            self.check_chain()?;
            verify_as_server(&credentials.certificate_pem, self.get_root(), &names)
                .with_context(|| describe_refusal("clients"))?;
        }
        Ok(credentials)
    }
}

/// The library's default is P-384, which dominated the CPU time of handshakes.
pub(super) fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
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
