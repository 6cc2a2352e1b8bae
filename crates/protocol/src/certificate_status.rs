//! The TLS files that a node has loaded, as an extension of its status.

use serde::{Deserialize, Serialize};

use crate::Extension;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateStatus {
    /// Of `ca.pem`, `node.pem` and `node.key`.
    pub files_digest: [u8; 32],
    /// The first expiry among the certificates that clients verify.
    pub expiry_unix_seconds: i64,
}

impl Extension for CertificateStatus {
    const TAG: u32 = 107;
}
