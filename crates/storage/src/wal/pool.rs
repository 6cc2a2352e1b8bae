//! The WAL's data files that hold nothing needed, and so are space reserved for later appends.
//!
//! New files are allocated, not written, so creating one does not stall an append. The first write of
//! a block also syncs the file's metadata. So released files are reused, and in a new one, small appends
//! write zeros ahead.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::{BLOCK_BYTES, Disk, DiskFile, OpenMode, StorageError, remove_file_if_present};

pub const FILE_PREFIX: &str = "wal-";

/// Up to `file_bytes`, a file is this many times as long as the log so far. So an idle node stays
/// small, and a busy one soon has a full reserve.
const GROWTH_FACTOR: u64 = 4;
const FILE_BYTES_MIN: u64 = 64 << 10;

/// A file grows by at most the free space divided by this.
const FREE_SPACE_DIVISOR: u64 = 4;

/// About as fast to write as one block with the metadata.
const PREWRITE_BYTES: u64 = 256 << 10;

/// A longer append would cost more for writing its blocks twice than for the metadata.
const PREWRITING_APPEND_BYTES_MAX: u64 = 32 << 10;

const SPARE_FILE_COUNT_MAX: usize = 16;

/// A data file. Its number says nothing about its order in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataFile {
    pub number: u32,
    pub length: u64,
}

impl DataFile {
    pub fn get_name(&self) -> String {
        format!("{FILE_PREFIX}{:06}", self.number)
    }

    pub fn parse_number(name: &str) -> Option<u32> {
        let number = name.strip_prefix(FILE_PREFIX)?.parse().ok()?;
        (Self { number, length: 0 }.get_name() == name).then_some(number)
    }
}

pub struct FilePool {
    disk: Arc<dyn Disk>,
    file_bytes: u64,
    spare_files: Vec<DataFile>,
    next_number: u32,
    /// By file number, how far this process has written the file.
    written_lengths: BTreeMap<u32, u64>,
}

impl FilePool {
    pub fn new(disk: Arc<dyn Disk>, file_bytes: u64) -> io::Result<Self> {
        let last_number =
            disk.list_files()?.iter().filter_map(|name| DataFile::parse_number(name)).max();
        let next_number = last_number.map_or(0, |number| number.saturating_add(1));
        Ok(Self {
            disk,
            file_bytes,
            spare_files: Vec::new(),
            next_number,
            written_lengths: BTreeMap::new(),
        })
    }

    pub fn add_file(&mut self, file: DataFile) -> io::Result<()> {
        if self.spare_files.len() == SPARE_FILE_COUNT_MAX {
            self.written_lengths.remove(&file.number);
            return remove_file_if_present(&*self.disk, &file.get_name());
        }
        self.spare_files.push(file);
        Ok(())
    }

    /// Takes and opens a file of at least `length_min` bytes for the append at `position`.
    pub fn take_file(
        &mut self,
        position: u64,
        length_min: u64,
    ) -> io::Result<(DataFile, Box<dyn DiskFile>)> {
        let handle = self.prepare_spare_file(position, length_min)?;
        Ok((self.spare_files.pop().expect("a spare file was prepared"), handle))
    }

    /// Takes the `range` of an append in `file`, and returns how many zeros to write after it.
    pub fn plan_prewrite(&mut self, file: DataFile, range: Range<u64>) -> usize {
        let written_length = self.written_lengths.entry(file.number).or_default();
        if range.end <= *written_length {
            return 0;
        }
        let is_small = range.end - range.start <= PREWRITING_APPEND_BYTES_MAX;
        let length =
            PREWRITE_BYTES.min(file.length.saturating_sub(range.end)) * u64::from(is_small);
        *written_length = range.end + length;
        length as usize
    }

    /// Makes sure that there is a spare file, unless the disk is full.
    pub fn reserve_space(&mut self, position: u64) -> Result<(), StorageError> {
        if self.spare_files.iter().any(|file| file.length > 0) {
            return Ok(());
        }
        match self.prepare_spare_file(position, 0).map_err(StorageError::from) {
            Err(error) if !error.is_disk_full() => Err(error),
            _ => Ok(()),
        }
    }

    /// Moves the largest spare file to the end of the list, extends it and opens it.
    fn prepare_spare_file(
        &mut self,
        position: u64,
        length_min: u64,
    ) -> io::Result<Box<dyn DiskFile>> {
        if self.spare_files.is_empty() {
            let file = DataFile { number: self.next_number, length: 0 };
            self.next_number += 1;
            self.disk.open_file(&file.get_name(), OpenMode::Create)?;
            self.disk.sync_directory()?;
            self.spare_files.push(file);
        }
        self.spare_files.sort_by_key(|file| file.length);
        let file = self.spare_files.last_mut().expect("the list is not empty");
        let handle = match self.disk.open_file(&file.get_name(), OpenMode::Direct) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.spare_files.pop();
                return self.prepare_spare_file(position, length_min);
            }
            result => result?,
        };

        // On a full disk the rest is for the snapshots that release the WAL. A reused file that
        // took its share each time would leave them nothing.
        let available_bytes = self.disk.get_free_bytes()? / FREE_SPACE_DIVISOR;
        let target =
            position.saturating_mul(GROWTH_FACTOR).max(FILE_BYTES_MIN).min(self.file_bytes);
        let length = match file.length {
            0 => target.min(available_bytes),
            length if target > length + available_bytes => length,
            _ => target,
        };
        let length = (length - length % BLOCK_BYTES as u64).max(length_min);
        if length > file.length {
            handle.allocate(length)?;
            file.length = length;
        }
        Ok(handle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn only_a_small_append_to_unwritten_blocks_prewrites_and_only_within_its_file() {
        const KIB: u64 = 1 << 10;
        let mut pool = FilePool::new(Arc::new(MemoryDisk::default()), 0).unwrap();
        let file = DataFile { number: 0, length: 600 * KIB };
        let mut plan_kib = |start, end| pool.plan_prewrite(file, start * KIB..end * KIB) >> 10;
        assert_eq!(plan_kib(0, 4), 256);
        assert_eq!(plan_kib(4, 260), 0);
        assert_eq!(plan_kib(260, 400), 0);
        assert_eq!(plan_kib(400, 404), 196);
        // The file is reused.
        assert_eq!(plan_kib(0, 4), 0);
    }
}
