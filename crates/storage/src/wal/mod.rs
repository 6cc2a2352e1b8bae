//! The write-ahead log that all replicas of a node share.
//!
//! An append is synced, and its end then goes to the runtime record. [`Wal::record_end`] syncs that end
//! to a separate file, for a start after a reboot. Whatever fails a checksum before either end, or
//! before a later append, is damage, and costs only the records that it touches.

mod append;
mod bounds;
mod bounds_format;
mod continuity;
mod markers;
mod pool;
mod recovery;
mod scan;
mod scrub;
mod summary;

use std::collections::{BTreeMap, VecDeque};
use std::num::Wrapping;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use self::bounds::{BOUNDS_FILE, Bounds, BoundsFile};
use self::bounds_format::BoundsFormat;
pub use self::continuity::Continuity;
use self::continuity::{Discontinuity, Extent, RuntimeRecord};
use self::markers::{is_marker_file, remove_markers};
use self::pool::{DataFile, FilePool};
pub use self::scrub::WalLayout;
pub use self::summary::WalSummary;
use crate::disk::AlignedBuffer;
use crate::{Disk, DiskFile, OpenMode, RuntimeStore, StorageError};

/// Positions count bytes from the creation of the log. Each append is padded to whole blocks.
pub struct Wal {
    disk: Arc<dyn Disk>,
    bounds: BoundsFile,
    summary: WalSummary,
    /// By group, until an append has made their records durable.
    pending_states: BTreeMap<u32, Vec<u8>>,
    runtime_store: Option<Arc<dyn RuntimeStore>>,
    /// Absent until the first start of format 7.
    discontinuity: Option<Discontinuity>,
    /// Set while a full disk keeps the bounds file from storing it.
    is_discontinuity_unwritten: bool,
    /// Of the last append.
    salt: Option<u32>,
    pool: FilePool,
    /// In log order.
    live_files: VecDeque<LiveFile>,
    /// The last of `live_files`, unless the next append must go to another file.
    current_file: Option<Box<dyn DiskFile>>,
    position: u64,
    /// Some appends below this position were unreadable at start.
    gap_end: u64,
    buffer: AlignedBuffer,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalRecord {
    /// The replica that the record belongs to, and that damage to it is attributed to.
    pub group: u32,
    pub header: Vec<u8>,
    pub body: Bytes,
}

/// The contents of the log, in order, each with the position of its append. May begin with
/// appends that were released.
#[derive(Debug, Default)]
pub struct WalRecovery {
    pub records: Vec<(u64, WalRecord)>,
    pub damage: Vec<WalDamage>,
    /// No damage follows this position, nor any bit that was corrected.
    pub damage_end: u64,
    /// The log ends with a gap that the summary does not cover, and that may be of any length.
    pub is_end_unknown: bool,
    pub summary: WalSummary,
    /// The files come from a copy, so they may be old.
    pub is_restored: bool,
    /// What the runtime record and the WAL's own files show.
    pub continuity: Continuity,
}

/// Synced records that are lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalDamage {
    /// The appends that held them.
    pub range: Range<u64>,
    /// Absent if records of any group may be lost.
    pub group: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
pub struct WalOptions {
    /// The size that data files grow to, which is also the space reserved ahead of the log.
    pub file_bytes: u64,
}

impl Default for WalOptions {
    fn default() -> Self {
        Self { file_bytes: 64 << 20 }
    }
}

struct LiveFile {
    file: DataFile,
    /// The position of the append at offset 0.
    start: u64,
    /// The sum over its appends.
    fingerprint: Wrapping<u32>,
}

fn get_extent<'a>(live_files: impl Iterator<Item = &'a LiveFile>, end: u64) -> Extent {
    let mut live_files = live_files.peekable();
    let start = live_files.peek().map_or(end, |live| live.start);
    let fingerprint: Wrapping<u32> = live_files.map(|live| live.fingerprint).sum();
    Extent { start: start.into(), end: end.into(), fingerprint: fingerprint.0.into() }
}

impl Wal {
    /// Creates an empty log at position 0, and discards any earlier one.
    pub fn create(disk: Arc<dyn Disk>, options: WalOptions) -> Result<Self, StorageError> {
        Self::create_files(&*disk)?;
        Ok(Self::open(disk, options)?.0)
    }

    /// Like [`Self::create`], but does not open the log.
    pub fn create_files(disk: &dyn Disk) -> Result<(), StorageError> {
        // The earlier log must be gone for good before the new one exists, in any crash.
        for name in disk.list_files()? {
            if name == BOUNDS_FILE
                || is_marker_file(&name)
                || DataFile::parse_number(&name).is_some()
            {
                disk.remove_file(&name)?;
            }
        }
        disk.sync_directory()?;
        BoundsFile::create(disk, BoundsFormat::Compact, 0..0, None, |_| WalSummary::default())?;
        Ok(())
    }

    /// Opens the log and returns its readable contents, which are durable. Leaves damaged files as
    /// they are. Fails with `Damaged` only if nothing is left of the log.
    pub fn open(
        disk: Arc<dyn Disk>,
        options: WalOptions,
    ) -> Result<(Self, WalRecovery), StorageError> {
        Self::open_with_runtime_store(disk, options, None)
    }

