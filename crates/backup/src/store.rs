//! The store that holds backups, and the choice among them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bursa_protocol::ShardId;
use bursa_replica::Checkpoint;
use bursa_storage::{
    Archive, Disk, ObjectStore, StorageError, get_object, list_objects, put_object,
};
use rayon::prelude::*;
use uuid::Uuid;

use crate::empty_disk::EmptyDisk;
use crate::manifest::Manifest;

const DIRECTORY: &str = "backups";

/// Every call blocks.
#[derive(Clone)]
pub struct BackupStore {
    pub(crate) url: String,
    pub(crate) store: Arc<dyn ObjectStore>,
    /// Reads the history's objects.
    archive: Arc<Archive>,
}

impl BackupStore {
    pub fn open(url: &str) -> anyhow::Result<Self> {
        let store = bursa_archive::open_store(url)?;
        Ok(Self { url: url.into(), archive: Arc::new(Archive::for_backup(store.clone())), store })
    }

    /// Returns the ids of the backups, oldest first. A mistyped URL is an empty store, which must not
    /// look like a success, so that is an error.
    pub fn list_ids(&self) -> anyhow::Result<Vec<String>> {
        let names = self.list_objects(DIRECTORY)?;
        let mut ids =
            Vec::from_iter(names.iter().filter_map(|it| parse_backup_id(it)).map(String::from));
        ids.dedup();
        ensure!(!ids.is_empty(), "{} holds no backup", self.url);
        Ok(ids)
    }

    /// Returns the cluster id in each manifest that still shows one. Damage elsewhere in a manifest
    /// does not matter, so it is neither verified nor decoded.
    pub(crate) fn list_cluster_ids(&self) -> anyhow::Result<Vec<Uuid>> {
        let names = self.list_objects(DIRECTORY)?;
        let manifests = names.par_iter().filter(|name| parse_backup_id(name).is_some());
        let cluster_ids = manifests.map(|name| {
            let contents = self.store.get(name).with_context(|| format!("cannot read {name}"))?;
            Ok(Manifest::find_cluster_id(&contents))
        });
        crate::create_reader_pool()?.install(|| cluster_ids.filter_map(Result::transpose).collect())
    }

    /// Fails unless the store has the backup `id`.
    pub fn require_id(&self, id: &str) -> anyhow::Result<()> {
        ensure!(self.list_ids()?.iter().any(|it| it == id), "{} holds no backup {id}", self.url);
        Ok(())
    }

    pub fn read_manifest(&self, id: &str) -> anyhow::Result<Manifest> {
        let directory = format!("{DIRECTORY}/{id}");
        let is_manifest =
            |name: &&String| name.rsplit_once('/').is_some_and(|it| it.0 == directory);
        let names = self.list_objects(&directory)?;
        let name = names.iter().rfind(is_manifest);
        let name = name.with_context(|| format!("{} holds no backup {id}", self.url))?;
        let read = || Manifest::decode(&get_object(&*self.store, name)?);
        read().with_context(|| format!("cannot read backup {id}"))
    }

    /// Returns the newest backup, and fails if any other could be the one that the operator means.
    pub fn find_newest_manifest(&self) -> anyhow::Result<Manifest> {
        let ids = self.list_ids()?;
        let manifests = crate::create_reader_pool()?.install(|| {
            ids.par_iter().map(|id| self.read_manifest(id)).collect::<anyhow::Result<Vec<_>>>()
        });
        let mut manifests =
            manifests.context("the newest backup is unknown, so pass --backup ID")?;
        let newest_ids = BTreeMap::from_iter(manifests.iter().map(|it| (it.cluster_id, &it.id)));
        if newest_ids.len() > 1 {
            let lines =
                newest_ids.iter().map(|(cluster, id)| format!("\n  cluster {cluster}: {id}"));
            bail!(
                "{} holds backups of {} clusters, so pass --backup ID. The newest of each is:{}",
                self.url,
                newest_ids.len(),
                String::from_iter(lines)
            );
        }
        let newest = manifests.pop().expect("the store has a backup");
        let separated = self.find_backup_across_recovery(&newest, &manifests);
        if let Some(Manifest { id, .. }) =
            separated.context("the newest backup is unknown, so pass --backup ID")?
        {
            bail!(
                "backup {} has the latest time, but a recovery separates it from {id}, so pass \
                 --backup ID. The cluster was moved or recovered, or a copy of its files made one \
                 of them",
                newest.id
            );
        }
        if let Some(Manifest { id, .. }) = manifests.iter().rfind(|other| newest.is_behind(other)) {
            bail!(
                "backup {} has the latest time, but a shard has more events in {id}, so pass \
                 --backup ID. A clock was wrong, or a copy of the cluster made one of them",
                newest.id
            );
        }
        Ok(newest)
    }

