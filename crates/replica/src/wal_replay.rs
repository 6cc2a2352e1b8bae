//! Rebuilds each shard's state and log from what is readable of the WAL.

use std::collections::BTreeMap;

use bursa_protocol::ShardId;
use bursa_protocol::wire::decode_value;
use bursa_storage::WalRecovery;
use bytes::Bytes;

use crate::log_fragments::{LinkedEntry, LogFragments};
use crate::raft_group::{LogPromise, StoredEntry};
use crate::raft_types::{LogEntry, LogPosition, Membership};
use crate::verification::VerificationRecord;
use crate::wal_record::{DurableState, RecordHeader, decode_header};

/// Folds one shard's WAL records, in order.
#[derive(Default)]
pub struct ShardReplay {
    state: Option<ReplayedState>,
    /// In the order of their writes, each with its WAL position.
    entries: Vec<(u64, LinkedEntry)>,
    /// The log of each state record.
    promises: Vec<LogPromise>,
    pub genesis: Option<Membership>,
    /// The last body of a state record, with its WAL position.
    verification: Option<(u64, Bytes)>,
    /// No record of the shard is lost at or after this WAL position.
    damage_end: u64,
    damage_start: Option<u64>,
}

#[derive(Clone, Copy)]
struct ReplayedState {
    state: DurableState,
    wal_position: u64,
    /// Where the WAL holds `state.last_entry`. In formats 1 and 2 that is an earlier record.
    last_entry_position: u64,
    /// The number of entries before the record.
    entry_count: usize,
}

/// The part of a log that follows a snapshot.
pub struct ReplayedLog {
    /// Contiguous from the snapshot.
    pub entries: Vec<StoredEntry>,
    /// Whether `entries` reach the requested end, or the snapshot supersedes it.
    pub is_complete: bool,
    /// Before a gap, a lost record may have replaced the entries after this index.
    pub commit_index: u64,
    /// Every readable entry.
    pub fragments: LogFragments,
}

/// Returns a replay for each of `shard_count` shards.
pub fn replay_shards(recovery: WalRecovery, shard_count: u32) -> BTreeMap<ShardId, ShardReplay> {
    let mut replays: BTreeMap<_, _> =
        (0..shard_count).map(|shard| (shard, ShardReplay::default())).collect();
    for damage in recovery.damage {
        let shards = damage.group.map_or(0..=ShardId::MAX, |shard| shard..=shard);
        for (_, replay) in replays.range_mut(shards) {
            replay.damage_end = replay.damage_end.max(damage.range.end);
            replay.damage_start.get_or_insert(damage.range.start);
        }
    }
    for (position, record) in recovery.records {
        if let Some(replay) = replays.get_mut(&record.group) {
            replay.push(position, &record.header, record.body);
        }
    }
    let position = recovery.summary.position;
    for (shard, header) in recovery.summary.states {
        let is_newest = |replay: &&mut ShardReplay| replay.get_state_position() < Some(position);
        if let Some(replay) = replays.get_mut(&shard).filter(is_newest) {
            replay.push(position, &header, Bytes::new());
        }
    }
    replays
}

impl ShardReplay {
    fn push(&mut self, wal_position: u64, header: &[u8], data: Bytes) {
        match decode_header(header) {
            Ok(RecordHeader::Entry { position, previous_term, kind }) => {
                let entry = LogEntry { position, kind, data };
                self.entries.push((wal_position, LinkedEntry { previous_term, entry }));
            }
            Ok(RecordHeader::State(state)) => {
                self.push_state(wal_position, state);
                self.record_promise();
                if !data.is_empty() {
                    self.verification = Some((wal_position, data));
                }
            }
            Ok(RecordHeader::Format1State { replica, validity, term, vote, commit_index }) => {
                let last_entry = LogPosition::default();
                let state =
                    DurableState { replica, validity, term, vote, commit_index, last_entry };
                self.push_state(wal_position, state);
                let replayed = self.state.as_mut().expect("it was pushed");
                (replayed.last_entry_position, replayed.state.last_entry) = (self.entries.last())
                    .map_or((0, last_entry), |(position, last)| (*position, last.entry.position));
                self.record_promise();
            }
            Ok(RecordHeader::Genesis(membership)) => self.genesis = Some(membership),
            Err(_) => self.damage_end = self.damage_end.max(wal_position + 1),
        }
    }

    fn push_state(&mut self, wal_position: u64, state: DurableState) {
        if let Some(previous) = self.state.filter(|old| old.state.replica != state.replica) {
            self.entries.drain(..previous.entry_count);
            self.promises.clear();
            (self.genesis, self.verification) = (None, None);
        }
        let (last_entry_position, entry_count) = (wal_position, self.entries.len());
        self.state = Some(ReplayedState { state, wal_position, last_entry_position, entry_count });
    }

