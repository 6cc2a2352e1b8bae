use rcgen::{
    BasicConstraints, CertificateParams, CustomExtension, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints, date_time_ymd,
};
use uuid::Uuid;

use crate::operator::OPERATOR_NODE;
use crate::setup::{Authority, TlsNames, get_authority_name, parse_certificates};

type Change = fn(&mut CertificateParams);

/// A company's issuing CA, its parent and its root, in that order.
struct Company {
    certificate_pems: Vec<String>,
    key_pem: String,
}

impl Company {
    /// Applies `change` to the CA at `changed_index`.
    fn create(changed_index: usize, change: impl Fn(&mut CertificateParams)) -> Self {
        let (mut certificate_pems, mut parent) = (Vec::new(), None::<Issuer<KeyPair>>);
        for (index, name) in ["issuer", "parent", "root"].into_iter().enumerate().rev() {
            let (mut parameters, key) =
                (CertificateParams::default(), KeyPair::generate().unwrap());
            parameters.distinguished_name.push(DnType::CommonName, name);
            parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            if name == "parent" {
                let email_type = DnType::CustomDnType(vec![1, 2, 840, 113_549, 1, 9, 1]);
                parameters.distinguished_name.push(email_type, "pki@mail.internal.test");
            }
            if index == changed_index {
                change(&mut parameters);
            }
            let certificate = match &parent {
                None => parameters.self_signed(&key),
                Some(parent) => parameters.signed_by(&key, parent),
            };
            certificate_pems.insert(0, certificate.unwrap().pem());
            parent = Some(Issuer::new(parameters, key));
        }
        Self { certificate_pems, key_pem: parent.unwrap().key().serialize_pem() }
    }

    fn create_authority(&self, indexes: &[usize], tls_names: &[&str]) -> anyhow::Result<Authority> {
        let chain_pem = String::from_iter(indexes.iter().map(|&it| &*self.certificate_pems[it]));
        Authority::from_company(Uuid::nil(), &chain_pem, &self.key_pem, TlsNames::parse(tls_names)?)
    }

    /// Returns the common names of the node's chain, or the error.
    fn issue_chain(&self, indexes: &[usize], tls_names: &[&str]) -> Result<Vec<String>, String> {
        let authority = self.create_authority(indexes, tls_names);
        let credentials = authority.and_then(|it| it.issue_credentials(0, "a.internal.test"));
        let pem = credentials.map_err(|error| format!("{error:#}"))?.certificate_pem;
        Ok(parse_certificates("", &pem).unwrap().into_iter().map(|it| it.common_name).collect())
    }
}

fn constrain_names(parameters: &mut CertificateParams) {
    let names = ["bursa.invalid", "internal.test"];
    let permitted_subtrees = names.map(|name| GeneralSubtree::DnsName(name.into())).into();
    parameters.name_constraints =
        Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
}

#[test]
fn a_chain_is_accepted_in_any_order_but_only_with_its_root() {
    let company = Company::create(0, |_| {});
    for indexes in [&[0, 1, 2][..], &[2, 1, 0], &[0, 2, 1], &[1, 0, 2, 1, 0]] {
        assert_eq!(company.issue_chain(indexes, &[]).unwrap()[2..], ["issuer", "parent", "root"]);
    }
    for (indexes, missing_name) in [(&[0][..], "parent"), (&[0, 2], "parent"), (&[0, 1], "root")] {
        let error = company.issue_chain(indexes, &[]).unwrap_err();
        assert!(error.contains(&format!("the certificate of \"CN={missing_name}")), "{error}");
    }
}

#[test]
fn a_defect_that_openssl_refuses_is_refused_at_every_level() {
    let defects: [(Change, &str); 7] = [
        (|it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth], "serverAuth"),
        (|it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::Any], "serverAuth"),
        (|it| it.key_usages = vec![KeyUsagePurpose::DigitalSignature], "keyCertSign"),
        (|it| it.is_ca = IsCa::ExplicitNoCa, "CA"),
        (|it| it.not_before = date_time_ymd(2999, 1, 1), "valid only from"),
        (|it| it.not_after = date_time_ymd(2001, 1, 1), "valid only from"),
        (
            |it| {
                let mut extension = CustomExtension::from_oid_content(&[1, 2, 3, 4], vec![5, 0]);
                extension.set_criticality(true);
                it.custom_extensions.push(extension);
            },
            "1.2.3.4",
        ),
    ];
    for (change, expected) in defects {
        for index in 0..3 {
            let error = Company::create(index, change).issue_chain(&[0, 1, 2], &[]).unwrap_err();
            assert!(error.contains(expected), "CA {index}: {error}");
        }
    }
}

#[test]
fn a_ca_that_is_limited_to_servers_is_accepted_at_every_level() {
    for index in 0..3 {
        let change: Change =
            |it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        assert_eq!(Company::create(index, change).issue_chain(&[0, 1, 2], &[]).unwrap().len(), 5);
    }
}

#[test]
fn a_name_outside_any_constraints_is_refused_but_does_not_lock_out_the_operator() {
    let own_ca = Company::create(0, |parameters| {
        parameters.distinguished_name.push(DnType::CommonName, get_authority_name(Uuid::nil()));
        constrain_names(parameters);
    });
    for company in (0..3).map(|index| Company::create(index, constrain_names)).chain([own_ca]) {
        company.issue_chain(&[0, 1, 2], &["lb.internal.test"]).unwrap();
        let error = company.issue_chain(&[0, 1, 2], &["lb.public.test"]).unwrap_err();
        assert!(error.contains("NameConstraintViolation"), "{error}");
        let authority = company.create_authority(&[0, 1, 2], &["lb.public.test"]).unwrap();
        authority.issue_operator_credentials(OPERATOR_NODE).unwrap();
    }
}

#[test]
fn two_chains_with_equal_names_and_no_key_identifiers_cannot_overlap() {
    let create_authority = || Company::create(0, |_| {}).create_authority(&[0, 1, 2], &[]).unwrap();
    let (old, new) = (create_authority(), create_authority());
    let error = new.check_overlap(&old).unwrap_err();
    assert!(format!("{error:#}").contains("tell them apart"), "{error:#}");
    old.check_overlap(&old).unwrap();
    old.check_overlap(&Authority::generate(Uuid::nil(), TlsNames::default()).unwrap()).unwrap();
}

#[test]
fn name_constraints_apply_to_the_email_address_of_a_subject() {
    for (base, is_match) in [
        ("pki@mail.internal.test", true),
        ("MAIL.internal.test", true),
        (".internal.test", true),
        ("internal.test", false),
        ("ki@mail.internal.test", false),
    ] {
        for is_excluded in [false, true] {
            let company = Company::create(2, |parameters| {
                let mut subtrees = [Vec::new(), Vec::new()];
                subtrees[usize::from(is_excluded)].push(GeneralSubtree::Rfc822Name(base.into()));
                let [permitted_subtrees, excluded_subtrees] = subtrees;
                parameters.name_constraints =
                    Some(NameConstraints { permitted_subtrees, excluded_subtrees });
            });
            let result = company.issue_chain(&[0, 1, 2], &[]);
            assert_eq!(result.is_ok(), is_match != is_excluded, "{base}: {result:?}");
        }
    }
}
