//! A file that holds space back, so that a node can still write snapshots after something else has
//! filled the disk. Snapshots let the WAL reuse its files, and elections and reads need the WAL.

use std::io::ErrorKind;

use crate::file::replace_file_with;
use crate::{Disk, OpenMode, StorageError, remove_file_if_present};

const RESERVED_SPACE_FILE: &str = "reserved-space";

/// The name of that file in format 2.
const FORMAT_2_FILE: &str = "ballast";

/// The file grows only while this many times its size is free, so that it does not oscillate.
const FREE_SPACE_FACTOR: u64 = 4;

/// Deletes the reserved space if less than `size_bytes` is free. Otherwise extends it to `size_bytes`
/// if there is ample space, and gives back a large excess if there is not.
pub fn adjust_reserved_space(disk: &dyn Disk, size_bytes: u64) -> Result<(), StorageError> {
    let free_bytes = disk.get_free_bytes()?;
    if free_bytes < size_bytes {
        remove_file_if_present(disk, RESERVED_SPACE_FILE)?;
        return Ok(());
    }
    let ample_bytes = free_bytes / FREE_SPACE_FACTOR;
    let file = match disk.open_file(RESERVED_SPACE_FILE, OpenMode::Direct) {
        Err(error) if error.kind() == ErrorKind::NotFound && size_bytes > ample_bytes => {
            return Ok(());
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            disk.open_file(RESERVED_SPACE_FILE, OpenMode::Create)?
        }
        result => result?,
    };
    let length = file.get_length()?;
    if length < size_bytes && size_bytes <= ample_bytes {
        file.allocate(size_bytes)?;
    } else if length > ample_bytes.max(size_bytes + size_bytes / 2) {
        // Replicas that have moved away must free their share.
        replace_file_with(disk, RESERVED_SPACE_FILE, |_, file| file.allocate(size_bytes))?;
    }
    Ok(())
}

/// Takes over the space that format 2 reserved.
pub fn upgrade_reserved_space(disk: &dyn Disk) -> Result<(), StorageError> {
    if disk.list_files()?.iter().any(|name| name == FORMAT_2_FILE) {
        disk.rename_file(FORMAT_2_FILE, RESERVED_SPACE_FILE)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn the_reserved_space_shrinks_when_less_is_needed_and_space_is_short() {
        let disk = MemoryDisk::new();
        for (capacity_mib, size_mib, expected_mib) in [(100, 3, 3), (100, 1, 3), (10, 1, 1)] {
            disk.set_capacity(Some(capacity_mib << 20));
            adjust_reserved_space(&disk, size_mib << 20).unwrap();
            assert_eq!(disk.get_used_bytes(), expected_mib << 20);
        }
    }
}
