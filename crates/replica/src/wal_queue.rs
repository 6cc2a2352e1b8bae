//! Group commit: the records of all replicas gather here while the previous append runs.
//!
//! An append syncs its records, and then its end. The records are *synced* after the first step, which
//! lets a leader send its entries, and *durable* after the second, which everything else waits for.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{ClusterVersion, SHARD_COUNT_MAX};
use bursa_storage::{StorageError, Wal, WalLayout, WalRecord};
use bytes::Bytes;

use crate::io::Outcome;
use crate::wal_record::append_records;
use crate::wal_status::{AppendSequence, WalStatus};
use crate::{Job, JobClass};

const DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(200);
/// From this fence on, the WAL's bounds file has format 8.
const MIRRORED_BOUNDS_VERSION: ClusterVersion = ClusterVersion(9);
/// Exceeds the header of any state record, which has seven varints of up to 10 bytes and three tags.
const STATE_HEADER_BYTES_MAX: usize = 80;

pub struct WalQueue {
    /// Absent while a job holds it.
    wal: Option<Box<Wal>>,
    pending: Vec<WalRecord>,
    pending_bytes: usize,
    /// A leader waits to send one of the pending records.
    has_awaited_record: bool,
    pending_sequence: AppendSequence,
    synced_sequence: AppendSequence,
    durable_sequence: AppendSequence,
    durable_position: u64,
    file_start: u64,
    layout: Arc<WalLayout>,
    damage_end: u64,
    expired_end: u64,
    /// Set from the discovery of damage until this append has replaced the open files.
    replacement_sequence: Option<AppendSequence>,
    /// When the oldest unfinished append was first tried.
    busy_since: Option<Duration>,
    last_latency: Duration,
    /// Set while the last append failed for lack of space.
    retry_at: Option<Duration>,
    /// The cluster's shard count, once the fence allows format 8.
    summary_group_count: Option<u32>,
}

/// The second step of an append.
struct AppendEnd {
    needed_position: u64,
    replaces_files: bool,
    summary_group_count: Option<u32>,
}

impl AppendEnd {
    fn run(self, mut wal: Box<Wal>) -> Outcome {
        let result = match self.update_files(&mut wal) {
            // The next append releases again, and the next scrub finds a damaged file.
            Err(error) if error.is_disk_full() => Ok(()),
            result => result.map_err(|error| (error, Vec::new())),
        };
        Outcome::WalWritten { wal, result }
    }

    fn update_files(self, wal: &mut Wal) -> Result<(), StorageError> {
        // Otherwise damage to this append passes for a torn write after a power loss, and
        // verification covers that on only one disk per shard (journal/continuity.md).
        wal.record_end()?;
        if self.replaces_files {
            wal.replace_open_files()?;
        }
        wal.release(self.needed_position)?;
        // This comes last, since a full disk refuses it until the release has freed space.
        (self.summary_group_count)
            .map_or(Ok(()), |group_count| wal.upgrade_bounds(group_count, STATE_HEADER_BYTES_MAX))
    }
}

impl WalQueue {
    pub fn new(wal: Wal, damage_end: u64) -> Self {
        // Only an append ends the verdict, and a node without replicas would have none.
        let empty_record =
            WalRecord { group: SHARD_COUNT_MAX, header: Vec::new(), body: Bytes::new() };
        Self {
            pending: Vec::from_iter(wal.has_pending_verdict().then_some(empty_record)),
            layout: Arc::new(wal.get_layout()),
            damage_end,
            expired_end: 0,
            replacement_sequence: None,
            durable_position: wal.get_position(),
            file_start: wal.get_file_start(),
            wal: Some(Box::new(wal)),
            pending_bytes: 0,
            has_awaited_record: false,
            pending_sequence: 1,
            synced_sequence: 0,
            durable_sequence: 0,
            busy_since: None,
            last_latency: Duration::ZERO,
            retry_at: None,
            summary_group_count: None,
        }
    }

    /// Lets later appends write the formats that `fence` allows. It must be durable.
    pub fn set_fence(&mut self, fence: ClusterVersion, shard_count: u32) {
        self.summary_group_count = (fence >= MIRRORED_BOUNDS_VERSION).then_some(shard_count);
    }

    pub fn push(&mut self, record: WalRecord) {
        self.pending_bytes += record.header.len() + record.body.len();
        self.pending.push(record);
    }

