//! Reads the PEM files that hold several certificates.

use anyhow::{Context, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use uuid::Uuid;
use x509_parser::certificate::X509Certificate;

const AUTHORITY_NAME_PREFIX: &str = "Bursa cluster ";

/// What the node and its commands need to know of one certificate.
#[derive(Clone)]
pub struct Certificate {
    pub der: CertificateDer<'static>,
    pub common_name: String,
    pub public_key: Vec<u8>,
    pub expiry_unix_seconds: i64,
    pub is_self_issued: bool,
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
            is_self_issued: parsed.subject() == parsed.issuer(),
            path_length_max: constraints.map(|it| it.value.path_len_constraint.unwrap_or(u32::MAX)),
            der: der.clone(),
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

pub fn format_certificates(certificates: &[Certificate]) -> String {
    let blocks = certificates.iter().map(|it| pem::Pem::new("CERTIFICATE", it.der.to_vec()));
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    blocks.map(|block| pem::encode_config(&block, config)).collect()
}
