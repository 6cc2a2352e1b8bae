//! Decides where the WAL ends after a restart, and which parts of it are damaged.

use std::collections::VecDeque;
use std::io;
use std::num::Wrapping;

use super::append::Append;
use super::bounds::{BOUNDS_FILE, Bounds};
use super::continuity::{Continuity, RuntimeRecord};
use super::markers::{Extent, MARKER_FILES, MarkerEnds};
use super::pool::DataFile;
use super::scan::Scan;
use super::{LiveFile, WalDamage, WalRecovery, get_extent};
use crate::disk::AlignedBuffer;
use crate::{BLOCK_BYTES, Disk, OpenMode, StorageError};

#[derive(Default)]
pub struct RecoveredLog {
    pub recovery: WalRecovery,
    pub live_files: VecDeque<LiveFile>,
    pub spare_files: Vec<DataFile>,
    pub end: u64,
    /// The end of the last range whose appends are unreadable, or zero.
    pub gap_end: u64,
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

    /// Whether `extent` lies within the log, and a gap keeps their fingerprints from being compared.
    pub fn may_contain_extent(&self, extent: Extent) -> bool {
        (self.gap_end > 0 || extent.fingerprint == Extent::UNKNOWN_FINGERPRINT)
            && extent.start >= self.extents[0].start
            && extent.end.get() <= self.end
    }

    pub fn check_continuity(&self, bounds: &Bounds, record: Option<RuntimeRecord>) -> Continuity {
        let nonce = bounds.discontinuity.map(|discontinuity| discontinuity.nonce);
        let verdict = match record {
            Some(record) if nonce == Some(record.nonce) => {
                let is_in_log = self.contains_extent(record.extent)
                    || !self.recovery.is_restored && self.may_contain_extent(record.extent);
                if is_in_log { Continuity::Continued } else { Continuity::Stale }
            }
            // Under another nonce, the log may have been continued and released on another machine.
            Some(record) if self.end < record.extent.end.get() => Continuity::Stale,
            _ if self.recovery.is_restored => Continuity::Stale,
            _ => Continuity::Unproven,
        };
        let pending = bounds.discontinuity.map(|start| start.get_pending_verdict(self.end));
        verdict.max(pending.unwrap_or(verdict))
    }

    /// Whether the log has no gap, and ends in a file with an append that a marker covers.
    pub fn is_end_marked(&self, marker_ends: &[u64]) -> bool {
        let is_marked = |live: &LiveFile| marker_ends.iter().any(|&end| end > live.start);
        self.gap_end == 0 && self.live_files.back().is_some_and(is_marked)
    }

    fn add_gap_until(&mut self, position: u64) {
        if self.end < position {
            self.recovery.damage.push(WalDamage { range: self.end..position, group: None });
            (self.end, self.gap_end, self.recovery.damage_end) = (position, position, position);
        }
    }

    fn add_append(&mut self, file: DataFile, file_start: u64, append: &Append) {
        let range = append.range.clone();
        self.add_gap_until(range.start);
        if self.live_files.back().is_none_or(|live| live.start != file_start) {
            let live = LiveFile { file, start: file_start, fingerprint: Wrapping(0) };
            self.live_files.push_back(live);
        }
        self.live_files.back_mut().expect("it was pushed").fingerprint += append.fingerprint;
        self.end = range.end;
        self.extents.push(get_extent(self.live_files.iter(), self.end));

        let recovery = &mut self.recovery;
        recovery.records.extend(append.records.iter().map(|record| (range.start, record.clone())));
        let to_damage = |&group| WalDamage { range: range.clone(), group: Some(group) };
        recovery.damage.extend(append.damaged_groups.iter().map(to_damage));
        if !append.is_intact() {
            recovery.damage_end = range.end;
        }
    }
}