    /// Like [`Self::open`], but compares the log with the record in `runtime_store`. The caller must
    /// call [`Self::record_start`] next.
    pub fn open_with_runtime_store(
        disk: Arc<dyn Disk>,
        options: WalOptions,
        runtime_store: Option<Arc<dyn RuntimeStore>>,
    ) -> Result<(Self, WalRecovery), StorageError> {
        disk.sync_directory()?;
        let record = runtime_store.as_deref().map(RuntimeRecord::read).transpose()?.flatten();
        let mut bounds = Bounds::read(&*disk)?;
        let header = record.as_ref().map(|(record, _)| *record);
        let mut log = recovery::recover_log(&*disk, &mut bounds, record)?;
        log.recovery.is_restored |= markers::detect_restore(&*disk, |extent| {
            log.contains_extent(extent) || !bounds.is_copy && log.may_contain_extent(extent)
        })?;
        log.recovery.continuity = log.check_continuity(&bounds, header);
        let bounds_file = BoundsFile::recover(&*disk, &bounds, log.end, log.recovery.is_restored)?;
        log.recovery.summary = bounds.summary;

        // A gap at the end may be that of a missing file, which could still be put back.
        let last_file = log.live_files.back().filter(|_| log.gap_end < log.end);
        let open_file = |live: &LiveFile| disk.open_file(&live.file.get_name(), OpenMode::Direct);
        let current_file = last_file.map(open_file).transpose()?;
        let mut pool = FilePool::new(disk.clone(), options.file_bytes)?;
        log.spare_files.into_iter().try_for_each(|file| pool.add_file(file))?;
        let wal = Self {
            disk,
            bounds: bounds_file,
            summary: WalSummary::default(),
            pending_states: BTreeMap::new(),
            runtime_store,
            discontinuity: bounds.discontinuity,
            is_discontinuity_unwritten: false,
            salt: log.salt,
            pool,
            live_files: log.live_files,
            current_file,
            position: log.end,
            gap_end: log.gap_end,
            buffer: AlignedBuffer::default(),
        };
        Ok((wal, log.recovery))
    }

    /// Writes the runtime record. Unless `continuity` is `Continued`, first replaces the nonce with
    /// `new_nonce`, and later starts get no better verdict until an append has followed.
    pub fn record_start(
        &mut self,
        continuity: Continuity,
        new_nonce: u64,
    ) -> Result<(), StorageError> {
        if continuity != Continuity::Continued {
            self.discontinuity = Some(Discontinuity::new(new_nonce, self.position, continuity));
            self.is_discontinuity_unwritten = true;
        }
        match self.write_discontinuity() {
            // The earlier record stays, so the next start reaches the same verdict.
            Err(error) if error.is_disk_full() => Ok(()),
            result => result.and_then(|()| self.write_runtime_record(0)),
        }
    }

    /// Whether a restart now would not be [`Continuity::Continued`].
    pub fn has_pending_verdict(&self) -> bool {
        let get_verdict = |start: Discontinuity| start.get_pending_verdict(self.position);
        self.discontinuity.map(get_verdict) != Some(Continuity::Continued)
    }

    /// Returns a value that changes at every start that is not [`Continuity::Continued`].
    pub fn get_nonce(&self) -> u64 {
        self.discontinuity.map_or(0, |discontinuity| discontinuity.nonce.get())
    }

    fn write_discontinuity(&mut self) -> Result<(), StorageError> {
        if let Some(discontinuity) = self.discontinuity.filter(|_| self.is_discontinuity_unwritten)
        {
            self.bounds.set_discontinuity(discontinuity)?;
            // It holds their verdict.
            remove_markers(&*self.disk)?;
            self.is_discontinuity_unwritten = false;
        }
        Ok(())
    }

    /// Records the extent of the live files from `first_index` on, which must be durable.
    fn write_runtime_record(&self, first_index: usize) -> Result<(), StorageError> {
        if let Some((store, discontinuity)) = self.runtime_store.as_ref().zip(self.discontinuity) {
            let (extent, bounds_end) =
                (self.get_extent_from(first_index), self.bounds.get_end().into());
            RuntimeRecord { discontinuity, extent, bounds_end }.write(&self.summary, &**store)?;
        }
        Ok(())
    }

