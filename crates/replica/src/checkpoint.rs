//! A shard's state as an object of a backup.

use std::sync::Arc;

use bursa_ledger::Ledger;
use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{LedgerConfig, ObjectCheck, ShardBackup, ShardId, VersionRange};
use bursa_storage::{
    Archive, Disk, HistoryView, ObjectStore, StorageError, get_object, put_object,
};
use bytes::Bytes;

/// Holds no cluster map, since a restored cluster has its own.
pub struct Checkpoint {
    pub ledger: Ledger,
    pub history: HistoryView,
}

impl Checkpoint {
    /// Writes the history's objects and then the checkpoint's own.
    pub(crate) fn upload(
        &self,
        shard: ShardId,
        store: &dyn ObjectStore,
        check: ObjectCheck,
    ) -> Result<ShardBackup, StorageError> {
        let report = self.history.copy_objects_with_check(store, check)?;
        let (mut history, mut contents) = (Vec::new(), Vec::new());
        self.history.encode_snapshot(&mut history);
        encode_value(&Bytes::from(history), &mut contents);
        self.ledger.encode_snapshot(&mut contents);
        let written_bytes = report.byte_count + contents.len() as u64;
        let directory = format!("checkpoints/{shard:04}");
        Ok(ShardBackup {
            checkpoint: put_object(store, &directory, contents.into())?.get_object_name(&directory),
            event_count: self.history.get_event_count(),
            written_bytes,
        })
    }

    /// Reads the object `name` of `backup`. The history's local files, if any, belong on `disk`.
    pub fn download(
        backup: &Arc<Archive>,
        name: &str,
        (config, shard): (LedgerConfig, ShardId),
        disk: Arc<dyn Disk>,
    ) -> Result<Self, StorageError> {
        let contents = get_object(backup.get_store(), name)?;
        let to_damage = |error| StorageError::damaged_object(name, error);
        let mut input = &contents[..];
        let history: &[u8] = take_value(&mut input).map_err(to_damage)?;
        VersionRange::SUPPORTED.check_floor(Ledger::peek_snapshot_version(input))?;
        let history = HistoryView::decode_snapshot(disk, shard, config.shard_count, history)?;
        Ok(Self {
            ledger: Ledger::decode_snapshot(config, shard, input).map_err(to_damage)?,
            history: history.with_archive(backup.clone()),
        })
    }
}
