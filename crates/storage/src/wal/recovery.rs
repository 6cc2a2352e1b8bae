//! Reads the WAL back after a restart.

use std::collections::{BTreeMap, VecDeque};
use std::num::Wrapping;

use super::append::{decode_append, decode_position, get_fingerprint};
use super::bounds::{BOUNDS_FILE, Bounds};
use super::markers::Extent;
use super::pool::DataFile;
use super::{LiveFile, WalRecovery, get_extent};
use crate::disk::AlignedBuffer;
use crate::{BLOCK_BYTES, Disk, OpenMode, StorageError};

#[derive(Default)]
pub struct RecoveredLog {
    pub recovery: WalRecovery,
    pub live_files: VecDeque<LiveFile>,
    pub spare_files: Vec<DataFile>,
    pub end: u64,
    /// The log as it was when empty, and after each append.
    extents: Vec<Extent>,
}

impl RecoveredLog {
    /// Whether the log held the appends of `extent`, which may omit files that await their release.
    pub fn contains_extent(&self, extent: Extent) -> bool {
        let start = self.extents[0].start;
        let omitted_files = self.live_files.iter().filter(|live| live.start < extent.start.get());
        let omitted: Wrapping<u32> = omitted_files.map(|live| live.fingerprint).sum();
        let fingerprint = extent.fingerprint.get().wrapping_add(omitted.0).into();
        extent.start >= start && self.extents.contains(&Extent { start, fingerprint, ..extent })
    }
}

/// Reads every append within `bounds`. Bytes beyond them were never acknowledged, and are ignored
/// whether or not they are intact.
pub fn recover_log(disk: &dyn Disk, bounds: &Bounds) -> Result<RecoveredLog, StorageError> {
    let mut log = RecoveredLog { end: bounds.start, ..RecoveredLog::default() };
    log.extents.push(get_extent(log.live_files.iter(), log.end));
    let mut buffer = AlignedBuffer::default();
    let mut files = find_files(disk, bounds.start, &mut log.spare_files)?;
    // With a lost slot, the append that starts at `bounds.end` is required too.
    let required_end = bounds.end.saturating_add(bounds.has_lost_slot.into());

    while log.end < required_end {
        let start = log.end;
        let file = files.remove(&start).ok_or_else(|| describe_gap(&log))?;
        let handle = disk.open_file(&file.get_name(), OpenMode::Direct)?;
        let mut bytes = buffer.read_prefix(&*handle, &file.get_name(), file.length)?;
        log.live_files.push_back(LiveFile { file, start, fingerprint: Wrapping(0) });
        // Where another file continues the log, this one may still hold a discarded append.
        while log.end < required_end && !files.contains_key(&log.end) {
            let length = decode_append(bytes, log.end, &mut log.recovery)
                .ok_or_else(|| describe_gap(&log))?;
            log.live_files.back_mut().expect("it was pushed").fingerprint += get_fingerprint(bytes);
            bytes = &bytes[length..];
            log.end += length as u64;
            log.extents.push(get_extent(log.live_files.iter(), log.end));
        }
    }
    if !bounds.has_lost_slot && log.end != bounds.end {
        let detail = format!("position {} is not the end of an append", bounds.end);
        return Err(StorageError::damaged(BOUNDS_FILE, detail));
    }

    // These files start with a discarded append, whose position is about to be used again.
    for file in files.into_values() {
        let handle = disk.open_file(&file.get_name(), OpenMode::Direct)?;
        buffer.write_parts(&*handle, 0, &[&[0; BLOCK_BYTES]])?;
        log.spare_files.push(file);
    }
    // An earlier recovery may have ended before this sync, so it covers every spare file.
    for file in &log.spare_files {
        disk.open_file(&file.get_name(), OpenMode::Direct)?.sync()?;
    }
    Ok(log)
}

/// Returns the data files by the position of their first append. Adds those that have none at or
/// after `start` to `spare_files`.
fn find_files(
    disk: &dyn Disk,
    start: u64,
    spare_files: &mut Vec<DataFile>,
) -> Result<BTreeMap<u64, DataFile>, StorageError> {
    let mut files = BTreeMap::new();
    let mut buffer = AlignedBuffer::default();
    for name in disk.list_files()? {
        let Some(number) = DataFile::parse_number(&name) else { continue };
        let handle = disk.open_file(&name, OpenMode::Direct)?;
        let length = handle.get_length()?;
        let file = DataFile { number, length: length - length % BLOCK_BYTES as u64 };
        let first_block = buffer.read_prefix(&*handle, &name, length.min(BLOCK_BYTES as u64))?;
        match decode_position(first_block) {
            Some(position) if position >= start => {
                if files.insert(position, file).is_some() {
                    let detail = format!("another file also starts at position {position}");
                    return Err(StorageError::damaged(&name, detail));
                }
            }
            _ => spare_files.push(file),
        }
    }
    Ok(files)
}

fn describe_gap(log: &RecoveredLog) -> StorageError {
    let name = log.live_files.back().map_or(BOUNDS_FILE.to_owned(), |live| live.file.get_name());
    let detail = format!("the synced append at position {} is unreadable", log.end);
    StorageError::damaged(&name, detail)
}
