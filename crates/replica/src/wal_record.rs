//! What a replica writes to the shared WAL.

use bursa_protocol::wire::{DecodeError, decode_value, encode_value};
use bursa_protocol::{LogCondition, ShardId};
use bursa_storage::{StorageError, Wal, WalRecord};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::raft_types::{EntryKind, GENESIS, LogEntry, LogPosition, Membership, ReplicaId};

#[derive(Serialize, Deserialize)]
pub enum RecordHeader {
    /// The state record of formats 1 and 2, whose log ends with the entry record before it.
    Format1State {
        replica: ReplicaId,
        validity: ReplicaValidity,
        term: u64,
        vote: ReplicaId,
        commit_index: u64,
    },
    /// The body is the entry's data.
    Entry { position: LogPosition, previous_term: u64, kind: EntryKind },
    /// The body is a [`crate::verification::VerificationRecord`], or empty before format 7.
    State(DurableState),
    /// The shard began empty with these voters, so its log from the start can replace a snapshot.
    Genesis(Membership),
}

/// The latest one names the replica that a shard's snapshot and entries belong to. One follows
/// each batch of entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurableState {
    pub replica: ReplicaId,
    pub validity: ReplicaValidity,
    pub term: u64,
    pub vote: ReplicaId,
    pub commit_index: u64,
    /// Where the log ends, or ended before damage shortened it.
    pub last_entry: LogPosition,
}

impl DurableState {
    /// Returns the state of a replica that starts with its shard, and has never voted.
    pub fn for_genesis(replica: ReplicaId) -> Self {
        Self::for_first_entry(replica, GENESIS)
    }

    /// Returns the state of a replica whose recovery epoch starts with the snapshot at `last_entry`.
    pub fn for_first_entry(replica: ReplicaId, last_entry: LogPosition) -> Self {
        let LogPosition { term, index: commit_index } = last_entry;
        Self { replica, validity: ReplicaValidity::Valid, term, vote: 0, commit_index, last_entry }
    }
}

/// Whether a replica still has everything that it ever acknowledged. Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplicaValidity {
    Valid,
    /// Stale: there is evidence that its disk is old, and it has not caught up since.
    Suspect,
    /// It is known to have lost something, and never votes under this id again.
    Lost,
    /// Some replica of the shard holds a commit that another one contradicts.
    Diverged,
    /// Like `Lost`, but a recovery has taken it out of its epoch.
    Fenced(StoredFence),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoredFence {
    /// The epoch that the recovery starts.
    pub epoch: u64,
    /// Of the log before the fence. The repetition of an interrupted command judges by it.
    pub condition: LogCondition,
}

impl ReplicaValidity {
    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost | Self::Fenced(_))
    }
}

pub fn encode_state(shard: ShardId, state: DurableState, verification: Bytes) -> WalRecord {
    encode_record(shard, &RecordHeader::State(state), verification)
}

pub fn encode_entry(shard: ShardId, entry: &LogEntry, previous_term: u64) -> WalRecord {
    let header = RecordHeader::Entry { position: entry.position, previous_term, kind: entry.kind };
    encode_record(shard, &header, entry.data.clone())
}

pub fn encode_genesis(shard: ShardId, membership: Membership) -> WalRecord {
    encode_record(shard, &RecordHeader::Genesis(membership), Bytes::new())
}

fn encode_record(group: ShardId, header: &RecordHeader, body: Bytes) -> WalRecord {
    let mut encoded = Vec::with_capacity(40);
    encode_value(header, &mut encoded);
    WalRecord { group, header: encoded, body }
}

pub fn decode_header(header: &[u8]) -> Result<RecordHeader, DecodeError> {
    decode_value(header)
}

/// Appends `records`, and has the WAL keep a second copy of the header of each shard's last state record.
pub fn append_records(wal: &mut Wal, records: &[WalRecord]) -> Result<(), StorageError> {
    for record in records {
        if let Ok(RecordHeader::State(_)) = decode_header(&record.header) {
            wal.set_group_state(record.group, &record.header);
        }
    }
    wal.append(records)
}
