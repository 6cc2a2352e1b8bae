//! A trailer from which the damaged blocks of a file are reconstructed.
//!
//! Block `i` of the data belongs to column `i % COLUMN_COUNT_MAX`. The trailer has the XOR of each
//! column, and then the checksum of each block of the data. One damaged block per column can be
//! reconstructed, and so any run of up to `COLUMN_COUNT_MAX` blocks.

use std::collections::BTreeMap;

use crate::BLOCK_BYTES;

/// A prime, so that damage with the stride of a device's stripes falls into different columns.
const COLUMN_COUNT_MAX: usize = 127;

const CHECKSUM_BYTES: usize = size_of::<u32>();

/// Reconstructed blocks, by index.
pub type Patches = BTreeMap<usize, Vec<u8>>;

#[derive(Default)]
pub struct ParityBuilder {
    columns: Vec<u8>,
    checksums: Vec<u8>,
    /// Of the incomplete block.
    hasher: crc32fast::Hasher,
    length: usize,
}

impl ParityBuilder {
    pub fn add_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let (head, tail) =
                bytes.split_at(bytes.len().min(BLOCK_BYTES - self.length % BLOCK_BYTES));
            let offset = self.length % (COLUMN_COUNT_MAX * BLOCK_BYTES);
            self.columns.resize(self.columns.len().max(offset + head.len()), 0);
            apply_xor(&mut self.columns[offset..], head);
            self.hasher.update(head);
            self.length += head.len();
            if self.length.is_multiple_of(BLOCK_BYTES) {
                self.checksums.extend(std::mem::take(&mut self.hasher).finalize().to_le_bytes());
            }
            bytes = tail;
        }
    }

    /// Returns the zeros that complete the last block of the data, followed by the trailer.
    pub fn build(mut self) -> Vec<u8> {
        let padding = vec![0; self.length.next_multiple_of(BLOCK_BYTES) - self.length];
        self.add_bytes(&padding);
        self.checksums.resize(self.checksums.len().next_multiple_of(BLOCK_BYTES), 0);
        [padding, self.columns, self.checksums].concat()
    }
}

/// Finds the damaged blocks of the data, and reconstructs them.
pub struct Reconstruction {
    /// The trailer, with the intact blocks so far removed from its columns.
    trailer: Vec<u8>,
    checksums_offset: usize,
    /// By column, the index of its damaged block.
    damaged_blocks: BTreeMap<usize, usize>,
    block_count: usize,
}

impl Reconstruction {
    /// Returns the offset of the trailer in a file of `file_bytes`. It needs no header, which may be
    /// the damaged block.
    pub fn find_trailer(file_bytes: usize) -> Option<usize> {
        let get_file_bytes = |block_count: usize| {
            (block_count + block_count.min(COLUMN_COUNT_MAX)) * BLOCK_BYTES
                + (block_count * CHECKSUM_BYTES).next_multiple_of(BLOCK_BYTES)
        };
        let block_count =
            (1..file_bytes / BLOCK_BYTES).rfind(|&count| get_file_bytes(count) == file_bytes)?;
        Some(block_count * BLOCK_BYTES)
    }

    pub fn new(trailer_offset: usize, trailer: Vec<u8>) -> Self {
        let checksums_offset = trailer_offset.min(COLUMN_COUNT_MAX * BLOCK_BYTES);
        Self { trailer, checksums_offset, damaged_blocks: BTreeMap::new(), block_count: 0 }
    }

    /// Takes the next block of the data. Returns false if it is the second damaged one of its column.
    pub fn add_block(&mut self, block: &[u8]) -> bool {
        let (index, column) = (self.block_count, self.block_count % COLUMN_COUNT_MAX);
        self.block_count += 1;
        let checksums = &self.trailer[self.checksums_offset + index * CHECKSUM_BYTES..];
        if !checksums.starts_with(&crc32fast::hash(block).to_le_bytes()) {
            return self.damaged_blocks.insert(column, index).is_none();
        }
        apply_xor(&mut self.trailer[column * BLOCK_BYTES..], block);
        true
    }

    /// The caller must verify the result, since the trailer may be damaged too.
    pub fn into_patches(self) -> Patches {
        let get_column = |column| self.trailer[column * BLOCK_BYTES..][..BLOCK_BYTES].to_vec();
        self.damaged_blocks.iter().map(|(&column, &index)| (index, get_column(column))).collect()
    }
}

fn apply_xor(target: &mut [u8], bytes: &[u8]) {
    target.iter_mut().zip(bytes).for_each(|(target, byte)| *target ^= byte);
}
