use std::fmt;
use std::path::{Path, PathBuf};

use bursa_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::ClientError;

/// The contents of `client.toml`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// One URL per node, in node order.
    pub endpoints: Vec<String>,
    pub token: String,
    /// The cluster's CA certificate in PEM format. Required for `https` endpoints.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_file: Option<PathBuf>,
    /// The client refuses the certificates of these nodes, even before it has a cluster map.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed_nodes: Vec<NodeId>,
}

impl ClientConfig {
    /// Reads the file at `path`, and resolves a relative `ca_file` against its directory.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ClientError> {
        let path = path.as_ref();
        let create_error =
            |cause: &str| ClientError::Config(format!("cannot load {}: {cause}", path.display()));
        let text =
            std::fs::read_to_string(path).map_err(|error| create_error(&error.to_string()))?;
        let mut config = Self::parse(&text).map_err(|cause| create_error(&cause))?;
        if let (Some(ca_file), Some(directory)) = (&mut config.ca_file, path.parent()) {
            *ca_file = directory.join(&*ca_file);
        }
        Ok(config)
    }

    /// The error quotes nothing of `text`, since the token may stand anywhere in it.
    pub fn parse(text: &str) -> Result<Self, String> {
        toml::from_str(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
            match error.message().rsplit_once(", expected ") {
                Some((_, expected)) => format!("line {line}: expected {expected}"),
                None => format!("line {line}: {}", error.message()),
            }
        })
    }
}

impl fmt::Debug for ClientConfig {
    /// Omits the token, so that it stays out of logs.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ClientConfig")
            .field("endpoints", &self.endpoints)
            .field("ca_file", &self.ca_file)
            .field("removed_nodes", &self.removed_nodes)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_error_quotes_a_misplaced_token() {
        for text in [
            "endpoints = 'SECRET'",
            "SECRET = 1",
            "token = SECRET",
            "token = 'SECRET",
            "removed_nodes = ['SECRET']",
            "SECRET = 1\nSECRET = 2",
        ] {
            let error = ClientConfig::parse(text).unwrap_err();
            assert!(error.starts_with("line ") && !error.contains("SECRET"), "{text}: {error}");
        }
    }
}
