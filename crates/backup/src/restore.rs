//! Writes a new cluster from a backup.

use std::path::PathBuf;

use anyhow::Context;
use bursa_protocol::{ArchiveConfig, Audit, AuditCapture, ClusterMap, ShardId};
use bursa_server::{Host, InitOptions, OpenNodeDisk, init_cluster_with};
use rayon::prelude::*;

use crate::manifest::{BackupStore, Manifest};

/// The options of [`InitOptions`] that a backup does not decide.
pub struct RestoreOptions {
    pub data_directory: PathBuf,
    pub hosts: Vec<Host>,
    pub base_port: u16,
    pub tls: bool,
    pub archive: Option<ArchiveConfig>,
}

/// The cluster has a new id and a new CA, so no node of the old one can join it. Returns the totals
/// at the cut. After an error, nothing is left in the data directory.
pub fn restore_backup(
    store: &BackupStore,
    manifest: &Manifest,
    options: RestoreOptions,
) -> anyhow::Result<Audit> {
    let RestoreOptions { data_directory, hosts, base_port, tls, archive } = options;
    let archive_store =
        archive.as_ref().map(|archive| bursa_archive::open_store(&archive.url)).transpose()?;
    let Manifest { ledger, currency_decimals, .. } = *manifest;
    let options =
        InitOptions { data_directory, hosts, base_port, ledger, currency_decimals, tls, archive };
    init_cluster_with(&options, &manifest.tokens, |map: &ClusterMap, open_disk: OpenNodeDisk| {
        let restore_shard = |shard: ShardId| -> anyhow::Result<Option<AuditCapture>> {
            let nodes = map.get_replica_nodes(shard).iter();
            let disks = nodes
                .map(|&node| Ok((node, open_disk(node)?)))
                .collect::<anyhow::Result<Vec<_>>>()?;
            let checkpoint = store.read_checkpoint(manifest, shard, disks[0].1.clone())?;
            let capture = checkpoint.ledger.capture_audit();
            checkpoint.restore(map, shard, &disks, archive_store.as_deref())?;
            Ok(capture)
        };
        let shards = (0..ledger.shard_count).into_par_iter();
        let results = shards.map(|shard| {
            restore_shard(shard).with_context(|| format!("cannot restore shard {shard}"))
        });
        manifest.check_audit(
            crate::create_reader_pool()?.install(|| results.collect::<anyhow::Result<_>>())?,
        )
    })
}
