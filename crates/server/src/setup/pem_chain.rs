//! Reads the PEM files that hold several certificates.

use anyhow::{Context, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use uuid::Uuid;
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::ParsedExtension;

const AUTHORITY_NAME_PREFIX: &str = "Bursa cluster ";

/// What the node and its commands need to know of one certificate.
#[derive(Clone)]
pub struct Certificate {
    pub der: CertificateDer<'static>,
    pub common_name: String,
    pub public_key: Vec<u8>,
    pub expiry_unix_seconds: i64,
    /// How many levels of CAs may be below it. Absent unless it is a CA.
    pub path_length_max: Option<u32>,
}

pub fn get_authority_name(cluster_id: Uuid) -> String {
    format!("{AUTHORITY_NAME_PREFIX}{cluster_id}")
}

impl Certificate {
    fn parse(der: CertificateDer<'static>) -> anyhow::Result<Self> {
        let (_, parsed): (_, X509Certificate) = x509_parser::parse_x509_certificate(&der)?;
        let common_name = parsed.subject().iter_common_name().find_map(|name| name.as_str().ok());
        let constraints = parsed.basic_constraints()?.filter(|it| it.value.ca);
        Ok(Self {
            common_name: common_name.unwrap_or_default().into(),
            public_key: parsed.public_key().subject_public_key.data.to_vec(),
            expiry_unix_seconds: parsed.validity().not_after.timestamp(),
            path_length_max: constraints.map(|it| it.value.path_len_constraint.unwrap_or(u32::MAX)),
            der: der.clone(),
        })
    }

    pub(super) fn decode(&self) -> X509Certificate<'_> {
        x509_parser::parse_x509_certificate(&self.der).expect("`parse` has accepted it").1
    }

    pub(super) fn get_key_id(&self) -> Option<Vec<u8>> {
        self.decode().extensions().iter().find_map(|extension| match extension.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0.to_vec()),
            _ => None,
        })
    }

    /// Compares the names and the identifiers, by which OpenSSL selects an issuer, but no signature.
    pub(super) fn is_issued_by(&self, issuer: &Self) -> bool {
        let (own, other, key_id) = (self.decode(), issuer.decode(), issuer.get_key_id());
        own.issuer() == other.subject()
            && own.extensions().iter().all(|extension| match extension.parsed_extension() {
                ParsedExtension::AuthorityKeyIdentifier(id) => {
                    let key_ids = id.key_identifier.as_ref().zip(key_id.as_deref());
                    key_ids.is_none_or(|(expected, actual)| expected.0 == actual)
                        && id.authority_cert_serial.is_none_or(|it| it == other.raw_serial())
                }
                _ => true,
            })
    }

    /// Only such a CA admits peers. A company's CA above it also signs for other services.
    pub fn is_cluster_authority(&self) -> bool {
        self.common_name.starts_with(AUTHORITY_NAME_PREFIX)
    }
}

/// Returns at least one certificate. `name` is the file's, for an error.
pub fn parse_certificates(name: &str, text: &str) -> anyhow::Result<Vec<Certificate>> {
    let certificates = CertificateDer::pem_slice_iter(text.as_bytes())
        .map(|der| Certificate::parse(der?))
        .collect::<anyhow::Result<Vec<_>>>()
        .with_context(|| format!("{name} is malformed"))?;
    ensure!(!certificates.is_empty(), "{name} is malformed: it holds no PEM certificate");
    Ok(certificates)
}

/// Returns `first` and then each issuer that is among `others`, which may be in any order.
pub(super) fn build_chain(first: Certificate, mut others: Vec<Certificate>) -> Vec<Certificate> {
    // A node would admit the peers of a CA with a cluster's name.
    others.retain(|it| !it.is_cluster_authority() && it.der != first.der);
    // Of several certificates of one CA, a valid one comes first, and then a self-signed one.
    others.sort_by_cached_key(|it| (!it.decode().validity().is_valid(), !it.is_issued_by(it)));
    let mut chain = vec![first];
    while let Some(last) = chain.last().filter(|last| !last.is_issued_by(last))
        && let Some(index) = others.iter().position(|other| last.is_issued_by(other))
    {
        chain.push(others.remove(index));
    }
    chain
}

pub fn format_certificates(certificates: &[Certificate]) -> String {
    let blocks = certificates.iter().map(|it| pem::Pem::new("CERTIFICATE", it.der.to_vec()));
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    blocks.map(|block| pem::encode_config(&block, config)).collect()
}
