//! Writes the shards of a new cluster from a backup.

use std::sync::Arc;

use anyhow::Context;
use bursa_protocol::{Audit, AuditCapture, ClusterMap, NodeId, ShardId};
use bursa_storage::Disk;
use rayon::prelude::*;

use crate::account_ids::AccountIdReserver;
use crate::manifest::Manifest;
use crate::store::BackupStore;

/// Writes each shard to the disks of the nodes that `map` places it on, and its archived history to
/// the archive of `map`, if there is one. Returns the totals at the cut.
///
/// Without a `reserver`, each shard chooses its new account ids as after a recovery.
pub fn restore_shards(
    store: &BackupStore,
    manifest: &Manifest,
    map: &ClusterMap,
    reserver: Option<&AccountIdReserver>,
    open_disk: impl Fn(NodeId) -> anyhow::Result<Arc<dyn Disk>> + Sync,
) -> anyhow::Result<Audit> {
    let archive = map.archive.as_ref().map(|it| bursa_archive::open_store(&it.url)).transpose()?;
    let restore_shard = |shard: ShardId| -> anyhow::Result<Option<AuditCapture>> {
        let nodes = map.get_replica_nodes(shard).iter();
        let disks =
            nodes.map(|&node| Ok((node, open_disk(node)?))).collect::<anyhow::Result<Vec<_>>>()?;
        let checkpoint = store.read_checkpoint(manifest, shard, disks[0].1.clone())?;
        let capture = checkpoint.ledger.capture_audit();
        let id_end = checkpoint.ledger.get_account_id_end();
        let first_account_id = reserver.map(|it| it.reserve_ids(id_end)).transpose()?;
        checkpoint.restore(map, shard, &disks, archive.as_deref(), first_account_id)?;
        Ok(capture)
    };
    let results = (0..manifest.ledger.shard_count)
        .into_par_iter()
        .map(|shard| restore_shard(shard).with_context(|| format!("cannot restore shard {shard}")));
    manifest.check_audit(
        crate::create_reader_pool()?.install(|| results.collect::<anyhow::Result<_>>())?,
    )
}
