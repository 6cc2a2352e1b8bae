//! The snapshot file: a header, followed by the encoded state machine.

use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{ClusterVersion, ShardId};
use bursa_storage::{Disk, StorageError, stream_file, write_file_with_digest};
use serde::{Deserialize, Serialize};

use crate::raft_types::{LogPosition, Membership, ReplicaId, get_first_term, get_recovery_epoch};
use crate::snapshot_name::{create_damage_error, get_snapshot_name};
use crate::state_machine::{StateCopy, StateMachine, StateStore};

/// From this version on, the file has parity. The scrubber of an earlier release takes that for damage.
const PARITY_VERSION: ClusterVersion = ClusterVersion(9);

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
    write_file_with_digest(disk, &get_snapshot_name(shard), &[&payload], false)
}

pub fn write_state_snapshot(
    disk: &dyn Disk,
    shard: ShardId,
    header: &SnapshotHeader,
    state: StateCopy,
) -> Result<(), StorageError> {
    let has_parity = state.ledger.get_cluster_version() >= PARITY_VERSION;
    let (mut encoded_header, encoded_state) = (Vec::new(), state.encode_rope());
    // While the copy lives, the ledger clones each shared part that it changes.
    drop(state);
    encode_value(header, &mut encoded_header);
    let parts = Vec::from_iter([&encoded_header[..]].into_iter().chain(encoded_state.iter_parts()));
    write_file_with_digest(disk, &get_snapshot_name(shard), &parts, has_parity)
}

pub fn read_snapshot(
    store: &StateStore,
    shard: ShardId,
) -> Result<(SnapshotHeader, StateMachine), StorageError> {
    let payload = read_payload(&*store.disk, shard)?;
    let mut input = &payload[..];
    let header = take_value(&mut input).map_err(|error| create_damage_error(shard, &error))?;
    Ok((header, StateMachine::open(store, shard, input)?))
}

pub fn read_snapshot_header(
    disk: &dyn Disk,
    shard: ShardId,
) -> Result<SnapshotHeader, StorageError> {
    let payload = read_payload(disk, shard)?;
    take_value(&mut &payload[..]).map_err(|error| create_damage_error(shard, &error))
}

fn read_payload(disk: &dyn Disk, shard: ShardId) -> Result<Vec<u8>, StorageError> {
    stream_file(disk, &get_snapshot_name(shard), |chunks, length| {
        let mut payload = Vec::with_capacity(length);
        chunks.for_each(|chunk| payload.extend_from_slice(&chunk));
        Ok(payload)
    })
}
