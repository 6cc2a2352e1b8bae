//! A blocked Bloom filter of id hashes, which costs one cache miss per probe.
//!
//! Blocks are in hash order, so building a filter from a run writes memory sequentially.

use std::sync::Arc;

use prefetch_index::prefetch_index;

use crate::history::cache::{HistoryCache, Reservation};
use crate::history::key::{ID_HASH_BITS, Probe};

/// 16 bits per id, at which about one absent id in 750 passes.
const IDS_PER_BLOCK: u64 = 16;

/// How many probes have their cache misses overlapped.
const PREFETCH_LENGTH: usize = 64;

const GROWTH_BLOCK_COUNT: usize = 128;

pub struct Filter {
    /// Grows with the hashes that are inserted, so that no step zeroes all of a large filter.
    blocks: Vec<Block>,
    block_count: usize,
    _reservation: Reservation,
}

/// An id sets one bit in each word.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Block([u32; 8]);

impl Filter {
    /// Returns an empty filter, if `cache` has room for it.
    pub fn reserve(cache: &Arc<HistoryCache>, id_count: u64) -> Option<Self> {
        let _reservation = cache.reserve_filter(Self::compute_bytes(id_count))?;
        let block_count = count_blocks(id_count);
        Some(Self { blocks: Vec::with_capacity(block_count), block_count, _reservation })
    }

    pub fn compute_bytes(id_count: u64) -> usize {
        count_blocks(id_count) * size_of::<Block>()
    }

    #[inline]
    pub fn insert(&mut self, hash: u64) {
        let index = self.get_index(hash);
        if index >= self.blocks.len() {
            self.blocks.resize(self.block_count.min(index + GROWTH_BLOCK_COUNT), Block::default());
        }
        self.blocks[index].0.iter_mut().zip(get_bits(hash)).for_each(|(word, bit)| *word |= bit);
    }

    /// Returns the probes that may have been inserted, in their order.
    pub fn select(&self, probes: &[Probe]) -> Vec<Probe> {
        let mut selected = Vec::new();
        for probes in probes.chunks(PREFETCH_LENGTH) {
            for probe in probes {
                prefetch_index(&self.blocks, self.get_index(probe.key.hash));
            }
            selected.extend(probes.iter().filter(|probe| self.may_contain(probe.key.hash)));
        }
        selected
    }

    #[inline]
    fn may_contain(&self, hash: u64) -> bool {
        self.blocks.get(self.get_index(hash)).is_some_and(|Block(words)| {
            words.iter().zip(get_bits(hash)).fold(0, |missing, (word, bit)| missing | bit & !word)
                == 0
        })
    }

    #[inline]
    fn get_index(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.block_count as u128) >> ID_HASH_BITS) as usize
    }
}

fn count_blocks(id_count: u64) -> usize {
    id_count.div_ceil(IDS_PER_BLOCK).max(1) as usize
}

/// The hashes of one block differ only in their low bits, which the multiplications spread.
#[inline]
fn get_bits(hash: u64) -> [u32; 8] {
    let mixed = hash.wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let mixed = (mixed ^ mixed >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 24;
    std::array::from_fn(|word| 1 << (mixed >> (5 * word) & 31))
}
