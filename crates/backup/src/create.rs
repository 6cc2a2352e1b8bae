//! Takes a backup of a running cluster.

use anyhow::{Context, anyhow, ensure};
use bursa_client::{Client, ClientError};
use bursa_protocol::{BackupProgress, ClusterMap, ObjectCheck, UploadTarget};
use bursa_replica::Checkpoint;
use rayon::prelude::*;
use tokio::task::spawn_blocking;

use crate::cut::{UploadedCut, upload_cut};
use crate::manifest::Manifest;
use crate::store::BackupStore;

/// Succeeds only once every object that a restore needs has passed `check` in `store`, and the
/// checkpoints have been read back and sum to the supply.
pub async fn create_backup(
    client: &Client,
    store: &BackupStore,
    check: ObjectCheck,
) -> anyhow::Result<Manifest> {
    let (map, owned_store) = (client.fetch_map().await?, store.clone());
    let is_new_store = map.needs_backup_url(&store.url);
    spawn_blocking(move || prepare_store(&owned_store, &map)).await??;
    // This precedes the manifest's map, so a concurrent move is either in that or told to the store.
    if is_new_store {
        let add_url = |map: &mut ClusterMap| {
            map.add_backup_url(&store.url);
            Ok(())
        };
        client.update_map(add_url).await.context("no backup was made")?;
    }

    let target = UploadTarget::Backup { url: store.url.clone() };
    let UploadedCut { time, results } = upload_cut(client, target, check).await?;
    let shards = results.into_iter().map(|result| match result {
        BackupProgress::Done(shard_backup) => Ok(shard_backup),
        result => Err(anyhow!("a node answered with {result:?}")),
    });
    let shards = shards.collect::<anyhow::Result<_>>()?;
    let (mut manifest, store) =
        (Manifest::new(&*client.fetch_map().await?, time, shards), store.clone());
    spawn_blocking(move || {
        check_checkpoints(&store, &mut manifest).context("no backup was made")?;
        store.write_manifest(&manifest).map(|()| manifest)
    })
    .await?
}

/// Stores the backup's time in the cluster map, from which every node reports its age.
pub async fn record_backup(client: &Client, manifest: &Manifest) -> Result<(), ClientError> {
    let set_time = |map: &mut ClusterMap| {
        map.last_backup_unix_ms = Some(manifest.cut_unix_ms);
        Ok(())
    };
    client.update_map(set_time).await.map(drop)
}

fn prepare_store(store: &BackupStore, map: &ClusterMap) -> anyhow::Result<()> {
    if let Some(archive) = &map.archive {
        ensure!(
            !store.has_marker(archive.id)?,
            "{} is the cluster's archive, so a backup there is no second copy. Choose another \
             store. If it is a former archive, delete its object markers/{}",
            store.url,
            archive.id.simple()
        );
    }
    store.write_marker(map.cluster_id)
}

/// Completes `manifest` with what only the checkpoints know.
fn check_checkpoints(store: &BackupStore, manifest: &mut Manifest) -> anyhow::Result<()> {
    let results = (0..manifest.ledger.shard_count).into_par_iter().map(|shard| {
        let Checkpoint { ledger, history } = store.inspect_checkpoint(manifest, shard)?;
        let lost_ranges = history.get_manifest().get_lost_segments().to_vec();
        let recovery_count = u64::from(ledger.get_summary().recovery.recovery_count);
        Ok((ledger.capture_audit(), lost_ranges, recovery_count, ledger.get_stamp().unix_ms))
    });
    let results: Vec<_> =
        crate::create_reader_pool()?.install(|| results.collect::<anyhow::Result<_>>())?;
    let (captures, lost_ranges, recovery_counts, stamps_ms): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
        results.into_iter().collect();
    manifest.lost_segments = lost_ranges.into_iter().collect();
    manifest.recovery_count = recovery_counts.iter().sum();
    manifest.limit_cut_time(stamps_ms.into_iter().max().unwrap_or_default());
    manifest.check_audit(captures).map(drop)
}
