//! Loads a node's TLS files again when they change, so that a new certificate needs no restart.

use std::path::Path;
use std::time::Duration;

use bursa_protocol::NodeId;
use uuid::Uuid;

use super::{Tls, verify_cluster};
use crate::setup::Credentials;

/// File notifications miss a replaced symbolic link, which is how Kubernetes updates a secret.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Tls {
    /// Runs on its own thread. Files that do not fit together leave the previous ones in use.
    pub fn run_reloads(&self, directory: &Path, cluster_id: Uuid, node: NodeId) {
        let mut last_error = String::new();
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let error = self.reload_files(directory, cluster_id, node).err();
            let error = error.map_or(String::new(), |error| format!("{error:#}"));
            if !error.is_empty() && error != last_error {
                tracing::warn!(
                    error,
                    "the changed TLS files are unusable, so the previous ones stay"
                );
            }
            last_error = error;
        }
    }

    fn reload_files(&self, directory: &Path, cluster_id: Uuid, node: NodeId) -> anyhow::Result<()> {
        let credentials = Credentials::load(directory)?;
        if credentials.compute_digest() != self.get_status().files_digest {
            let next = Self::new(node, &credentials)?;
            verify_cluster(&credentials, cluster_id)?;
            self.replace_configs(&next);
            tracing::info!("loaded the changed TLS files");
        }
        Ok(())
    }
}
