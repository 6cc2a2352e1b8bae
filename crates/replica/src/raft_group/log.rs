//! A replica's Raft log in memory.
//!
//! The WAL is read only at start. A follower that needs an entry which has left this log gets a
//! snapshot and the history segments that it lacks, which is cheaper than applying the entries.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use super::convert::create_raft_snapshot;
use crate::log_fragments::LinkedEntry;
use crate::raft_types::{LogEntry, LogPosition, Membership, ReplicaId};

pub struct Log {
    /// What Raft starts from. Not updated afterwards.
    initial_state: RaftState,
    /// The entry before the first of `entries`.
    base: LogPosition,
    entries: VecDeque<StoredEntry>,
    size_bytes: usize,
    /// The snapshot that is ready to be offered to followers.
    pub(super) export: Option<(LogPosition, Membership)>,
    /// Set when Raft asks for a snapshot.
    pub(super) is_export_requested: Cell<bool>,
}

pub struct StoredEntry {
    pub entry: LogEntry,
    /// A lower bound on where the WAL holds the entry.
    pub wal_position: u64,
}

impl StoredEntry {
    fn get_size(&self) -> usize {
        size_of::<Self>() + self.entry.data.len()
    }
}

impl Log {
    pub fn new(
        base: LogPosition,
        entries: Vec<StoredEntry>,
        hard_state: HardState,
        membership: Membership,
    ) -> Self {
        Self {
            initial_state: RaftState::new(hard_state, membership.into()),
            base,
            size_bytes: entries.iter().map(StoredEntry::get_size).sum(),
            entries: entries.into(),
            export: None,
            is_export_requested: Cell::new(false),
        }
    }

    pub fn get_base(&self) -> LogPosition {
        self.base
    }

    pub fn get_last(&self) -> LogPosition {
        self.entries.back().map_or(self.base, |stored| stored.entry.position)
    }

    pub fn get(&self, index: u64) -> Option<&StoredEntry> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    pub fn find_linked_entry(&self, position: LogPosition) -> Option<LinkedEntry> {
        let stored = self.get(position.index).filter(|stored| stored.entry.position == position)?;
        let previous_term = raft::Storage::term(self, position.index - 1).ok()?;
        Some(LinkedEntry { previous_term, entry: stored.entry.clone() })
    }

    /// Tells apart two entries of one position, which only a rolled-back disk can produce.
    pub fn compute_checksum(&self, index: u64) -> Option<u32> {
        self.get(index).map(|stored| crc32fast::hash(&stored.entry.data))
    }

    pub fn get_entries_after(
        &self,
        index: u64,
    ) -> impl DoubleEndedIterator<Item = &LogEntry> + ExactSizeIterator {
        let start = (index.saturating_sub(self.base.index) as usize).min(self.entries.len());
        self.entries.range(start..).map(|stored| &stored.entry)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Appends `stored` in place of any entries from its index on, and returns the term of the
    /// entry before it.
    pub fn append(&mut self, stored: StoredEntry) -> u64 {
        let offset = (stored.entry.position.index - self.base.index - 1) as usize;
        self.size_bytes -= self.entries.drain(offset..).map(|old| old.get_size()).sum::<usize>();
        let previous_term = self.get_last().term;
        self.size_bytes += stored.get_size();
        self.entries.push_back(stored);
        previous_term
    }

    /// Drops the oldest entries, up to `last_index`, until at most `size_bytes` remain.
    pub fn trim(&mut self, last_index: u64, size_bytes: usize) {
        while self.size_bytes > size_bytes
            && self.base.index < last_index
            && let Some(stored) = self.entries.pop_front()
        {
            self.size_bytes -= stored.get_size();
            self.base = stored.entry.position;
        }
    }

    pub fn reset(&mut self, base: LogPosition) {
        self.entries.clear();
        (self.base, self.size_bytes, self.export) = (base, 0, None);
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let (max_size, mut size) = (max_size.into().unwrap_or(u64::MAX), 0);
        let entries =
            self.get_entries_after(low - 1).take((high - low) as usize).take_while(|entry| {
                size += entry.data.len() as u64;
                entry.position.index == low || size <= max_size
            });
        Ok(entries.cloned().map(Entry::from).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some(stored) => Ok(stored.entry.position.term),
            None if index == self.base.index => Ok(self.base.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last().index)
    }

    fn snapshot(&self, _request_index: u64, to: ReplicaId) -> raft::Result<Snapshot> {
        self.is_export_requested.set(true);
        match &self.export {
            Some((last_entry, membership))
                if membership.contains(to) && last_entry.index >= self.base.index =>
            {
                Ok(create_raft_snapshot(*last_entry, membership.clone()))
            }
            _ => Err(StorageError::SnapshotTemporarilyUnavailable.into()),
        }
    }
}