    /// Returns the last of `others` whose count of recoveries differs from that of `newest`.
    fn find_backup_across_recovery<'a>(
        &self,
        newest: &Manifest,
        others: &'a [Manifest],
    ) -> anyhow::Result<Option<&'a Manifest>> {
        // Checkpoints are large, so those of `newest` are read only if there is another backup.
        if others.is_empty() {
            return Ok(None);
        }
        let newest_count = self.read_recovery_count(newest)?;
        for other in others.iter().rev() {
            if self.read_recovery_count(other)? != newest_count {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    /// Reads the checkpoints if the format of `manifest` lacks the count.
    fn read_recovery_count(&self, manifest: &Manifest) -> anyhow::Result<u64> {
        if manifest.has_recovery_count() {
            return Ok(manifest.recovery_count);
        }
        let counts = (0..manifest.ledger.shard_count).into_par_iter().map(|shard| {
            let ledger = self.inspect_checkpoint(manifest, shard)?.ledger;
            Ok(u64::from(ledger.get_summary().recovery.recovery_count))
        });
        let count = crate::create_reader_pool()?.install(|| counts.sum::<anyhow::Result<u64>>());
        count.with_context(|| format!("cannot read backup {}", manifest.id))
    }

    /// Whether `backup create` wrote the backup of `manifest` to this store, under any URL.
    pub fn is_origin_of(&self, manifest: &Manifest) -> anyhow::Result<bool> {
        Ok(self.has_marker(manifest.cluster_id)?
            && !self.list_objects(&format!("{DIRECTORY}/{}", manifest.id))?.is_empty())
    }

    pub(crate) fn write_manifest(&self, manifest: &Manifest) -> anyhow::Result<()> {
        let contents = serde_json::to_vec_pretty(manifest)?;
        put_object(&*self.store, &format!("{DIRECTORY}/{}", manifest.id), contents.into())?;
        self.read_manifest(&manifest.id).map(drop)
    }

    pub(crate) fn has_marker(&self, id: Uuid) -> anyhow::Result<bool> {
        let archive = Archive::new(self.store.clone(), id.as_u128());
        archive.has_marker().with_context(|| format!("cannot list {}", self.url))
    }

    /// Lets each node check that it sees this store, and not a directory of its own.
    pub(crate) fn write_marker(&self, cluster_id: Uuid) -> anyhow::Result<()> {
        let result = Archive::new(self.store.clone(), cluster_id.as_u128()).write_marker();
        result.with_context(|| format!("cannot write to {}", self.url))
    }

    /// The history's files, once they are downloaded, belong on `disk`.
    pub(crate) fn read_checkpoint(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        disk: Arc<dyn Disk>,
    ) -> Result<Checkpoint, StorageError> {
        let name = &manifest.shards[shard as usize].checkpoint;
        Checkpoint::download(&self.archive, name, (manifest.ledger, shard), disk)
    }

    /// Returns a checkpoint whose history is only read, from this store.
    pub(crate) fn inspect_checkpoint(
        &self,
        manifest: &Manifest,
        shard: ShardId,
    ) -> Result<Checkpoint, StorageError> {
        self.read_checkpoint(manifest, shard, Arc::new(EmptyDisk))
    }

    fn list_objects(&self, directory: &str) -> anyhow::Result<Vec<String>> {
        list_objects(&*self.store, directory).with_context(|| format!("cannot list {}", self.url))
    }
}

/// Returns the id in `backups/ID/DIGEST`. Deeper objects belong to a store that is nested there.
fn parse_backup_id(object_name: &str) -> Option<&str> {
    let (directory, _) = object_name.rsplit_once('/')?;
    directory.split_once('/').map(|(_, id)| id).filter(|id| !id.contains('/'))
}
