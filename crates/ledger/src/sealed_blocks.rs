//! The summaries of a shard's latest blocks. A block of an idle shard takes 8 bytes.

use std::collections::VecDeque;

use bursa_protocol::BlockSummary;
use serde::{Deserialize, Serialize};

const RETAINED_BLOCK_COUNT: usize = 4096;

/// Encodes like a list of the summaries, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<BlockSummary>", into = "Vec<BlockSummary>")]
pub struct SealedBlocks {
    /// Consecutive blocks that differ only in height and time: the first without its time, and their number.
    runs: VecDeque<(BlockSummary, u32)>,
    sealed_unix_ms: VecDeque<u64>,
}

impl SealedBlocks {
    pub fn push_block(&mut self, block: BlockSummary) {
        if self.sealed_unix_ms.len() == RETAINED_BLOCK_COUNT {
            self.sealed_unix_ms.pop_front();
            let (first, count) = &mut self.runs[0];
            (*first, *count) = (get_later_block(first, 1), *count - 1);
            self.runs.pop_front_if(|(_, count)| *count == 0);
        }
        self.sealed_unix_ms.push_back(block.sealed_unix_ms);
        let block = BlockSummary { sealed_unix_ms: 0, ..block };
        match self.runs.back_mut() {
            Some((first, count)) if get_later_block(first, *count) == block => *count += 1,
            _ => self.runs.push_back((block, 1)),
        }
    }

    /// Returns the latest blocks, as long as their heights are at least `first_height`, newest first.
    pub fn list_since(&self, first_height: u64) -> impl Iterator<Item = BlockSummary> {
        let blocks = self.runs.iter().rev().flat_map(|(first, count)| {
            (0..*count).rev().map(|distance| get_later_block(first, distance))
        });
        (blocks.zip(self.sealed_unix_ms.iter().rev()))
            .map(|(block, &sealed_unix_ms)| BlockSummary { sealed_unix_ms, ..block })
            .take_while(move |block| block.height >= first_height)
    }

    /// Returns the same, oldest first.
    pub fn copy_since(&self, first_height: u64) -> Vec<BlockSummary> {
        let mut blocks = Vec::from_iter(self.list_since(first_height));
        blocks.reverse();
        blocks
    }
}

fn get_later_block(first: &BlockSummary, distance: u32) -> BlockSummary {
    BlockSummary { height: first.height.wrapping_add(distance.into()), ..*first }
}

impl From<Vec<BlockSummary>> for SealedBlocks {
    fn from(summaries: Vec<BlockSummary>) -> Self {
        let mut blocks = Self::default();
        summaries.into_iter().for_each(|block| blocks.push_block(block));
        blocks
    }
}

impl From<SealedBlocks> for Vec<BlockSummary> {
    fn from(blocks: SealedBlocks) -> Self {
        blocks.copy_since(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_blocks_are_returned_as_they_were_sealed() {
        let create_block = |height: u64| BlockSummary {
            height,
            sealed_unix_ms: 500 * height + height % 7,
            credited: u64::from(height.is_multiple_of(1000)),
            ..BlockSummary::default()
        };
        let sealed = Vec::from_iter((0..4500).chain(4600..5000).map(create_block));
        let blocks = SealedBlocks::from(sealed.clone());
        assert_eq!(blocks.copy_since(0), sealed[sealed.len() - RETAINED_BLOCK_COUNT..]);
        assert_eq!(blocks.copy_since(3999), sealed[3999..]);
        assert_eq!(blocks.runs.len(), 10);
        assert_eq!(SealedBlocks::from(blocks.copy_since(0)), blocks);
    }
}
