//! How events are divided into segments and blocks.

use std::ops::Range;

use bursa_protocol::wire::DecodeError;

/// Indexes refer to a block of a segment with this many bits.
pub const BLOCK_BITS: u32 = 9;

const BLOCK_LENGTH_MIN: usize = 16;

/// Keeps offsets in a segment file within 32 bits.
const SEGMENT_LENGTH_MAX: usize = 1 << 22;

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub segment_length: usize,
    /// The last block of a segment may be shorter.
    pub block_length: usize,
}

impl Layout {
    pub fn new(segment_length: usize) -> Result<Self, DecodeError> {
        if !(1..=SEGMENT_LENGTH_MAX).contains(&segment_length) {
            let range = format!("1..={SEGMENT_LENGTH_MAX}");
            return Err(DecodeError(format!("segment_length {segment_length} is outside {range}")));
        }
        let block_length = segment_length.div_ceil(1 << BLOCK_BITS).max(BLOCK_LENGTH_MIN);
        Ok(Self { segment_length, block_length })
    }

    pub fn get_block_count(&self) -> usize {
        self.segment_length.div_ceil(self.block_length)
    }

    /// Returns the number of events in `block` when it is full.
    pub fn get_block_length(&self, block: usize) -> usize {
        self.block_length.min(self.segment_length - block * self.block_length)
    }

    /// Returns the index of the first event of a block.
    pub fn get_first_index(&self, segment: u64, block: usize) -> u64 {
        segment * self.segment_length as u64 + (block * self.block_length) as u64
    }

    /// Returns the segment, the block in it and the offset in the block of the event at `index`.
    pub fn locate_event(&self, index: u64) -> (u64, usize, usize) {
        let segment_length = self.segment_length as u64;
        let offset = (index % segment_length) as usize;
        (index / segment_length, offset / self.block_length, offset % self.block_length)
    }

    /// Splits `count` events from `first_index` on into the segment, block and offsets of each part.
    pub fn split_by_block(
        self,
        first_index: u64,
        count: usize,
    ) -> impl Iterator<Item = (u64, usize, Range<usize>)> {
        let mut start = 0;
        std::iter::from_fn(move || {
            (start < count).then(|| {
                let (segment, block, offset) = self.locate_event(first_index + start as u64);
                let end = count.min(start + self.get_block_length(block) - offset);
                (segment, block, std::mem::replace(&mut start, end)..end)
            })
        })
    }
}
