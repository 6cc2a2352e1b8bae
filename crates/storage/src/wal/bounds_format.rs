//! Which blocks of the bounds file hold what.

use std::ops::Range;

use crate::BLOCK_BYTES;

pub const END_SLOTS: [usize; 2] = [0, 1];
pub const START_SLOTS: [usize; 2] = [2, 3];
pub const SLOT_COUNT: usize = 4;

/// The slots of format 8 end here, and its overflow pages begin.
const OVERFLOW_BLOCK: usize = 6;
/// Exceeds what the states of `SHARD_COUNT_MAX` groups need.
const OVERFLOW_PAGE_COUNT_MAX: usize = 256;
pub const FILE_BYTES_MAX: u64 =
    ((OVERFLOW_BLOCK + END_SLOTS.len() * OVERFLOW_PAGE_COUNT_MAX) * BLOCK_BYTES) as u64;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum BoundsFormat {
    /// Up to format 7, each slot is one block, and a summary omits the groups that do not fit into it.
    #[default]
    Compact,
    /// In format 8, an end slot is two identical blocks, which are adjacent so that one write covers
    /// them. Its summary continues in up to `overflow_page_count` further blocks.
    Mirrored { overflow_page_count: usize },
}

impl BoundsFormat {
    pub const COMPACT_VERSION: u32 = 7;
    pub const MIRRORED_VERSION: u32 = 8;

    pub fn for_summary_pages(page_count: usize) -> Self {
        let overflow_page_count = page_count.saturating_sub(1).min(OVERFLOW_PAGE_COUNT_MAX);
        Self::Mirrored { overflow_page_count }
    }

    pub fn for_file(version: u32, block_count: usize) -> Self {
        let overflow_page_count = block_count.saturating_sub(OVERFLOW_BLOCK) / END_SLOTS.len();
        match version {
            Self::MIRRORED_VERSION => Self::Mirrored { overflow_page_count },
            _ => Self::Compact,
        }
    }

    pub fn get_version(self) -> u32 {
        match self {
            Self::Compact => Self::COMPACT_VERSION,
            Self::Mirrored { .. } => Self::MIRRORED_VERSION,
        }
    }

    pub fn get_slot_blocks(self, slot: usize) -> Range<usize> {
        match self {
            Self::Compact => slot..slot + 1,
            Self::Mirrored { .. } if END_SLOTS.contains(&slot) => 2 * slot..2 * slot + 2,
            Self::Mirrored { .. } => slot + END_SLOTS.len()..slot + END_SLOTS.len() + 1,
        }
    }

    pub fn get_overflow_blocks(self, end_slot: usize) -> Range<usize> {
        let Self::Mirrored { overflow_page_count } = self else { return 0..0 };
        let first_block = OVERFLOW_BLOCK + end_slot * overflow_page_count;
        first_block..first_block + overflow_page_count
    }

    pub fn get_overflow_page_count(self) -> usize {
        self.get_overflow_blocks(END_SLOTS[0]).len()
    }
}
