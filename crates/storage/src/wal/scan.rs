//! Finds every readable append in the WAL's data files, whatever lies between them.

use super::append::{Append, decode_append, decode_position};
use super::pool::DataFile;
use crate::disk::AlignedBuffer;
use crate::{BLOCK_BYTES, Disk, OpenMode, StorageError};

/// A data file that holds a part of the log.
pub struct ScannedFile {
    pub file: DataFile,
    /// The position of offset 0.
    pub start: u64,
    /// In log order.
    pub appends: Vec<Append>,
    /// The offset and the position of each header outside `appends`, as an earlier use leaves them.
    pub other_headers: Vec<(u64, u64)>,
}

pub struct Scan<'a> {
    disk: &'a dyn Disk,
    /// Files that start below this position were released.
    start: u64,
    buffer: AlignedBuffer,
    /// In log order.
    pub files: Vec<ScannedFile>,
    pub spare_files: Vec<DataFile>,
    /// The files that the device failed to read, wholly or in part.
    pub unreadable_files: Vec<DataFile>,
}

impl<'a> Scan<'a> {
    /// Reads the files whose first append is at or after `start`.
    pub fn run(disk: &'a dyn Disk, start: u64) -> Result<Self, StorageError> {
        let mut scan = Self {
            disk,
            start,
            buffer: AlignedBuffer::default(),
            files: Vec::new(),
            spare_files: Vec::new(),
            unreadable_files: Vec::new(),
        };
        for name in disk.list_files()? {
            let Some(number) = DataFile::parse_number(&name) else { continue };
            let length = disk.open_file(&name, OpenMode::Direct)?.get_length()?;
            let file = DataFile { number, length: length - length % BLOCK_BYTES as u64 };
            match decode_position(scan.read_file(file, BLOCK_BYTES as u64)?) {
                Some(position) if position >= start => scan.add_file(file)?,
                _ => scan.spare_files.push(file),
            }
        }
        Ok(scan)
    }

    /// Reads the spare files in full, since a live file whose first block is damaged looks like one.
    pub fn search_spare_files(&mut self) -> Result<(), StorageError> {
        std::mem::take(&mut self.spare_files).into_iter().try_for_each(|file| self.add_file(file))
    }

    /// Returns each append with its file. Where another file continues the log, a file may still
    /// hold an append that was never acknowledged, which is left out.
    pub fn get_appends(&self) -> impl Iterator<Item = (&ScannedFile, &Append)> {
        let next_starts = self.files.iter().skip(1).map(|next| next.start).chain([u64::MAX]);
        self.files.iter().zip(next_starts).flat_map(|(file, next_start)| {
            let appends = file.appends.iter().filter(move |append| append.range.end <= next_start);
            appends.map(move |append| (file, append))
        })
    }

    fn add_file(&mut self, file: DataFile) -> Result<(), StorageError> {
        let log_start = self.start;
        let bytes = self.read_file(file, file.length)?;
        let get_start = |offset: usize| {
            let start = decode_position(&bytes[offset..])?.checked_sub(offset as u64)?;
            (start >= log_start).then_some(start)
        };
        let Some(start) = (0..bytes.len()).step_by(BLOCK_BYTES).find_map(get_start) else {
            self.spare_files.push(file);
            return Ok(());
        };
        let (mut appends, mut other_headers, mut offset) = (Vec::new(), Vec::new(), 0);
        while offset < bytes.len() {
            let append = decode_append(&bytes[offset..], start.saturating_add(offset as u64));
            if append.is_none() {
                let position = decode_position(&bytes[offset..]);
                other_headers.extend(position.map(|position| (offset as u64, position)));
            }
            offset += append.as_ref().map_or(BLOCK_BYTES, Append::get_length);
            appends.extend(append);
        }
        // Of two files with one start, which only a copy can produce, the longer log comes last.
        let get_order = |file: &ScannedFile| (file.start, file.appends.len());
        self.files.push(ScannedFile { file, start, appends, other_headers });
        self.files.sort_by_key(get_order);
        Ok(())
    }

    fn read_file(&mut self, file: DataFile, length_max: u64) -> Result<&[u8], StorageError> {
        let handle = self.disk.open_file(&file.get_name(), OpenMode::Direct)?;
        let (bytes, is_readable) =
            self.buffer.read_available_blocks(&*handle, file.length.min(length_max))?;
        if !is_readable {
            self.unreadable_files.push(file);
        }
        Ok(bytes)
    }
}
