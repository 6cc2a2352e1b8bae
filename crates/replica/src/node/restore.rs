//! Turns a backup's checkpoint into the first state of a new cluster's replicas.

use std::sync::Arc;

use bursa_protocol::{AccountId, ClusterMap, HistoryPoint, NodeId, ShardId};
use bursa_storage::{Disk, ObjectStore, StorageError, read_file, write_file};

use super::open::write_first_snapshot;
use crate::checkpoint::Checkpoint;
use crate::state_machine::StateCopy;

impl Checkpoint {
    /// Writes the shard's first state on each of `disks`, the first of which was passed to
    /// [`Checkpoint::download`]. [`crate::create_state`] must follow.
    ///
    /// If the new cluster has an `archive`, archived history goes there and not to the disks.
    pub fn restore(
        mut self,
        map: &ClusterMap,
        shard: ShardId,
        disks: &[(NodeId, Arc<dyn Disk>)],
        archive: Option<&dyn ObjectStore>,
        first_account_id: Option<AccountId>,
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
        if let Some(first_id) = first_account_id {
            self.ledger.use_reserved_account_ids(first_id);
        }
        let state = StateCopy {
            ledger: self.ledger,
            history,
            map: None,
            retaining_nodes: Default::default(),
        };
        disks.iter().try_for_each(|(node, disk)| {
            write_first_snapshot(&**disk, *node, map, shard, Some(&state))
        })
    }
}
