//! Says which log entries a state directory holds, without starting a node on it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bursa_ledger::Ledger;
use bursa_protocol::{HistoryPoint, Stamp};
use bursa_storage::{Disk, RuntimeStore, StorageError, Wal, WalOptions, WalRecovery};

use crate::raft_types::{EntryKind, GENESIS, LogEntry, LogPosition};
use crate::retained::{list_retained_histories, read_retained_parts};
use crate::snapshot::read_snapshot_header;
use crate::snapshot_name::get_snapshot_name;
use crate::wal_replay::replay_shards;

/// What one disk holds of one shard.
#[derive(Clone, Debug, Default)]
pub struct LogInventory {
    /// The last entry of a readable snapshot.
    pub snapshot: Option<LogPosition>,
    /// The id of the replica that has written a readable snapshot file.
    pub snapshot_replica_id: Option<u64>,
    /// Every readable entry in the WAL, with its predecessor.
    pub entries: BTreeMap<LogPosition, LogPosition>,
    /// Those of `entries` that the replica knows to be committed.
    pub committed_entries: Vec<LogPosition>,
    /// Those of `committed_entries` that add events to the history.
    pub event_entries: Vec<LogPosition>,
    /// The last entry of the state, and the further entries, of each retained history.
    pub retained: Vec<(LogPosition, Vec<LogPosition>)>,
    /// The replica knows its term, its vote and the end of its log.
    pub is_state_final: bool,
    /// The replica has recorded that it is lost, which a removed one does too.
    pub is_lost: bool,
    /// The snapshot file exists, readable or not.
    pub has_snapshot_file: bool,
}

/// Returns the inventory of each shard. `disk` and `runtime_store` must be copies, since opening a
/// WAL writes to them.
pub fn read_inventories(
    disk: Arc<dyn Disk>,
    runtime_store: Option<Arc<dyn RuntimeStore>>,
    shard_count: u32,
) -> Result<Vec<LogInventory>, StorageError> {
    let result = Wal::open_with_runtime_store(disk.clone(), WalOptions::default(), runtime_store);
    let recovery = match result {
        Err(error) if error.is_damage() => WalRecovery::default(),
        result => result?.1,
    };
    let files = disk.list_files()?;
    let retained_ids = list_retained_histories(&*disk)?;
    let mut inventories = Vec::new();
    for (shard, replay) in replay_shards(recovery, shard_count) {
        let header = read_snapshot_header(&*disk, shard);
        let snapshot_replica_id = header.as_ref().ok().map(|header| header.replica);
        let snapshot = match header {
            Err(error) if error.is_not_found() || error.is_damage() => {
                replay.genesis.as_ref().map(|_| GENESIS)
            }
            result => Some(result?.last_entry),
        };
        let (state, is_state_final) = (replay.get_state(), replay.is_state_final(0));
        let fragments = replay.into_log(GENESIS, GENESIS).fragments;
        let committed_entries = state.into_iter().flat_map(|state| {
            let (_, log) = fragments.trace_chain(state.last_entry, |_| false);
            log.into_iter().filter(move |entry| entry.position.index <= state.commit_index)
        });
        let committed_entries = Vec::from_iter(committed_entries);
        let start = HistoryPoint { last_entry: Stamp::default(), event_count: 0 };
        let has_events = |entry: &&LogEntry| {
            entry.kind == EntryKind::Ledger
                && Ledger::predict_end(start, &entry.data).event_count > 0
        };
        let mut retained = Vec::new();
        for &id in retained_ids.iter().filter(|id| id.shard == shard) {
            let (base, entries, _) = match read_retained_parts(&*disk, id) {
                Err(error) if error.is_damage() => continue,
                result => result?,
            };
            retained.push((base, entries.iter().map(|entry| entry.position).collect()));
        }
        inventories.push(LogInventory {
            snapshot,
            snapshot_replica_id,
            retained,
            event_entries: committed_entries
                .iter()
                .filter(has_events)
                .map(|entry| entry.position)
                .collect(),
            committed_entries: committed_entries.iter().map(|entry| entry.position).collect(),
            entries: fragments
                .get_entries()
                .map(|linked| (linked.entry.position, linked.get_previous()))
                .collect(),
            is_state_final,
            is_lost: state.is_some_and(|state| state.validity.is_lost()),
            has_snapshot_file: files.contains(&get_snapshot_name(shard)),
        });
    }
    Ok(inventories)
}
