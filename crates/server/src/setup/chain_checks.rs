//! Whether clients that use OpenSSL, such as Python, Node.js and curl, accept a chain of CAs.
//!
//! The TLS library verifies signatures and name constraints. It ignores every key usage, and reads
//! only the name, the key and the name constraints of a root, so the rest is checked here.

#[cfg(test)]
mod tests;

use anyhow::{Context, ensure};
use x509_parser::extensions::{GeneralName, GeneralSubtree, NameConstraints, ParsedExtension};
use x509_parser::x509::X509Version;

use super::pem_chain::Certificate;

/// `chain` starts with the cluster's CA, and each certificate is followed by its issuer.
pub(super) fn check_chain(chain: &[Certificate]) -> anyhow::Result<()> {
    let root = chain.last().expect("the chain has the cluster's CA");
    ensure!(
        root.is_issued_by(root),
        "the chain does not reach a self-signed root: it lacks the certificate of {:?}, which has \
         issued {:?}",
        root.decode().issuer().to_string(),
        root.common_name
    );
    // A rotation's `ca.pem` has two CAs with this name.
    ensure!(
        chain[0].get_key_id().is_some(),
        "the CA {:?} has no subject key identifier",
        chain[0].common_name
    );
    chain.iter().enumerate().try_for_each(|(index, certificate)| {
        check_authority(certificate, &chain[..index], &chain[0].common_name)
            .with_context(|| format!("the CA {:?} is unusable", certificate.common_name))
    })
}

fn check_authority(
    certificate: &Certificate,
    below: &[Certificate],
    cluster_name: &str,
) -> anyhow::Result<()> {
    let (decoded, below_count) = (certificate.decode(), below.len() as u32);
    let validity = decoded.validity();
    let (start, end) = (validity.not_before, validity.not_after);
    ensure!(validity.is_valid(), "it is valid only from {start} to {end}");

    let is_old_root = decoded.version() == X509Version::V1 && certificate.is_issued_by(certificate);
    let path_length_max = certificate.path_length_max.or(is_old_root.then_some(u32::MAX));
    ensure!(
        path_length_max.context("its basic constraints lack CA:TRUE")? >= below_count,
        "its path length must be at least {below_count}. Pass a CA with the common name \
         {cluster_name:?} that is within it"
    );
    for extension in decoded.extensions() {
        match extension.parsed_extension() {
            ParsedExtension::KeyUsage(usage) => {
                ensure!(usage.key_cert_sign(), "its key usage lacks keyCertSign");
            }
            ParsedExtension::ExtendedKeyUsage(usage) => {
                ensure!(usage.server_auth, "its extended key usage lacks serverAuth");
            }
            ParsedExtension::NameConstraints(constraints) => {
                below.iter().try_for_each(|it| check_subject_emails(it, constraints))?;
            }
            ParsedExtension::BasicConstraints(_)
            | ParsedExtension::SubjectAlternativeName(_)
            | ParsedExtension::CRLDistributionPoints(_)
            | ParsedExtension::CertificatePolicies(_)
            | ParsedExtension::PolicyConstraints(_)
            | ParsedExtension::PolicyMappings(_)
            | ParsedExtension::InhibitAnyPolicy(_) => {}
            _ => ensure!(
                !extension.critical,
                "its critical extension {} is unsupported",
                extension.oid
            ),
        }
    }
    Ok(())
}

/// The TLS library applies name constraints only to alternative names.
fn check_subject_emails(
    certificate: &Certificate,
    constraints: &NameConstraints,
) -> anyhow::Result<()> {
    for attribute in certificate.decode().subject().iter_email() {
        let address = attribute.as_str()?.to_ascii_lowercase();
        let list_matches =
            |subtrees: &Option<Vec<GeneralSubtree>>| {
                Vec::from_iter(subtrees.iter().flatten().filter_map(|subtree| {
                    let GeneralName::RFC822Name(base) = subtree.base else { return None };
                    // An address, a host or a domain with a leading dot (RFC 5280, section 4.2.1.10).
                    let base = base.to_ascii_lowercase();
                    let prefix = address.strip_suffix(&base);
                    Some(prefix.is_some_and(|it| {
                        it.is_empty() || it.ends_with('@') || base.starts_with('.')
                    }))
                }))
            };
        let permitted = list_matches(&constraints.permitted_subtrees);
        ensure!(
            (permitted.is_empty() || permitted.contains(&true))
                && !list_matches(&constraints.excluded_subtrees).contains(&true),
            "its name constraints forbid the address {address} of {:?}",
            certificate.common_name
        );
    }
    Ok(())
}

/// OpenSSL takes the first trusted certificate that could be the issuer, and tries no other. So no
/// CA of `other_chain` may pass for one of `chain` that has another key.
pub(super) fn check_distinct_issuers(
    chain: &[Certificate],
    other_chain: &[Certificate],
) -> anyhow::Result<()> {
    for (certificate, issuer) in chain.iter().zip(&chain[1..]) {
        let mut candidates = other_chain.iter().filter(|other| certificate.is_issued_by(other));
        ensure!(
            candidates.all(|other| other.public_key == issuer.public_key),
            "the old and the new chain each have a CA named {:?}, and no key identifiers tell them \
             apart. Rotate to a self-signed CA first",
            issuer.common_name
        );
    }
    Ok(())
}
