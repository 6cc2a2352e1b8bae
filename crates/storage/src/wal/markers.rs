//! Reads the marker files of formats 2 to 6, which reveal a restore from a copy, at the first start
//! of a later format.
//!
//! Each append was followed by a new marker, with its own inode's identity and the WAL's extent. A
//! power loss left markers older, missing or unreadable, and none of these counts as evidence.

use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use super::continuity::Extent;
use crate::checksum::Checksummed;
use crate::{Disk, OpenMode, StorageError};

pub fn is_marker_file(name: &str) -> bool {
    name.starts_with("marker-0") || name.starts_with("marker-1")
}

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct Marker {
    file_identity: U128,
    extent: Extent,
}

/// Returns whether a marker is in another inode than it records, or `is_in_log` refuses its extent.
pub fn detect_restore(
    disk: &dyn Disk,
    is_in_log: impl Fn(Extent) -> bool,
) -> Result<bool, StorageError> {
    for name in disk.list_files()?.iter().filter(|name| is_marker_file(name)) {
        if let Some(marker) = read_marker(disk, name)?
            && (marker.file_identity != disk.get_file_identity(name)? || !is_in_log(marker.extent))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Must precede the next release, after which the markers would not match the log.
pub fn remove_markers(disk: &dyn Disk) -> Result<(), StorageError> {
    let mut names = disk.list_files()?;
    names.retain(|name| is_marker_file(name));
    if !names.is_empty() {
        names.iter().try_for_each(|name| disk.remove_file(name))?;
        disk.sync_directory()?;
    }
    Ok(())
}

fn read_marker(disk: &dyn Disk, name: &str) -> Result<Option<Marker>, StorageError> {
    if let Some(marker) = parse_name(name) {
        return Ok(Some(marker));
    }
    let mut bytes = [0; Checksummed::<Marker>::BYTES];
    let result =
        disk.open_file(name, OpenMode::Cached).and_then(|file| file.read_at(0, &mut bytes));
    match result.map_err(|error| StorageError::from_required_read(name, error)) {
        Ok(()) => Ok(Checksummed::decode(&bytes)),
        Err(error) if error.is_damage() => Ok(None),
        Err(error) => Err(error),
    }
}

/// On a disk with no free block, a marker was an empty file with its contents in its name.
fn parse_name(name: &str) -> Option<Marker> {
    let mut fields = name.split('-').skip(2);
    let file_identity = U128::new(fields.next()?.parse().ok()?);
    let extent = Extent {
        start: U64::new(fields.next()?.parse().ok()?),
        end: U64::new(fields.next()?.parse().ok()?),
        fingerprint: U32::new(fields.next()?.parse().ok()?),
    };
    Some(Marker { file_identity, extent })
}
