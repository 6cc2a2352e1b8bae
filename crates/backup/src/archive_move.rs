//! Completes a copy of the archive, so that the cluster can move to it.

use anyhow::anyhow;
use bursa_client::Client;
use bursa_protocol::{
    ArchiveConfig, ArchiveStep, BackupProgress, NodeId, ObjectCheck, Request, UploadTarget,
};
use futures::future::try_join_all;
use uuid::Uuid;

use crate::cut::{request_progress, upload_cut, wait_for_copy};

/// Has the nodes check every object of the shards' histories, and of those that `nodes` retain, in
/// `destination`, which has the probe `nonce`. They copy the objects that fail `check` from their disks
/// or from `source`. Returns the number of bytes copied.
pub async fn complete_archive_copy(
    client: &Client,
    nodes: &[NodeId],
    source: &ArchiveConfig,
    (destination, nonce): (&ArchiveConfig, Uuid),
    check: ObjectCheck,
) -> anyhow::Result<u64> {
    let target =
        UploadTarget::Archive { url: destination.url.clone(), nonce, source: source.clone() };
    let shard_results = upload_cut(client, target, check).await?.results;
    let step = ArchiveStep::CopyRetained { copy: Uuid::new_v4(), source: source.clone(), check };
    let request = &Request::ProbeArchive { config: destination.clone(), nonce, step };
    let copies = nodes.iter().map(|&node| {
        wait_for_copy(move || request_progress(client, node, "a retained history", request.clone()))
    });
    let results = shard_results.into_iter().chain(try_join_all(copies).await?);
    let byte_counts = results.map(|result| match result {
        BackupProgress::HistoryCopied { written_bytes } => Ok(written_bytes),
        result => Err(anyhow!("a node answered with {result:?}")),
    });
    byte_counts.sum()
}
