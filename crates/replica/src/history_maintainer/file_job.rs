//! Writes to a shard's segment files. The replica runs them one at a time, among its other writes.

use std::collections::BTreeSet;

use bursa_protocol::ShardId;
use bursa_storage::{
    Disk, RepairReport, Segment, SegmentInfo, SegmentWriter, StorageError, remove_segment,
};
use bytes::Bytes;

use super::damaged_objects::write_damaged_objects;

pub enum HistoryFileJob {
    Seal(SegmentWriter),
    Repair { segment: Segment, copies: Vec<Bytes> },
    Evict { shard: ShardId, numbers: Vec<u64> },
    SaveDamagedObjects { shard: ShardId, names: BTreeSet<String> },
}

pub enum HistoryFileOutcome {
    Seal(Result<SegmentInfo, StorageError>),
    Repair { segment: Segment, result: Result<RepairReport, StorageError> },
    Evict(Result<(), StorageError>),
    SaveDamagedObjects,
}

impl HistoryFileJob {
    pub fn run(self, disk: &dyn Disk) -> HistoryFileOutcome {
        match self {
            Self::Seal(writer) => HistoryFileOutcome::Seal(writer.write()),
            Self::Repair { segment, copies } => {
                HistoryFileOutcome::Repair { result: segment.repair(disk, &copies), segment }
            }
            Self::SaveDamagedObjects { shard, names } => {
                write_damaged_objects(disk, shard, &names);
                HistoryFileOutcome::SaveDamagedObjects
            }
            Self::Evict { shard, numbers } => {
                let remove = |number| remove_segment(disk, shard, number);
                let result = numbers.into_iter().try_for_each(remove);
                HistoryFileOutcome::Evict(result.map_err(Into::into))
            }
        }
    }
}