/// Reads every append within `bounds`, and erases those beyond, which were never acknowledged.
/// `marker_ends` are those of the markers that are in their original inodes.
pub fn recover_log(
    disk: &dyn Disk,
    bounds: &Bounds,
    marker_ends: &MarkerEnds,
) -> Result<RecoveredLog, StorageError> {
    let mut scan = Scan::run(disk, bounds.start)?;
    let mut end = find_end(&scan, bounds, marker_ends);
    if end.is_none_or(|end| has_gap(&scan, bounds.start, end)) {
        scan.search_spare_files()?;
        end = find_end(&scan, bounds, marker_ends);
    }
    if end.is_none() && (bounds.is_unreadable || !scan.unreadable_files.is_empty()) {
        // The device may work again later, and the verdict below could not be undone.
        let message = "read errors hide the end of the WAL; repair the device or empty the state \
                       directory";
        return Err(io::Error::other(message).into());
    }
    if bounds.end.is_none() && scan.files.is_empty() {
        return Err(StorageError::damaged(BOUNDS_FILE, "the file is missing, and so is the log"));
    }

    let mut log = RecoveredLog { end: bounds.start, ..RecoveredLog::default() };
    log.extents.push(get_extent(log.live_files.iter(), log.end));
    for (scanned, append) in scan.get_appends() {
        if end.is_none_or(|end| append.range.end <= end) {
            log.add_append(scanned.file, scanned.start, append);
        }
    }
    // The extra block is a gap that no summary covers, so later starts reach the same verdict.
    let known_end = [log.end, bounds.summary.position]
        .iter()
        .chain(&marker_ends.positions)
        .chain(&bounds.end)
        .copied()
        .fold(0, u64::max);
    log.add_gap_until(end.unwrap_or(known_end + BLOCK_BYTES as u64));
    log.recovery.is_end_unknown = log.gap_end == log.end && bounds.summary.position < log.end;
    log.recovery.is_restored = !bounds.has_lost_slot && end > bounds.end;
    discard_unused_appends(disk, scan, &mut log)?;
    Ok(log)
}

/// Returns `None` if an acknowledged append may follow all that are readable or recorded.
fn find_end(scan: &Scan, bounds: &Bounds, marker_ends: &MarkerEnds) -> Option<u64> {
    let last = scan.get_appends().last().map(|(_, append)| append.range.clone());
    let marker_end = marker_ends.positions.iter().copied().max();
    // A marker follows each append, so a missing one may be one append ahead of the other.
    let is_last_marked = last.as_ref().is_some_and(|last| {
        marker_end == Some(last.start)
            || marker_end == Some(last.end) && marker_ends.positions.len() == MARKER_FILES.len()
    });
    let last_end = last.map(|last| last.end);
    match bounds.end {
        // Unless a marker shows that the bounds file alone is outdated.
        Some(end) if !bounds.has_lost_slot => {
            last_end.filter(|_| last_end >= marker_end && marker_end > Some(end)).or(Some(end))
        }
        // The lost slot recorded at most one more append.
        Some(end) if last_end > Some(end) && marker_end <= last_end => last_end,
        _ => {
            last_end.filter(|_| is_last_marked && marker_ends.is_current && last_end >= bounds.end)
        }
    }
}

fn has_gap(scan: &Scan, start: u64, end: u64) -> bool {
    let appends = scan.get_appends().filter(|(_, append)| append.range.end <= end);
    appends.map(|(_, append)| append.get_length() as u64).sum::<u64>() < end.saturating_sub(start)
}

/// Erases the appends whose positions are about to be used again, so that none of them can stand in
/// for a damaged one later, and collects the spare files.
fn discard_unused_appends(
    disk: &dyn Disk,
    scan: Scan,
    log: &mut RecoveredLog,
) -> Result<(), StorageError> {
    let mut buffer = AlignedBuffer::default();
    log.spare_files = scan.spare_files;
    for scanned in scan.files {
        let is_live = log.live_files.iter().any(|live| live.file == scanned.file);
        let unused = scanned.appends.iter().filter(|append| !is_live || append.range.end > log.end);
        let mut offsets: Vec<_> = unused.map(|append| append.range.start - scanned.start).collect();
        if !is_live {
            offsets.push(0);
            log.spare_files.push(scanned.file);
        }
        let handle = disk.open_file(&scanned.file.get_name(), OpenMode::Direct)?;
        for offset in offsets {
            buffer.write_parts(&*handle, offset, &[&[0; BLOCK_BYTES]])?;
        }
    }
    // A file that was unreadable may fill a gap at the next start.
    log.spare_files.retain(|file| log.gap_end == 0 || !scan.unreadable_files.contains(file));
    // An earlier recovery may have ended before this sync, so it covers every file.
    for file in log.live_files.iter().map(|live| &live.file).chain(&log.spare_files) {
        disk.open_file(&file.get_name(), OpenMode::Direct)?.sync()?;
    }
    Ok(())
}
