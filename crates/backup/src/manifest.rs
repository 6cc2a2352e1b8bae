//! The object that describes one backup, and the store that holds it.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use bursa_protocol::{
    Audit, AuditCapture, ClusterMap, LedgerConfig, ShardBackup, ShardId, TokenInfo,
};
use bursa_replica::Checkpoint;
use bursa_storage::{Archive, Disk, ObjectStore, StorageError, get_object, put_object};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

const FORMAT: u32 = 1;
const DIRECTORY: &str = "backups";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    /// Starts with the time of the cut, so ids sort by it.
    pub id: String,
    /// The backup holds every transfer that was saved before this time. It is from the clock of the
    /// machine that made the backup, so one node with a wrong clock cannot reorder the ids.
    pub cut_unix_ms: u64,
    pub cluster_id: Uuid,
    pub ledger: LedgerConfig,
    pub currency_decimals: u8,
    /// The valid tokens. Only their digests are stored.
    pub tokens: Vec<TokenInfo>,
    /// Indexed by shard.
    pub shards: Vec<ShardBackup>,
}

impl Manifest {
    pub(crate) fn new(
        backup: Uuid,
        map: &ClusterMap,
        cut_time: SystemTime,
        shards: Vec<ShardBackup>,
    ) -> Self {
        let time =
            humantime::format_rfc3339_millis(cut_time).to_string().replace(['-', ':', '.'], "");
        Self {
            format: FORMAT,
            id: format!("{time}-{:04x}", backup.as_u128() as u16),
            cut_unix_ms: cut_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64,
            cluster_id: map.cluster_id,
            ledger: map.ledger,
            currency_decimals: map.currency_decimals,
            tokens: map.tokens.iter().filter(|token| !token.is_revoked).cloned().collect(),
            shards,
        }
    }

    pub fn get_event_count(&self) -> u64 {
        self.shards.iter().map(|shard| shard.event_count).sum()
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.written_bytes).sum()
    }

    /// Sums the checkpoints' `captures`, which are indexed by shard, and fails unless they balance.
    pub(crate) fn check_audit(&self, captures: Vec<Option<AuditCapture>>) -> anyhow::Result<Audit> {
        let captures: Option<Vec<_>> = captures.into_iter().collect();
        let audit = captures.map(|captures| Audit::from_captures(&captures)).filter(Audit::is_ok);
        audit.with_context(|| {
            format!("the checkpoints of backup {} do not sum to the supply", self.id)
        })
    }
}

/// Every call blocks.
#[derive(Clone)]
pub struct BackupStore {
    pub(crate) url: String,
    store: Arc<dyn ObjectStore>,
    /// Reads the history's objects.
    archive: Arc<Archive>,
}

impl BackupStore {
    pub fn open(url: &str) -> anyhow::Result<Self> {
        let store = bursa_archive::open_store(url)?;
        Ok(Self { url: url.into(), archive: Arc::new(Archive::for_backup(store.clone())), store })
    }

    /// Returns the ids of the backups, oldest first.
    pub fn list_ids(&self) -> anyhow::Result<Vec<String>> {
        let names =
            self.store.list(DIRECTORY).with_context(|| format!("cannot list {}", self.url))?;
        let mut ids: Vec<_> =
            names.iter().filter_map(|name| Some(name.split('/').nth(1)?.to_owned())).collect();
        ids.dedup();
        Ok(ids)
    }

    /// Returns `id` if the store has it, or without one that of the newest backup.
    pub fn find_id(&self, id: Option<&str>) -> anyhow::Result<String> {
        let mut ids = self.list_ids()?.into_iter();
        match (ids.rfind(|found| id.is_none_or(|id| id == found)), id) {
            (Some(found), _) => Ok(found),
            (None, Some(id)) => bail!("{} holds no backup {id}", self.url),
            (None, None) => bail!("{} holds no backup", self.url),
        }
    }

    pub fn read_manifest(&self, id: &str) -> anyhow::Result<Manifest> {
        let name = self.store.list(&format!("{DIRECTORY}/{id}"))?.pop();
        let name = name.with_context(|| format!("{} holds no backup {id}", self.url))?;
        let contents = get_object(&*self.store, &name)?;
        let format = serde_json::from_slice::<serde_json::Value>(&contents)?["format"].clone();
        ensure!(
            format == FORMAT,
            "backup {id} has format {format}, but this version reads {FORMAT}"
        );
        let manifest: Manifest =
            serde_json::from_slice(&contents).with_context(|| format!("{name} is invalid"))?;
        manifest.ledger.validate()?;
        let (count, expected) = (manifest.shards.len(), manifest.ledger.shard_count as usize);
        ensure!(count == expected, "backup {id} lists {count} of {expected} shards");
        Ok(manifest)
    }

    pub(crate) fn write_manifest(&self, manifest: &Manifest) -> anyhow::Result<()> {
        let contents = serde_json::to_vec_pretty(manifest)?;
        put_object(&*self.store, &format!("{DIRECTORY}/{}", manifest.id), contents.into())?;
        Ok(())
    }

    /// Lets each node check that it sees this store, and not a directory of its own.
    pub(crate) fn write_marker(&self, cluster_id: Uuid) -> anyhow::Result<()> {
        let result = Archive::new(self.store.clone(), cluster_id.as_u128()).write_marker();
        result.with_context(|| format!("cannot write to {}", self.url))
    }

    pub(crate) fn read_checkpoint(
        &self,
        manifest: &Manifest,
        shard: ShardId,
        disk: Arc<dyn Disk>,
    ) -> Result<Checkpoint, StorageError> {
        let name = &manifest.shards[shard as usize].checkpoint;
        Checkpoint::download(&self.archive, name, (manifest.ledger, shard), disk)
    }
}
