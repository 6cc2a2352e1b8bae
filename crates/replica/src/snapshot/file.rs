//! The snapshot file: a header, followed by the encoded state machine.

use bursa_protocol::ShardId;
use bursa_protocol::wire::{encode_value, take_value};
use bursa_storage::{Disk, StorageError, read_file_with_correction, write_file_with_digest};
use serde::{Deserialize, Serialize};

use crate::raft_types::{LogPosition, Membership, ReplicaId, get_first_term, get_recovery_epoch};
use crate::snapshot_name::{create_damage_error, get_snapshot_name};
use crate::state_machine::{StateMachine, StateStore};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotHeader {
    pub replica: ReplicaId,
    pub last_entry: LogPosition,
    pub membership: Membership,
    /// The replica needs no WAL record below this position.
    pub wal_position: u64,
}

impl SnapshotHeader {
    /// Whether a recovery from this replica wrote the snapshot. No log entry has such a term.
    pub fn is_recovery(&self) -> bool {
        let term = self.last_entry.term;
        term == get_first_term(get_recovery_epoch(term)) && self.membership.voters == [self.replica]
    }
}

pub fn write_snapshot(
    disk: &dyn Disk,
    shard: ShardId,
    header: &SnapshotHeader,
    encode_state: impl FnOnce(&mut Vec<u8>),
) -> Result<(), StorageError> {
    let mut payload = Vec::new();
    encode_value(header, &mut payload);
    encode_state(&mut payload);
    write_file_with_digest(disk, &get_snapshot_name(shard), &payload)
}

pub fn read_snapshot(
    store: &StateStore,
    shard: ShardId,
) -> Result<(SnapshotHeader, StateMachine), StorageError> {
    let payload = read_file_with_correction(&*store.disk, &get_snapshot_name(shard))?;
    let mut input = &payload[..];
    let header = take_value(&mut input).map_err(|error| create_damage_error(shard, &error))?;
    Ok((header, StateMachine::open(store, shard, input)?))
}

pub fn read_snapshot_header(
    disk: &dyn Disk,
    shard: ShardId,
) -> Result<SnapshotHeader, StorageError> {
    let payload = read_file_with_correction(disk, &get_snapshot_name(shard))?;
    take_value(&mut &payload[..]).map_err(|error| create_damage_error(shard, &error))
}
