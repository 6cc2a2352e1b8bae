//! A shard's state as an object of a backup.

use std::sync::Arc;

use bursa_ledger::Ledger;
use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{
    ClusterMap, HistoryPoint, LedgerConfig, NodeId, ObjectCheck, ShardBackup, ShardId,
};
use bursa_storage::{
    Archive, Disk, HistoryView, ObjectStore, StorageError, get_object, put_object, read_file,
    write_file,
};
use bytes::Bytes;

use crate::node::write_first_snapshot;
use crate::state_machine::StateCopy;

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
        let history = HistoryView::decode_snapshot(disk, shard, config.shard_count, history)?;
        Ok(Self {
            ledger: Ledger::decode_snapshot(config, shard, input).map_err(to_damage)?,
            history: history.with_archive(backup.clone()),
        })
    }

    /// Writes the shard's first state on each of `disks`, the first of which was passed to
    /// [`Self::download`]. [`crate::create_state`] must follow.
    ///
    /// If the new cluster has an `archive`, archived history goes there and not to the disks.
    pub fn restore(
        mut self,
        map: &ClusterMap,
        shard: ShardId,
        disks: &[(NodeId, Arc<dyn Disk>)],
        archive: Option<&dyn ObjectStore>,
    ) -> Result<(), StorageError> {
        let history = match archive {
            Some(archive) => self.history.download_unarchived_segments(archive)?,
            None => self.history.download_segments()?,
        };
        let (_, first_disk) = &disks[0];
        for file in history.get_local_segments().map(|segment| segment.info.get_file_name()) {
            let payload = read_file(&**first_disk, &file)?;
            disks[1..].iter().try_for_each(|(_, disk)| write_file(&**disk, &file, &payload))?;
        }
        // The cluster that was backed up may have issued further account ids.
        let (last_entry, event_count) = (self.ledger.get_stamp(), history.get_event_count());
        self.ledger.mark_recovered(Some(HistoryPoint { last_entry, event_count }));
        let mut state = Vec::new();
        StateCopy { ledger: self.ledger, history, map: None, retaining_nodes: Default::default() }
            .encode(&mut state);
        disks
            .iter()
            .try_for_each(|(node, disk)| write_first_snapshot(&**disk, *node, map, shard, &state))
    }
}
