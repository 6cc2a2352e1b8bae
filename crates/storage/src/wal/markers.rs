//! Reveals a WAL that was restored from a copy of its files.
//!
//! A tool that overwrites a file in place can restore its bytes and times, and the result looks
//! like a `chown` of an intact file. What no tool can restore is *which inode* a name refers to.
//! So each append is followed by a new file that records its own identity and the WAL's extent. A
//! restore either puts an older marker's bytes into that inode, or copies the marker to another
//! one, or leaves a marker that the WAL does not match. See journal/restores.md.
//!
//! An append does not sync its marker, so it costs no disk write. A power loss leaves markers
//! older, missing or unreadable, and none of these counts as evidence. A marker therefore shows
//! where the WAL ends only until the machine restarts, so it is followed by the boot id.
//!
//! On a disk with no free block, a marker is an empty file with its contents in its name.

use std::sync::Arc;

use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use crate::checksum::Checksummed;
use crate::{Disk, OpenMode, StorageError};

/// They are replaced in turn, so a copy of a running node's files holds at least one whole marker.
pub const MARKER_FILES: [&str; 2] = ["marker-0", "marker-1"];

pub fn is_marker_file(name: &str) -> bool {
    MARKER_FILES.iter().any(|prefix| name.starts_with(prefix))
}

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct Marker {
    file_identity: U128,
    extent: Extent,
}

impl Marker {
    fn format_name(&self, prefix: &str, boot_id: u128) -> String {
        let Extent { start, end, fingerprint } = self.extent;
        format!("{prefix}-{}-{start}-{end}-{fingerprint}-{boot_id}", self.file_identity)
    }

    fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.split('-').skip(2);
        let file_identity = U128::new(fields.next()?.parse().ok()?);
        let extent = Extent {
            start: U64::new(fields.next()?.parse().ok()?),
            end: U64::new(fields.next()?.parse().ok()?),
            fingerprint: U32::new(fields.next()?.parse().ok()?),
        };
        Some(Self { file_identity, extent })
    }
}

/// The appends that the WAL held at one moment.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub struct Extent {
    pub start: U64,
    pub end: U64,
    /// A restore makes the WAL use positions again, so a second one could bring in other appends.
    pub fingerprint: U32,
}

impl Extent {
    /// Stands for the fingerprint of an extent with unreadable appends.
    pub const UNKNOWN_FINGERPRINT: u32 = 0;
}

/// The positions that the markers say the WAL had reached before the restart.
pub struct MarkerEnds {
    pub positions: Vec<u64>,
    /// They were written since the machine started, so no power loss has discarded later ones.
    pub is_current: bool,
}

pub struct Markers {
    disk: Arc<dyn Disk>,
    boot_id: Option<u128>,
    /// One of `stored_extents` may be from before the machine started.
    has_earlier_boot: bool,
    /// Absent until the markers of the previous process are replaced.
    next_index: Option<usize>,
    /// What the markers that the previous process left in their original inodes record.
    stored_extents: Vec<Extent>,
    /// The markers on disk show a restore.
    has_evidence: bool,
    /// The markers that were written to a full disk.
    empty_files: Vec<String>,
}

