//! What a replica writes to the shared WAL, and how its log is rebuilt from those records.

use bursa_protocol::ShardId;
use bursa_protocol::wire::{DecodeError, decode_value, encode_value};
use bursa_storage::WalRecord;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::raft_group::StoredEntry;
use crate::raft_types::{EntryKind, LogEntry, LogPosition, ReplicaId};

#[derive(Serialize, Deserialize)]
enum Header {
    State(DurableState),
    /// `previous_term` shows whether the entry continues a given snapshot.
    Entry {
        position: LogPosition,
        previous_term: u64,
        kind: EntryKind,
    },
}

/// The latest one names the replica that a shard's snapshot and later entries belong to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurableState {
    pub replica: ReplicaId,
    pub trust: Trust,
    pub term: u64,
    pub vote: ReplicaId,
    pub commit_index: u64,
}

/// Whether a replica still has everything that it ever acknowledged. Ordered from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trust {
    Trusted,
    /// Its files were copied into place, so they may be old.
    Suspect,
    /// It is known to have lost something, and never votes under this id again.
    Lost,
    /// Some replica of the shard holds a commit that another one contradicts.
    Diverged,
}

pub fn encode_state(shard: ShardId, state: DurableState) -> WalRecord {
    encode_record(shard, &Header::State(state), Bytes::new())
}

pub fn encode_entry(shard: ShardId, entry: &LogEntry, previous_term: u64) -> WalRecord {
    let header = Header::Entry { position: entry.position, previous_term, kind: entry.kind };
    encode_record(shard, &header, entry.data.clone())
}

fn encode_record(group: ShardId, header: &Header, body: Bytes) -> WalRecord {
    let mut encoded = Vec::with_capacity(40);
    encode_value(header, &mut encoded);
    WalRecord { group, header: encoded, body }
}

/// Folds one shard's WAL records, in order.
#[derive(Default)]
pub struct Replay {
    /// With its WAL position.
    pub state: Option<(u64, DurableState)>,
    /// Contiguous, each with the term of its predecessor.
    entries: Vec<(u64, StoredEntry)>,
}

impl Replay {
    pub fn push(&mut self, wal_position: u64, record: WalRecord) -> Result<(), DecodeError> {
        match decode_value(&record.header)? {
            Header::State(state) => {
                if self.state.is_some_and(|(_, previous)| previous.replica != state.replica) {
                    self.entries.clear();
                }
                self.state = Some((wal_position, state));
            }
            Header::Entry { position, previous_term, kind } => {
                let kept_count = self
                    .entries
                    .partition_point(|(_, kept)| kept.entry.position.index < position.index);
                self.entries.truncate(kept_count);
                let previous =
                    LogPosition { term: previous_term, index: position.index.saturating_sub(1) };
                if self.entries.last().is_some_and(|(_, last)| last.entry.position != previous) {
                    // The entry follows an installed snapshot, which replaced the log.
                    self.entries.clear();
                }
                let entry = LogEntry { position, kind, data: record.body };
                self.entries.push((previous_term, StoredEntry { entry, wal_position }));
            }
        }
        Ok(())
    }

    /// Returns the entries that continue the snapshot at `snapshot`, or `None` if the log starts
    /// after a gap, which means that the snapshot file is older than the WAL.
    pub fn into_entries_after(self, snapshot: LogPosition) -> Option<Vec<StoredEntry>> {
        let mut entries = self.entries.into_iter();
        match entries.find(|(_, stored)| stored.entry.position.index > snapshot.index) {
            Some((_, first)) if first.entry.position.index > snapshot.index + 1 => None,
            Some((previous_term, first)) if previous_term == snapshot.term => {
                Some([first].into_iter().chain(entries.map(|(_, stored)| stored)).collect())
            }
            // Either nothing follows, or the snapshot superseded a conflicting log.
            _ => Some(Vec::new()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replays `(index, previous_term, term)` entries, and returns the `(index, term)` of those
    /// that continue `snapshot`.
    fn replay(entries: &[(u64, u64, u64)], snapshot: (u64, u64)) -> Option<Vec<(u64, u64)>> {
        let mut replay = Replay::default();
        for &(index, previous_term, term) in entries {
            let position = LogPosition { term, index };
            let entry = LogEntry { position, kind: EntryKind::Ledger, data: Bytes::new() };
            replay.push(0, encode_entry(0, &entry, previous_term)).unwrap();
        }
        let entries =
            replay.into_entries_after(LogPosition { index: snapshot.0, term: snapshot.1 })?;
        Some(
            entries
                .iter()
                .map(|stored| (stored.entry.position.index, stored.entry.position.term))
                .collect(),
        )
    }

    #[test]
    fn a_later_entry_truncates_the_conflicting_suffix() {
        let entries = [(2, 1, 1), (3, 1, 1), (4, 1, 1), (3, 1, 2)];
        assert_eq!(replay(&entries, (1, 1)), Some(vec![(2, 1), (3, 2)]));
    }

    #[test]
    fn a_snapshot_supersedes_a_conflicting_log() {
        let entries = [(2, 1, 1), (3, 1, 3), (4, 3, 3)];
        assert_eq!(replay(&entries, (3, 2)), Some(vec![]));
    }

    #[test]
    fn entries_after_an_installed_snapshot_survive() {
        let entries = [(2, 1, 1), (3, 1, 3), (4, 3, 3), (4, 2, 4)];
        assert_eq!(replay(&entries, (3, 2)), Some(vec![(4, 4)]));
    }

    #[test]
    fn a_gap_after_the_snapshot_is_detected() {
        assert_eq!(replay(&[(5, 1, 1)], (3, 1)), None);
    }
}