    /// Appends `records` atomically and durably. After a disk-full error the call can be retried;
    /// after any other error the log must be opened again.
    pub fn append(&mut self, records: &[WalRecord]) -> Result<(), StorageError> {
        if records.is_empty() {
            return Ok(());
        }
        self.write_discontinuity()?;
        // The log that `init` writes has no nonce yet.
        let salt = self.salt.filter(|&salt| salt != 0).unwrap_or(self.get_nonce() as u32);
        let prefix = append::encode_prefix(self.position, salt, records);
        let mut parts = vec![&prefix[..]];
        parts.extend(records.iter().flat_map(|record| [&record.header[..], &record.body[..]]));
        let length = AlignedBuffer::get_padded_length(&parts) as u64;

        let offset = self.reserve_range(length)?;
        let file = self.current_file.as_deref().expect("a range was reserved");
        let live = self.live_files.back_mut().expect("a range was reserved");
        let zeros = vec![0; self.pool.plan_prewrite(live.file, offset..offset + length)];
        parts.push(&zeros);
        self.buffer.write_parts(file, offset, &parts)?;
        file.sync()?;
        self.position += length;
        self.summary.position = self.position;
        self.summary.states.extend(std::mem::take(&mut self.pending_states));
        live.fingerprint += append::get_fingerprint(&prefix);
        // A start looks for later appends only in the file of the recorded end, and by its salt.
        let is_first = offset == 0 || self.salt != Some(salt);
        self.salt = Some(salt);
        // The runtime record must not prove an append whose summary is complete nowhere.
        let needs_overflow = self.bounds.get_format().get_overflow_page_count() > 0
            && !RuntimeRecord::can_hold(&self.summary);
        match is_first || needs_overflow || self.runtime_store.is_none() {
            true => self.record_end(),
            false => self.write_runtime_record(0),
        }
    }

    /// Syncs the end and the summary to the bounds file. Until then, a start after a reboot takes
    /// damage to the last append for a torn write. After an error the log must be opened again.
    pub fn record_end(&mut self) -> Result<(), StorageError> {
        if self.is_end_recorded() {
            return Ok(());
        }
        self.summary.file_identity = self.bounds.get_identity();
        self.bounds.set_end(self.position, &self.summary)?;
        self.write_runtime_record(0)
    }

    fn is_end_recorded(&self) -> bool {
        self.bounds.get_end() == self.position
    }

    /// Stores a second copy of `state` apart from the records, from the next append on.
    pub fn set_group_state(&mut self, group: u32, state: &[u8]) {
        self.pending_states.insert(group, state.to_vec());
    }

    /// Replaces the bounds file, and sends the next append to another data file, since the open
    /// ones may have been deleted or lie on failing sectors. Must follow a successful append.
    pub fn replace_open_files(&mut self) -> Result<(), StorageError> {
        self.current_file = None;
        Ok(self.bounds.replace(&*self.disk, self.bounds.get_format(), &self.summary)?)
    }

    /// Converts the bounds file to format 8 unless it has it, with space for `group_count` states of
    /// up to `state_bytes_max` each. Must follow a successful append.
    pub fn upgrade_bounds(
        &mut self,
        group_count: u32,
        state_bytes_max: usize,
    ) -> Result<(), StorageError> {
        let format = BoundsFile::select_format(group_count, state_bytes_max);
        if format != self.bounds.get_format() {
            self.bounds.replace(&*self.disk, format, &self.summary)?;
        }
        Ok(())
    }

    pub fn get_layout(&self) -> WalLayout {
        let files = self.live_files.iter().map(|live| (live.file, live.start)).collect();
        WalLayout { files, end: self.position }
    }

    /// Returns the extent of the live files from `first_index` on.
    fn get_extent_from(&self, first_index: usize) -> Extent {
        let extent = get_extent(self.live_files.iter().skip(first_index), self.position);
        match extent.start.get() < self.gap_end {
            true => Extent { fingerprint: Extent::UNKNOWN_FINGERPRINT.into(), ..extent },
            false => extent,
        }
    }

    /// Returns the position of the next append.
    pub fn get_position(&self) -> u64 {
        self.position
    }

    /// Returns the position at which the newest data file starts. A release up to it frees all others.
    pub fn get_file_start(&self) -> u64 {
        self.live_files.back().map_or(self.position, |live| live.start)
    }

    /// Allows the appends that start below `position` to be overwritten.
    pub fn release(&mut self, position: u64) -> Result<(), StorageError> {
        let next_files = self.live_files.iter().skip(1);
        let released_count = next_files.take_while(|next| next.start <= position).count();
        if released_count > 0 {
            // The appends that replace the released ones must not pass for torn.
            self.record_end()?;
            self.write_runtime_record(released_count)?;
            self.bounds.set_start(self.live_files[released_count].start)?;
            for live in self.live_files.drain(..released_count) {
                self.pool.add_file(live.file)?;
            }
        }
        Ok(())
    }

    /// Returns the offset in the current file for an append of `length` bytes, after moving on to
    /// another file if necessary.
    fn reserve_range(&mut self, length: u64) -> Result<u64, StorageError> {
        let offset = self.live_files.back().and_then(|live| {
            let offset = self.position - live.start;
            // A file is empty after a failed write, and no second file may start at its position.
            let has_space = self.current_file.is_some() && offset + length <= live.file.length;
            (offset == 0 || has_space).then_some(offset)
        });
        if offset.is_none() {
            let (file, handle) = self.pool.take_file(self.position, length)?;
            self.live_files.push_back(LiveFile {
                file,
                start: self.position,
                fingerprint: Wrapping(0),
            });
            self.current_file = Some(handle);
        }
        self.pool.reserve_space(self.position)?;
        Ok(offset.unwrap_or(0))
    }
}
