//! Verifies the WAL's files while it is in use.

use std::ops::Range;

use super::append::{decode_append, decode_length};
use super::bounds::BoundsFile;
use super::pool::DataFile;
use crate::disk::AlignedBuffer;
use crate::{Disk, OpenMode, StorageError};

/// A step reads this much, or one larger append.
const STEP_BYTES: u64 = 1 << 20;

/// The durable part of the log at one moment. A range that is released afterwards may look damaged.
#[derive(Clone, Default)]
pub struct WalLayout {
    /// Each file with the position of its offset 0, in log order.
    pub(super) files: Vec<(DataFile, u64)>,
    pub(super) end: u64,
}

impl WalLayout {
    /// Verifies some appends, from the one at `position`, and returns the position after them.
    pub fn verify_appends(&self, disk: &dyn Disk, position: u64) -> Result<u64, StorageError> {
        let Some((file, range)) = self.find_file(position) else { return Ok(self.end) };
        let name = file.get_name();
        let classify = |error| StorageError::from_required_read(&name, error);
        let handle = disk.open_file(&name, OpenMode::Direct).map_err(classify)?;
        let (offset, length_max) = (position - range.start, range.end - position);
        let mut buffer = AlignedBuffer::default();
        let mut bytes = buffer.read_range(&*handle, &name, offset, length_max.min(STEP_BYTES))?;
        let first_length = decode_length(bytes).map_or(length_max, |length| length as u64);
        if first_length > bytes.len() as u64 {
            bytes = buffer.read_range(&*handle, &name, offset, first_length.min(length_max))?;
        }

        let mut next = position;
        loop {
            let Some(append) = decode_append(bytes, next).filter(|append| append.is_intact())
            else {
                let detail = format!("the append at position {next} fails its checksum");
                return Err(StorageError::damaged(&name, detail));
            };
            (next, bytes) = (append.range.end, &bytes[append.get_length()..]);
            // The next step starts with an append that this one cannot verify.
            if decode_length(bytes).is_none_or(|length| length > bytes.len()) {
                return Ok(next);
            }
        }
    }

    /// Verifies the parts of the bounds file that appends do not rewrite.
    pub fn verify_bounds(disk: &dyn Disk) -> Result<(), StorageError> {
        BoundsFile::verify(disk)
    }

    fn find_file(&self, position: u64) -> Option<(DataFile, Range<u64>)> {
        let ends = self.files.iter().skip(1).map(|&(_, start)| start).chain([self.end]);
        let mut ranges =
            self.files.iter().zip(ends).map(|(&(file, start), end)| (file, start..end));
        ranges.find(|(_, range)| range.contains(&position))
    }
}
