//! Further names in every node's certificate, such as a load balancer's.

use std::path::Path;

use anyhow::{Context, ensure};
use rustls::pki_types::ServerName;

use super::{PUBLIC_MODE, read_text, replace_file};

/// Beside the CA key, with one name per line, so that later nodes get the names too.
const TLS_NAMES_FILE: &str = "tls-names.txt";

/// Bounds the size of a certificate, which every handshake carries.
const NAME_COUNT_MAX: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct TlsNames(Vec<String>);

impl TlsNames {
    pub fn parse(names: &[impl AsRef<str>]) -> anyhow::Result<Self> {
        let name_count = names.len();
        ensure!(
            name_count <= NAME_COUNT_MAX,
            "there are {name_count} TLS names, but at most {NAME_COUNT_MAX} are allowed"
        );
        let names = names.iter().map(|name| normalize_name(name.as_ref()));
        Ok(Self(names.collect::<Result<_, _>>()?))
    }

    pub(super) fn load(data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(TLS_NAMES_FILE);
        let text = if path.exists() { read_text(&path)? } else { String::new() };
        Self::parse(&Vec::from_iter(text.split_whitespace()))
            .with_context(|| format!("{} is invalid", path.display()))
    }

    pub(super) fn save(&self, data_directory: &Path) -> anyhow::Result<()> {
        let text: String = self.0.iter().flat_map(|name| [name, "\n"]).collect();
        replace_file(&data_directory.join(TLS_NAMES_FILE), &text, PUBLIC_MODE)
    }

    pub fn get_names(&self) -> &[String] {
        &self.0
    }
}

fn normalize_name(text: &str) -> anyhow::Result<String> {
    let name = text.trim().trim_matches(['[', ']']).trim_end_matches('.').to_ascii_lowercase();
    ensure!(
        ServerName::try_from(name.as_str()).is_ok(),
        "TLS name {text:?} must be a DNS name or an IP address, without a port or a wildcard"
    );
    // With such a name, one node's certificate would prove the id of another.
    ensure!(!name.ends_with(".bursa.invalid"), "TLS name {text:?} is reserved for node ids");
    Ok(name)
}
