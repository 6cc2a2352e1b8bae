//! Decides where the WAL ends after a restart, and which parts of it are damaged.

use std::collections::VecDeque;
use std::io;
use std::num::Wrapping;
use std::ops::Range;

use super::append::Append;
use super::bounds::{BOUNDS_FILE, Bounds};
use super::continuity::{Continuity, Extent, RuntimeRecord};
use super::pool::DataFile;
use super::scan::Scan;
use super::{LiveFile, WalDamage, WalRecovery, WalSummary, get_extent};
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
    /// Of the last readable append.
    pub salt: Option<u32>,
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
        let verdict = match record {
            Some(record) if has_same_nonce(bounds, &record) => {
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
        (self.end, self.salt) = (range.end, append.salt);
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

/// Reads every append that may have been acknowledged, and erases any other. Adds what the runtime
/// record knows to `bounds`.
pub fn recover_log(
    disk: &dyn Disk,
    bounds: &mut Bounds,
    record: Option<(RuntimeRecord, WalSummary)>,
) -> Result<RecoveredLog, StorageError> {
    let mut scan = Scan::run(disk, bounds.start)?;
    let recorded_end = bounds.end.max(record.as_ref().map(|(record, _)| record.extent.end.get()));
    if bounds.has_lost_slot || recorded_end.is_none_or(|end| has_gap(&scan, bounds.start..end)) {
        scan.search_spare_files()?;
    }
    let is_outdated = (record.as_ref().zip(bounds.end))
        .is_some_and(|((record, _), end)| !bounds.has_lost_slot && end < record.bounds_end.get());
    let acknowledged_end = record
        .and_then(|(record, summary)| apply_record(&scan, bounds, record, summary, is_outdated));
    let end = find_end(&scan, bounds, acknowledged_end);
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
    let known_end = log.end.max(bounds.summary.position).max(recorded_end.unwrap_or(0));
    log.add_gap_until(end.unwrap_or(known_end + BLOCK_BYTES as u64));
    log.recovery.is_end_unknown = log.gap_end == log.end && bounds.summary.position < log.end;
    // The bounds of a longer, abandoned log pass for damage to this one's end.
    log.recovery.is_restored = is_outdated || bounds.is_copy && log.gap_end > 0;
    discard_unused_appends(disk, scan, &mut log)?;
    Ok(log)
}

fn has_same_nonce(bounds: &Bounds, record: &RuntimeRecord) -> bool {
    bounds.discontinuity.is_some_and(|start| start.nonce == record.discontinuity.nonce)
}

/// Returns the end of the acknowledged appends, if `record` is about these files, and they were not
/// rolled back. It then stands in for whatever the bounds file lacks.
fn apply_record(
    scan: &Scan,
    bounds: &mut Bounds,
    record: RuntimeRecord,
    summary: WalSummary,
    is_outdated: bool,
) -> Option<u64> {
    let (start, end) = (record.extent.start.get(), record.extent.end.get());
    // One append may have been synced without its record. More would be those of another machine.
    let last = scan.get_appends().last().map(|(_, append)| append.range.clone());
    let ends_log = last.is_some_and(|last| last.start == end || last.end == end);
    if ends_log && bounds.discontinuity.is_none() && bounds.end <= Some(end) && !bounds.has_start {
        bounds.discontinuity = Some(record.discontinuity);
    }
    let is_complete = ends_log && !has_gap(scan, start..end);
    if !has_same_nonce(bounds, &record) || is_outdated && !is_complete {
        return None;
    }
    if summary.position > bounds.summary.position {
        bounds.summary = WalSummary { file_identity: bounds.summary.file_identity, ..summary };
    }
    Some(end)
}

/// Returns `None` if an acknowledged append may follow all that are readable or recorded.
fn find_end(scan: &Scan, bounds: &Bounds, acknowledged_end: Option<u64>) -> Option<u64> {
    let recorded_end = bounds.end.max(acknowledged_end)?;
    let end = follow_appends(scan, recorded_end);
    // A slot is written only after an append, so a torn one leaves an append after the other.
    (acknowledged_end.is_some() || !bounds.has_lost_slot || end > recorded_end).then_some(end)
}

/// Returns the end of the appends that were synced after `recorded_end`. Each starts only once the
/// previous one is synced, so only the last can be torn, and anything unreadable before it is damage.
fn follow_appends(scan: &Scan, recorded_end: u64) -> u64 {
    // Whatever follows the log in a reused file may hold a client's bytes. The end is recorded in each
    // new file, so a later one is from an abandoned log unless the recorded end was overwritten.
    let is_overwritten = scan.get_appends().all(|(_, append)| append.range.end != recorded_end);
    let (mut end, mut next_start, mut salt) = (recorded_end, recorded_end, None);
    for (file, append) in scan.get_appends() {
        let Range { start, end: append_end } = append.range;
        let is_first = start == file.start && (start <= end || is_overwritten);
        let has_salt = salt.is_some() && append.salt == salt && file.start <= end;
        if append_end <= recorded_end || start == next_start || is_first || has_salt {
            let synced_end = if append.damaged_groups.is_empty() { append_end } else { start };
            (end, next_start, salt) =
                (end.max(synced_end), next_start.max(append_end), append.salt);
        }
    }
    end
}

fn has_gap(scan: &Scan, range: Range<u64>) -> bool {
    let appends = scan.get_appends().map(|(_, append)| &append.range);
    let appends = appends.filter(|append| append.start >= range.start && append.end <= range.end);
    appends.map(|append| append.end - append.start).sum::<u64>()
        < range.end.saturating_sub(range.start)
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
        // After a restore, even those from the file's earlier use can lie beyond the log's end.
        let other_headers = scanned.other_headers.iter().filter(|&&(offset, position)| {
            position >= log.end && (!is_live || scanned.start + offset >= log.end)
        });
        offsets.extend(other_headers.map(|&(offset, _)| offset));
        offsets.retain(|&offset| is_live || offset > 0);
        let handle = disk.open_file(&scanned.file.get_name(), OpenMode::Direct)?;
        for &offset in &offsets {
            buffer.write_parts(&*handle, offset, &[&[0; BLOCK_BYTES]])?;
        }
        if !is_live {
            // Without its first block, the next start would not read the file.
            if !offsets.is_empty() {
                handle.sync()?;
            }
            buffer.write_parts(&*handle, 0, &[&[0; BLOCK_BYTES]])?;
            log.spare_files.push(scanned.file);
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