    /// Notes that a leader waits for the first sync of the pending records.
    pub fn record_proposal(&mut self) {
        self.has_awaited_record |= !self.pending.is_empty();
    }

    /// Returns the append that will hold the records that are pushed now.
    pub fn get_pending_sequence(&self) -> AppendSequence {
        self.pending_sequence
    }

    /// Returns the append that covers every record pushed so far.
    pub fn get_last_sequence(&self) -> AppendSequence {
        self.pending_sequence - AppendSequence::from(self.pending.is_empty())
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    pub fn get_layout(&self) -> &Arc<WalLayout> {
        &self.layout
    }

    /// Makes the replicas stop needing what is durable so far.
    pub fn expire_records(&mut self) {
        self.expired_end = self.durable_position;
    }

    /// Makes the replicas stop needing the files that are in use, and the WAL move to others.
    pub fn record_damage(&mut self) {
        self.damage_end = self.durable_position;
        self.replacement_sequence = Some(self.pending_sequence);
    }

    pub fn get_status(&self) -> WalStatus {
        WalStatus {
            damage_end: self.damage_end,
            expired_end: self.expired_end,
            position: self.durable_position,
            file_start: self.file_start,
            synced_sequence: self.synced_sequence,
            durable_sequence: self.durable_sequence,
            last_latency: self.last_latency,
            is_out_of_space: self.retry_at.is_some(),
            busy_since: self.busy_since,
            pending_bytes: self.pending_bytes,
        }
    }

    /// Starts an append if one is needed and none is running. The WAL is then released up to
    /// `get_needed_position()`, which may rely on the pending records being durable.
    ///
    /// Reporting the first sync costs a wake-up and a second packet per peer, so an append does that
    /// only if the previous one took at least `split_latency_min`.
    pub fn start_append(
        &mut self,
        now: Duration,
        split_latency_min: Duration,
        get_needed_position: impl FnOnce() -> u64,
    ) -> Option<Job> {
        if self.pending.is_empty() || self.retry_at.is_some_and(|time| now < time) {
            return None;
        }
        let mut wal = self.wal.take()?;
        let records = mem::take(&mut self.pending);
        let end = AppendEnd {
            needed_position: get_needed_position().min(self.durable_position),
            replaces_files: self.replacement_sequence.is_some(),
            summary_group_count: self.summary_group_count,
        };
        let is_split =
            mem::take(&mut self.has_awaited_record) && self.last_latency >= split_latency_min;
        self.pending_bytes = 0;
        self.pending_sequence += 1;
        self.busy_since.get_or_insert(now);
        let class = JobClass::Wal { sync_count: if is_split { 1 } else { 2 } };
        Some(Job::new(class, move || match append_records(&mut wal, &records) {
            Ok(()) if is_split => {
                let class = JobClass::Wal { sync_count: 1 };
                Outcome::WalSynced { second_step: Some(Job::new(class, move || end.run(wal))) }
            }
            Ok(()) => end.run(wal),
            Err(error) => Outcome::WalWritten { wal, result: Err((error, records)) },
        }))
    }

    /// Takes the first step of the running append.
    pub fn record_sync(&mut self) {
        self.synced_sequence = self.pending_sequence - 1;
    }

    /// Returns the number of bytes written. An error is fatal, since after a failed sync nothing
    /// is known about the disk.
    pub fn complete_append(
        &mut self,
        wal: Box<Wal>,
        result: Result<(), (StorageError, Vec<WalRecord>)>,
        now: Duration,
    ) -> Result<u64, StorageError> {
        let start = self.durable_position;
        match result {
            Ok(()) => {
                self.record_sync();
                self.durable_sequence = self.synced_sequence;
                self.durable_position = wal.get_position();
                self.file_start = wal.get_file_start();
                self.layout = Arc::new(wal.get_layout());
                let durable_sequence = self.durable_sequence;
                if self.replacement_sequence.take_if(|last| *last <= durable_sequence).is_some() {
                    self.damage_end = self.durable_position;
                }
                let started_at = self.busy_since.take().expect("an append was started");
                self.last_latency = now - started_at;
                self.retry_at = None;
            }
            Err((error, records)) if error.is_disk_full() => {
                self.pending.splice(..0, records);
                self.retry_at = Some(now + DISK_FULL_RETRY_DELAY);
            }
            Err((error, _)) => return Err(error),
        }
        self.wal = Some(wal);
        Ok(self.durable_position - start)
    }
}