    fn record_promise(&mut self) {
        let to_promise =
            |DurableState { last_entry, commit_index, .. }| LogPromise { last_entry, commit_index };
        self.promises.extend(self.get_state().map(to_promise));
    }

    /// Whether the replica has had a log, readable or not.
    pub fn has_log(&self) -> bool {
        !self.entries.is_empty() || self.get_state().is_some_and(|state| state.last_entry.index > 0)
    }

    /// Returns where the WAL holds the first entry, or may have held it.
    pub fn get_first_position(&self) -> Option<u64> {
        self.entries
            .first()
            .map(|&(position, _)| position)
            .into_iter()
            .chain(self.damage_start)
            .min()
    }

    /// Returns the last readable state.
    pub fn get_state(&self) -> Option<DurableState> {
        self.state.map(|replayed| replayed.state)
    }

    /// Returns the last readable record. It vouches for nothing if a later one may be lost, since that
    /// may have registered a peer's incarnation.
    pub fn get_verification(&self) -> VerificationRecord {
        let (position, body) = self.verification.clone().unwrap_or_default();
        let record: VerificationRecord = decode_value(&body).unwrap_or_default();
        match self.damage_end > position {
            true => VerificationRecord { wal_nonce: None, is_damaged: true, ..record },
            false => record,
        }
    }

    pub fn get_state_position(&self) -> Option<u64> {
        self.state.map(|replayed| replayed.wal_position)
    }

    /// Whether no lost record can have changed the state or the end of the log. The snapshot needs
    /// no record below `snapshot_wal_position`.
    pub fn is_state_final(&self, snapshot_wal_position: u64) -> bool {
        self.state.is_some_and(|replayed| {
            let last_entry_position = replayed.last_entry_position.max(snapshot_wal_position);
            self.damage_end <= replayed.wal_position.min(last_entry_position)
        })
    }

    /// Returns the log from `snapshot` to `last_entry`, or else the best one below `last_entry`.
    pub fn into_log(self, snapshot: LogPosition, last_entry: LogPosition) -> ReplayedLog {
        let (mut fragments, mut wal_positions) = (LogFragments::default(), BTreeMap::new());
        for (wal_position, linked) in self.entries {
            wal_positions.insert(linked.entry.position, wal_position);
            fragments.insert(linked);
        }
        let is_in_snapshot = |position: LogPosition| position.index <= snapshot.index;
        let (base, mut chain) = fragments.trace_chain(last_entry, is_in_snapshot);
        let is_complete = is_in_snapshot(base);
        if !is_complete {
            let connected = fragments.find_connected(|position| position == snapshot);
            let best = connected.range(..last_entry).next_back().unwrap_or(&snapshot);
            chain = fragments.trace_chain(*best, is_in_snapshot).1;
        } else if base != snapshot {
            // An installed snapshot has superseded the log.
            chain.clear();
        }
        let is_in_chain = |promise: &&LogPromise| {
            chain.binary_search_by_key(&promise.last_entry, |entry| entry.position).is_ok()
        };
        let commit_indexes =
            self.promises.iter().filter(is_in_chain).map(|promise| promise.commit_index);
        let commit_index = commit_indexes.max().unwrap_or(0);
        let to_stored =
            |entry: LogEntry| StoredEntry { wal_position: wal_positions[&entry.position], entry };
        ReplayedLog {
            entries: chain.into_iter().map(to_stored).collect(),
            is_complete,
            commit_index,
            fragments,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft_types::EntryKind;
    use crate::wal_record::encode_entry;

    /// Replays `(index, previous_term, term)` entries, and returns the `(index, term)` of those
    /// that continue `snapshot`, or `None` if a gap separates the last one from it.
    fn replay(entries: &[(u64, u64, u64)], snapshot: (u64, u64)) -> Option<Vec<(u64, u64)>> {
        let (mut replay, mut position) = (ShardReplay::default(), LogPosition::default());
        for &(index, previous_term, term) in entries {
            position = LogPosition { term, index };
            let entry = LogEntry { position, kind: EntryKind::Ledger, data: Bytes::new() };
            replay.push(0, &encode_entry(0, &entry, previous_term).header, entry.data);
        }
        let log = replay.into_log(LogPosition { index: snapshot.0, term: snapshot.1 }, position);
        let positions = log.entries.iter().map(|stored| stored.entry.position);
        log.is_complete.then(|| positions.map(|position| (position.index, position.term)).collect())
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
