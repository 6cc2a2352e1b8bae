//! Completes a copy of the archive, so that the cluster can move to it.

use anyhow::anyhow;
use bursa_client::Client;
use bursa_protocol::{ArchiveConfig, BackupProgress, ObjectCheck, UploadTarget};

use crate::cut::upload_cut;

/// Has the nodes check every object of the history in the store at `url`, and copy those that fail
/// `check` from their disks or from `source`. Returns the number of bytes copied.
pub async fn complete_archive_copy(
    client: &Client,
    source: &ArchiveConfig,
    url: &str,
    check: ObjectCheck,
) -> anyhow::Result<u64> {
    let target = UploadTarget::Archive { url: url.into(), source: source.clone() };
    let results = upload_cut(client, target, check).await?.results.into_iter();
    let byte_counts = results.map(|result| match result {
        BackupProgress::HistoryCopied { written_bytes } => Ok(written_bytes),
        result => Err(anyhow!("a node answered with {result:?}")),
    });
    byte_counts.sum()
}
