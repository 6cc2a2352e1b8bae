//! The write-ahead log that all replicas of a node share.
//!
//! An append is synced first, and its end is then recorded in a separate file and synced again.
//! So whatever fails a checksum before the recorded end is damage, and whatever follows the
//! recorded end was never acknowledged.

mod append;
mod bounds;
mod markers;
mod pool;
mod recovery;

use std::collections::VecDeque;
use std::num::Wrapping;
use std::sync::Arc;

use bytes::Bytes;

use self::bounds::{BOUNDS_FILE, BoundsFile};
use self::markers::{Extent, MARKER_FILES, Markers};
use self::pool::{DataFile, FilePool};
use crate::disk::AlignedBuffer;
use crate::{Disk, DiskFile, OpenMode, StorageError};

/// Positions count bytes from the creation of the log. Each append is padded to whole blocks.
pub struct Wal {
    bounds: BoundsFile,
    markers: Markers,
    pool: FilePool,
    /// In log order.
    live_files: VecDeque<LiveFile>,
    /// The last of `live_files`.
    current_file: Option<Box<dyn DiskFile>>,
    position: u64,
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
    /// The group of each synced record that fails its checksum.
    pub damaged: Vec<(u64, u32)>,
    /// The files come from a copy, so they may be old. The next append erases the evidence.
    pub is_restored: bool,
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
        // The earlier log must be gone for good before the new one exists, in any crash.
        for name in disk.list_files()? {
            let is_marker = MARKER_FILES.contains(&name.as_str());
            if name == BOUNDS_FILE || is_marker || DataFile::parse_number(&name).is_some() {
                disk.remove_file(&name)?;
            }
        }
        disk.sync_directory()?;
        BoundsFile::create(&*disk)?;
        Ok(Self::open(disk, options)?.0)
    }

    /// Opens the log and returns its contents, which are durable. Fails with `Damaged` if the log
    /// is missing or has damage that cannot be attributed to groups.
    pub fn open(
        disk: Arc<dyn Disk>,
        options: WalOptions,
    ) -> Result<(Self, WalRecovery), StorageError> {
        disk.sync_directory()?;
        let (mut bounds_file, bounds) = BoundsFile::open(&*disk)?;
        let mut log = recovery::recover_log(&*disk, &bounds)?;
        let markers = Markers::open(disk.clone(), &log)?;
        log.recovery.is_restored = markers.has_evidence();
        bounds_file.set_start(bounds.start)?;
        bounds_file.set_end(log.end)?;

        let open_file = |live: &LiveFile| disk.open_file(&live.file.get_name(), OpenMode::Direct);
        let current_file = log.live_files.back().map(open_file).transpose()?;
        let files = log.live_files.iter().map(|live| &live.file).chain(&log.spare_files);
        let next_number = files.map(|file| file.number.saturating_add(1)).max().unwrap_or(0);
        let mut pool = FilePool::new(disk, options.file_bytes, next_number);
        log.spare_files.into_iter().try_for_each(|file| pool.add_file(file))?;
        let wal = Self {
            bounds: bounds_file,
            markers,
            pool,
            live_files: log.live_files,
            current_file,
            position: log.end,
            buffer: AlignedBuffer::default(),
        };
        Ok((wal, log.recovery))
    }

    /// Appends `records` atomically and durably. After a disk-full error the call can be retried;
    /// after any other error the log must be opened again.
    pub fn append(&mut self, records: &[WalRecord]) -> Result<(), StorageError> {
        if records.is_empty() {
            return Ok(());
        }
        let prefix = append::encode_prefix(self.position, records);
        let mut parts = vec![&prefix[..]];
        parts.extend(records.iter().flat_map(|record| [&record.header[..], &record.body[..]]));
        let length = AlignedBuffer::get_padded_length(&parts) as u64;

        let offset = self.reserve_range(length)?;
        let file = self.current_file.as_deref().expect("a range was reserved");
        self.buffer.write_parts(file, offset, &parts)?;
        file.sync()?;
        self.bounds.set_end(self.position + length)?;
        self.position += length;
        let live = self.live_files.back_mut().expect("a range was reserved");
        live.fingerprint += append::get_fingerprint(&prefix);
        self.markers.record_extent(get_extent(self.live_files.iter(), self.position))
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
            let kept_files = self.live_files.iter().skip(released_count);
            self.markers.prepare_release(get_extent(kept_files, self.position))?;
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
            (offset == 0 || offset + length <= live.file.length).then_some(offset)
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
