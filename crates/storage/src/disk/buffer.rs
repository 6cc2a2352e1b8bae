use std::io;
use std::ops::Range;

use super::{BLOCK_BYTES, DiskFile};
use crate::StorageError;

/// A failed read can take seconds, so the rest of a file counts as unreadable after this many.
const FAILED_READS_MAX: usize = 64;

/// The size of the parts in which a file is written, one at a time. See journal/disk-contention.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteSize {
    /// Leaves a saturated device to the WAL, whose appends wait for all writes queued before them.
    /// The bandwidth is only one part per latency of the device.
    Small,
    /// Limited only to bound the memory that staging takes.
    Large,
}

impl WriteSize {
    pub(crate) fn get_bytes(self) -> usize {
        match self {
            Self::Small => 128 << 10,
            Self::Large => 4 << 20,
        }
    }
}

/// A reusable staging buffer for direct I/O.
#[derive(Default)]
pub struct AlignedBuffer {
    bytes: Vec<u8>,
}

impl AlignedBuffer {
    /// Reads `length` bytes of the file `name`, rounded down to whole blocks.
    pub fn read_range(
        &mut self,
        file: &dyn DiskFile,
        name: &str,
        offset: u64,
        length: u64,
    ) -> Result<&[u8], StorageError> {
        let blocks = self.get_blocks(length as usize / BLOCK_BYTES * BLOCK_BYTES);
        let classify = |error| StorageError::from_required_read(name, error);
        file.read_at(offset, blocks).map_err(classify)?;
        Ok(blocks)
    }

    /// Reads the whole blocks in the first `length` bytes, with zeros in place of those that the
    /// device cannot read. Also returns whether it could read all.
    pub fn read_available_blocks(
        &mut self,
        file: &dyn DiskFile,
        length: u64,
    ) -> io::Result<(&[u8], bool)> {
        let range = 0..length as usize / BLOCK_BYTES * BLOCK_BYTES;
        self.read_available_range(file, range).map(|(blocks, is_complete)| (&*blocks, is_complete))
    }

    /// Like [`Self::read_available_blocks`], for a `range` of whole blocks.
    pub fn read_available_range(
        &mut self,
        file: &dyn DiskFile,
        range: Range<usize>,
    ) -> io::Result<(&mut [u8], bool)> {
        let read_at = |offset, bytes: &mut [u8]| file.read_at((range.start + offset) as u64, bytes);
        let try_read = |offset: usize, bytes: &mut [u8]| match read_at(offset, bytes) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(false),
            result => result.map(|()| true),
        };
        let blocks = self.get_blocks(range.len());
        let mut failure_count = 0;
        if !try_read(0, blocks)? {
            for (index, block) in blocks.chunks_mut(BLOCK_BYTES).enumerate() {
                if failure_count >= FAILED_READS_MAX || !try_read(index * BLOCK_BYTES, block)? {
                    failure_count += 1;
                    block.fill(0);
                }
            }
        }
        Ok((blocks, failure_count == 0))
    }

    /// Writes the concatenation of `parts` at `offset`, padded with zeros to whole blocks.
    pub fn write_parts(
        &mut self,
        file: &dyn DiskFile,
        offset: u64,
        parts: &[&[u8]],
    ) -> io::Result<()> {
        self.write_parts_with_size(file, offset, parts, WriteSize::Large)
    }

    pub fn write_parts_with_size(
        &mut self,
        file: &dyn DiskFile,
        mut offset: u64,
        parts: &[&[u8]],
        write_size: WriteSize,
    ) -> io::Result<()> {
        let blocks = self.get_blocks(Self::get_padded_length(parts).min(write_size.get_bytes()));
        let mut filled = 0;
        for mut part in parts.iter().copied() {
            while !part.is_empty() {
                if filled == blocks.len() {
                    file.write_at(offset, blocks)?;
                    offset += std::mem::take(&mut filled) as u64;
                }
                let (head, tail) = part.split_at(part.len().min(blocks.len() - filled));
                blocks[filled..filled + head.len()].copy_from_slice(head);
                filled += head.len();
                part = tail;
            }
        }
        let last = &mut blocks[..filled.next_multiple_of(BLOCK_BYTES)];
        last[filled..].fill(0);
        file.write_at(offset, last)
    }

    /// Returns the number of bytes that `write_parts` writes for `parts`.
    pub fn get_padded_length(parts: &[&[u8]]) -> usize {
        parts.iter().map(|part| part.len()).sum::<usize>().next_multiple_of(BLOCK_BYTES)
    }

    fn get_blocks(&mut self, length: usize) -> &mut [u8] {
        if self.bytes.len() < length + BLOCK_BYTES {
            self.bytes = vec![0; length + BLOCK_BYTES];
        }
        let start = self.bytes.as_ptr().align_offset(BLOCK_BYTES);
        &mut self.bytes[start..start + length]
    }
}
