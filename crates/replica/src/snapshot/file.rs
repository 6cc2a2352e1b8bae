//! The snapshot file: a header, followed by the encoded state machine.

use bursa_ledger::Ledger;
use bursa_protocol::wire::{Rope, StreamInput, decode_stream, encode_value, take_value};
use bursa_protocol::{ClusterVersion, ShardId};
use bursa_storage::{Disk, StorageError, WriteSize, stream_file, write_file_with_digest};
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

/// Whether a snapshot of `ledger` has parity.
pub fn has_parity(ledger: &Ledger) -> bool {
    ledger.get_cluster_version() >= PARITY_VERSION
}

/// `None` is the genesis state.
pub fn write_snapshot(
    disk: &dyn Disk,
    shard: ShardId,
    header: &SnapshotHeader,
    state: Option<&StateCopy>,
) -> Result<(), StorageError> {
    let has_parity = state.is_some_and(|it| has_parity(&it.ledger));
    let state = state.map(StateCopy::encode_rope).unwrap_or_default();
    write_encoded_snapshot(disk, shard, header, &state, has_parity, WriteSize::Large)
}

pub fn write_encoded_snapshot(
    disk: &dyn Disk,
    shard: ShardId,
    header: &SnapshotHeader,
    state: &Rope,
    has_parity: bool,
    write_size: WriteSize,
) -> Result<(), StorageError> {
    let mut encoded_header = Vec::new();
    encode_value(header, &mut encoded_header);
    let mut parts = vec![&encoded_header[..]];
    parts.extend(state.iter_parts());
    write_file_with_digest(disk, &get_snapshot_name(shard), &parts, has_parity, write_size)
}

pub fn read_snapshot(
    store: &StateStore,
    shard: ShardId,
) -> Result<(SnapshotHeader, StateMachine), StorageError> {
    stream_snapshot(&*store.disk, shard, |input| StateMachine::read(store, shard, input))
}

pub fn read_snapshot_header(
    disk: &dyn Disk,
    shard: ShardId,
) -> Result<SnapshotHeader, StorageError> {
    Ok(stream_snapshot(disk, shard, |_| Ok(()))?.0)
}

fn stream_snapshot<T>(
    disk: &dyn Disk,
    shard: ShardId,
    read_state: impl FnOnce(&mut StreamInput) -> Result<T, StorageError>,
) -> Result<(SnapshotHeader, T), StorageError> {
    stream_file(disk, &get_snapshot_name(shard), |chunks, length| {
        decode_stream(chunks, length, |input| {
            let header = take_value(input).map_err(|error| create_damage_error(shard, &error))?;
            Ok((header, read_state(input)?))
        })
    })
}