impl Markers {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let mut empty_files = disk.list_files()?;
        empty_files.retain(|name| is_marker_file(name) && Marker::parse_name(name).is_some());
        let mut markers = Self {
            boot_id: disk.get_boot_id(),
            has_earlier_boot: false,
            disk,
            next_index: None,
            stored_extents: Vec::new(),
            has_evidence: false,
            empty_files,
        };
        for name in MARKER_FILES.into_iter().chain(markers.empty_files.iter().map(String::as_str)) {
            let Some(marker) = markers.read_marker(name)? else { continue };
            match marker.file_identity == markers.disk.get_file_identity(name)? {
                true => {
                    markers.stored_extents.push(marker.extent);
                    markers.has_earlier_boot |=
                        markers.boot_id.is_none() || markers.read_boot_id(name) != markers.boot_id;
                }
                false => markers.has_evidence = true,
            }
        }
        Ok(markers)
    }

    pub fn get_stored_ends(&self) -> MarkerEnds {
        let positions = self.stored_extents.iter().map(|extent| extent.end.get()).collect();
        MarkerEnds { positions, is_current: !self.has_earlier_boot }
    }

    /// Returns whether the markers show a restore. `is_in_log` tests the extent of one.
    pub fn detect_restore(&mut self, is_in_log: impl Fn(Extent) -> bool) -> bool {
        self.has_evidence |= !self.stored_extents.iter().copied().all(is_in_log);
        self.has_evidence
    }

    /// Records `extent`, which must be durable. Erases the evidence of an earlier restore.
    pub fn record_extent(&mut self, extent: Extent) -> Result<(), StorageError> {
        self.has_evidence = false;
        let indexes = self.next_index.map_or(0..MARKER_FILES.len(), |index| index..index + 1);
        self.next_index = Some(indexes.end % MARKER_FILES.len());
        for name in &MARKER_FILES[indexes] {
            match self.replace_marker(name, extent) {
                // The WAL has space of its own, and must outlast a full disk.
                Err(error) if error.is_disk_full() => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Durably replaces both markers before the WAL's start advances to that of `extent`. A marker
    /// with an earlier start then shows a restore of the files of another, longer log.
    pub fn prepare_release(&mut self, extent: Extent) -> Result<(), StorageError> {
        if !self.has_evidence {
            self.next_index = None;
            self.record_extent(extent)?;
            self.disk.sync_directory()?;
        }
        Ok(())
    }

    fn read_marker(&self, name: &str) -> Result<Option<Marker>, StorageError> {
        if let Some(marker) = Marker::parse_name(name) {
            return Ok(Some(marker));
        }
        let mut bytes = [0; Checksummed::<Marker>::BYTES];
        let file = self.disk.open_file(name, OpenMode::Cached);
        let result = file.and_then(|file| file.read_at(0, &mut bytes));
        match result.map_err(|error| StorageError::from_required_read(name, error)) {
            Ok(()) => Ok(Checksummed::decode(&bytes)),
            Err(error) if error.is_damage() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Markers of formats before 5 have none.
    fn read_boot_id(&self, name: &str) -> Option<u128> {
        if Marker::parse_name(name).is_some() {
            return name.split('-').nth(6)?.parse().ok();
        }
        let mut boot_id = U128::ZERO;
        let file = self.disk.open_file(name, OpenMode::Cached).ok()?;
        file.read_at(Checksummed::<Marker>::BYTES as u64, boot_id.as_mut_bytes()).ok()?;
        Some(boot_id.get())
    }

    /// Does not rename a new file over the old one, since ext4 would then write it out at once.
    fn replace_marker(&mut self, name: &str, extent: Extent) -> Result<(), StorageError> {
        for empty_file in self.empty_files.extract_if(.., |file| file.starts_with(name)) {
            crate::remove_file_if_present(&*self.disk, &empty_file)?;
        }
        crate::remove_file_if_present(&*self.disk, name)?;
        let file = self.disk.open_file(name, OpenMode::CreateCached)?;
        let file_identity = self.disk.get_file_identity(name)?.into();
        let marker = Marker { file_identity, extent };
        let boot_id = U128::new(self.boot_id.unwrap_or(0));
        let bytes = [Checksummed::new(Marker { ..marker }).as_bytes(), boot_id.as_bytes()].concat();
        match file.write_at(0, &bytes).map_err(StorageError::from) {
            Err(error) if error.is_disk_full() => {
                let empty_file = marker.format_name(name, boot_id.get());
                self.disk.rename_file(name, &empty_file)?;
                self.empty_files.push(empty_file);
                Ok(())
            }
            result => result,
        }
    }
}
