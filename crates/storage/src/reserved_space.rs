//! A file that holds space back, so that a node can still write snapshots after something else has
//! filled the disk. Snapshots let the WAL reuse its files, and elections and reads need the WAL.

use std::io::ErrorKind;

use crate::{Disk, OpenMode, StorageError, remove_file_if_present};

const RESERVED_SPACE_FILE: &str = "reserved-space";

/// The name of that file in format 2.
const FORMAT_2_FILE: &str = "ballast";

/// The file grows only while this many times its size is free, so that it does not oscillate.
const FREE_SPACE_FACTOR: u64 = 4;

/// Deletes the reserved space if less than `size_bytes` is free, and otherwise adjusts it to
/// `size_bytes` if there is ample space.
pub fn adjust_reserved_space(disk: &dyn Disk, size_bytes: u64) -> Result<(), StorageError> {
    let free_bytes = disk.get_free_bytes()?;
    if free_bytes < size_bytes {
        remove_file_if_present(disk, RESERVED_SPACE_FILE)?;
    } else if free_bytes / FREE_SPACE_FACTOR >= size_bytes {
        let file = match disk.open_file(RESERVED_SPACE_FILE, OpenMode::Direct) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                disk.open_file(RESERVED_SPACE_FILE, OpenMode::Create)?
            }
            result => result?,
        };
        let length = file.get_length()?;
        if length < size_bytes {
            file.allocate(size_bytes)?;
        } else if length > 2 * size_bytes {
            // Replicas that have moved away must free their share. The next call reserves the rest.
            remove_file_if_present(disk, RESERVED_SPACE_FILE)?;
        }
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
    fn the_reserved_space_shrinks_when_less_is_needed() {
        let disk = MemoryDisk::new();
        for size_bytes in [3 << 20, 1 << 20] {
            (0..2).for_each(|_| adjust_reserved_space(&disk, size_bytes).unwrap());
            assert_eq!(disk.get_used_bytes(), size_bytes);
        }
    }
}
