//! Histories that lost to another, and that only the operator deletes.
//!
//! `retained-SHARD-ID` holds a replica's applied state and the rest of its log. Its segments are hard
//! links named `retained-SHARD-ID.segment-...`, so retaining them takes no space and little time.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bursa_ledger::{InjectedBug, Ledger, is_injected};
use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{HistoryPoint, LedgerConfig, RetainedId, ShardId, VersionRange};
use bursa_storage::{
    Disk, DiskFile, HistoryCache, HistoryOptions, HistoryView, OpenMode, StorageError, read_file,
    remove_file_if_present, write_file,
};

use crate::raft_types::{EntryKind, LogEntry, LogPosition};
use crate::state_machine::{StateCopy, StateMachine, StateStore};

const FILE_PREFIX: &str = "retained-";
const FORMAT_VERSION: u32 = 1;

/// A retained state, with as much of its log applied as continues it. The transfers of the entries
/// beyond a gap follow in its history, without their sequences and heights.
pub struct RetainedHistory {
    /// The last entry of the state, before any of `log_entries`.
    pub base: LogPosition,
    pub log_entries: Vec<LogEntry>,
    pub end: HistoryPoint,
    pub view: HistoryView,
    /// Its segments, under their original names.
    pub disk: Arc<dyn Disk>,
}

impl RetainedHistory {
    pub fn open(
        disk: Arc<dyn Disk>,
        (ledger_config, versions): (LedgerConfig, VersionRange),
        id: RetainedId,
    ) -> Result<Self, StorageError> {
        let (base, log_entries, state) = read_retained_parts(&*disk, id)?;
        let store = StateStore {
            disk: Arc::new(PrefixedDisk { disk, prefix: get_link_prefix(id) }),
            cache: Arc::new(HistoryCache::new(0)),
            map_cache: Arc::default(),
            history_options: HistoryOptions::default(),
            ledger_config,
            versions,
        };
        let mut machine = StateMachine::open(&store, id.shard, &state)?;
        let is_applied = |(index, entry): &(u64, &LogEntry)| {
            entry.position.index == *index && machine.apply(entry).is_ok()
        };
        let applied_count = (base.index + 1..).zip(&log_entries).take_while(is_applied).count();
        let mut end = machine.get_end();
        for entry in log_entries[applied_count..].iter().filter(|it| it.kind == EntryKind::Ledger) {
            if let Some((unix_ms, transfers)) = Ledger::decode_transfers(&entry.data) {
                end.last_entry.unix_ms = unix_ms;
                machine.history.append(end.last_entry, &transfers);
            }
        }
        end.event_count = machine.history.get_event_count();
        Ok(Self { base, log_entries, end, view: machine.history.get_view(), disk: store.disk })
    }
}

/// Returns the last entry of the state, the further log entries, and the encoded state.
pub fn read_retained_parts(
    disk: &dyn Disk,
    id: RetainedId,
) -> Result<(LogPosition, Vec<LogEntry>, Vec<u8>), StorageError> {
    let file = get_file_name(id);
    let payload = read_file(disk, &file)?;
    let mut input = &payload[..];
    let to_damage = |error: bursa_protocol::wire::DecodeError| StorageError::Damaged {
        file: file.clone(),
        detail: error.to_string(),
    };
    match take_value(&mut input).map_err(to_damage)? {
        FORMAT_VERSION => {}
        version => return Err(StorageError::UnsupportedVersion { file, version }),
    }
    let (base, log_entries) = take_value(&mut input).map_err(to_damage)?;
    Ok((base, log_entries, input.to_vec()))
}

/// Writes the main file last, so that it stands for the links. A repeated call completes the first.
pub fn write_retained_history(
    disk: &dyn Disk,
    id: RetainedId,
    (base, state): (LogPosition, Option<&StateCopy>),
    log_entries: &[LogEntry],
) -> Result<(), StorageError> {
    let linked_state = state.filter(|_| !is_injected(InjectedBug::SegmentsNotRetained));
    for file in linked_state.iter().flat_map(|state| state.history.get_segment_files()) {
        match disk.link_file(&file, &(get_link_prefix(id) + &file)) {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::AlreadyExists | io::ErrorKind::NotFound
                ) => {}
            result => result?,
        }
    }
    disk.sync_directory()?;
    let mut payload = Vec::new();
    encode_value(&(FORMAT_VERSION, base, log_entries), &mut payload);
    if let Some(state) = state {
        state.encode(&mut payload);
    }
    write_file(disk, &get_file_name(id), &payload)
}

/// Links back the segments of `history` that a rebuild replaced after they were retained. A crash
/// before the rebuild's snapshot leaves the old one, which may yet be recovered from or retained again.
pub fn restore_retained_segments(
    disk: &Arc<dyn Disk>,
    shard: ShardId,
    history: &HistoryView,
) -> io::Result<()> {
    for id in list_retained_histories(&**disk)?.into_iter().filter(|id| id.shard == shard) {
        let links = PrefixedDisk { disk: disk.clone(), prefix: get_link_prefix(id) };
        for segment in history.get_local_segments() {
            let file = segment.info.get_file_name();
            if links.get_file_identity(&file).ok() != disk.get_file_identity(&file).ok()
                && segment.read_payload(&links).is_ok()
            {
                remove_file_if_present(&**disk, &file)?;
                disk.link_file(&links.add_prefix(&file), &file)?;
            }
        }
    }
    disk.sync_directory()
}

pub fn list_retained_histories(disk: &dyn Disk) -> io::Result<BTreeSet<RetainedId>> {
    let files = disk.list_files()?;
    Ok(files.iter().filter_map(|file| file.strip_prefix(FILE_PREFIX)?.parse().ok()).collect())
}

/// Removes the main file last, so that an interrupted deletion is still listed.
pub fn delete_retained_history(disk: &dyn Disk, id: RetainedId) -> io::Result<()> {
    let prefix = get_link_prefix(id);
    for file in disk.list_files()?.iter().filter(|file| file.starts_with(&prefix)) {
        remove_file_if_present(disk, file)?;
    }
    disk.sync_directory()?;
    remove_file_if_present(disk, &get_file_name(id))?;
    disk.sync_directory()
}

pub fn is_retained_file(file: &str) -> bool {
    file.starts_with(FILE_PREFIX)
}

fn get_file_name(id: RetainedId) -> String {
    format!("{FILE_PREFIX}{id}")
}

fn get_link_prefix(id: RetainedId) -> String {
    format!("{FILE_PREFIX}{id}.")
}

/// The files whose names start with `prefix`, under their original names.
#[derive(Debug)]
struct PrefixedDisk {
    disk: Arc<dyn Disk>,
    prefix: String,
}

impl PrefixedDisk {
    fn add_prefix(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl Disk for PrefixedDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        let files = self.disk.list_files()?;
        Ok(files.iter().filter_map(|file| Some(file.strip_prefix(&self.prefix)?.into())).collect())
    }

    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn DiskFile>> {
        self.disk.open_file(&self.add_prefix(name), mode)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename_file(&self.add_prefix(from), &self.add_prefix(to))
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.link_file(&self.add_prefix(from), &self.add_prefix(to))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(&self.add_prefix(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.disk.get_free_bytes()
    }

    fn get_file_identity(&self, name: &str) -> io::Result<u128> {
        self.disk.get_file_identity(&self.add_prefix(name))
    }
}
