//! A hash table from ids to blocks, made of cache-line buckets of 32-bit slots.
//!
//! A slot holds a fingerprint of an id's hash and a position in the table's list of blocks. So a
//! lookup misses nothing, and returns a false positive about once in 100,000.

use std::ops::Range;

use prefetch_index::prefetch_index;

use crate::history::key::{ID_HASH_BITS, Probe};

const VALUE_BITS: u32 = 12;
const BLOCK_COUNT_MAX: usize = 1 << VALUE_BITS;
const FINGERPRINT_BITS: u32 = u32::BITS - VALUE_BITS;

const BUCKET_LENGTH: usize = 15;

/// Ids per bucket. Low, because every transfer would pay for overflows.
const BUCKET_LOAD_EXPECTED: usize = 9;
const BUCKET_LOAD_MAX: usize = 12;

/// How many lookups have their cache misses overlapped.
const LOOKUP_COUNT_MAX: usize = 256;

/// It never resizes. A block is named by the index of its first event.
pub struct IdTable {
    /// A full bucket overflows into the next.
    buckets: Box<[Bucket]>,
    blocks: Vec<u64>,
    /// From the lowest of `blocks` to past the highest.
    block_range: Range<u64>,
    length: usize,
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    slots: [u32; BUCKET_LENGTH],
    length: u32,
}

/// Runs lookups in any tables together, in rounds of one bucket each, so that every bucket is
/// prefetched.
pub struct LookupBatch<'a> {
    cursors: Vec<Cursor<'a>>,
    /// A probe's index, and a block that may hold its id.
    candidates: Vec<(usize, u64)>,
}

struct Cursor<'a> {
    table: &'a IdTable,
    bucket: u32,
    fingerprint: u32,
    probe_index: usize,
}

impl IdTable {
    /// Returns a table for `expected_length` ids, which can take a third more. It has `block` listed.
    pub fn new(expected_length: usize, block: u64) -> Self {
        let bucket_count = expected_length.div_ceil(BUCKET_LOAD_EXPECTED);
        let buckets = vec![Bucket::default(); bucket_count].into();
        Self { buckets, blocks: vec![block], block_range: block..block + 1, length: 0 }
    }

    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn get_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.buckets) + self.blocks.capacity() * size_of::<u64>()
    }

    pub fn get_blocks(&self) -> &[u64] {
        &self.blocks
    }

    pub fn has_block_before(&self, event: u64) -> bool {
        self.block_range.start < event
    }

    pub fn has_block_from(&self, event: u64) -> bool {
        self.block_range.end > event
    }

    /// Whether [`Self::insert`] can take `id_count` ids of another block.
    pub fn has_capacity(&self, id_count: usize) -> bool {
        self.length + id_count <= self.buckets.len() * BUCKET_LOAD_MAX
            && self.blocks.len() < BLOCK_COUNT_MAX
    }

    #[inline]
    pub fn prefetch(&self, hash: u64) {
        prefetch_index(&self.buckets, self.get_home(hash));
    }

    pub fn insert(&mut self, hashes: impl ExactSizeIterator<Item = u64>, block: u64) {
        assert!(self.has_capacity(hashes.len()));
        if self.blocks.last() != Some(&block) {
            self.blocks.push(block);
            self.block_range =
                self.block_range.start.min(block)..self.block_range.end.max(block + 1);
        }
        self.length += hashes.len();
        let value = self.blocks.len() as u32 - 1;
        for hash in hashes {
            let mut index = self.get_home(hash);
            while self.buckets[index].is_full() {
                index = self.get_next(index);
            }
            let bucket = &mut self.buckets[index];
            bucket.slots[bucket.length as usize] = get_fingerprint(hash) | value;
            bucket.length += 1;
        }
    }

    /// Uses the bits of `hash` that the fingerprint does not.
    #[inline]
    fn get_home(&self, hash: u64) -> usize {
        let position = hash >> FINGERPRINT_BITS;
        ((position * self.buckets.len() as u64) >> (ID_HASH_BITS - FINGERPRINT_BITS)) as usize
    }

    #[inline]
    fn get_next(&self, index: usize) -> usize {
        if index + 1 == self.buckets.len() { 0 } else { index + 1 }
    }
}

impl Bucket {
    #[inline]
    fn is_full(&self) -> bool {
        self.length as usize == BUCKET_LENGTH
    }

    /// Compares the whole cache line, `length` included, so that it compiles to vector
    /// instructions without a branch.
    #[inline]
    fn may_contain(&self, fingerprint: u32) -> bool {
        let words = self.slots.iter().chain([&self.length]);
        words.fold(false, |any, &word| any | has_fingerprint(word, fingerprint))
    }
}

impl<'a> LookupBatch<'a> {
    pub fn new() -> Self {
        Self { cursors: Vec::new(), candidates: Vec::new() }
    }

    #[inline]
    pub fn add_lookup(&mut self, table: &'a IdTable, probe: &Probe) {
        let (hash, probe_index) = (probe.key.hash, probe.index);
        let (bucket, fingerprint) = (table.get_home(hash) as u32, get_fingerprint(hash));
        prefetch_index(&table.buckets, bucket as usize);
        self.cursors.push(Cursor { table, bucket, fingerprint, probe_index });
        if self.cursors.len() == LOOKUP_COUNT_MAX {
            self.run_lookups();
        }
    }

    /// Returns each probe's index with each block that may hold its id.
    pub fn finish(mut self) -> Vec<(usize, u64)> {
        self.run_lookups();
        self.candidates
    }

    #[inline(never)]
    fn run_lookups(&mut self) {
        while !self.cursors.is_empty() {
            self.cursors.retain_mut(|cursor| cursor.advance(&mut self.candidates));
        }
    }
}

impl Cursor<'_> {
    /// Searches one bucket, and returns whether the next must be searched too.
    #[inline]
    fn advance(&mut self, candidates: &mut Vec<(usize, u64)>) -> bool {
        let bucket = &self.table.buckets[self.bucket as usize];
        if bucket.may_contain(self.fingerprint) {
            let slots = bucket.slots[..bucket.length as usize].iter();
            for &slot in slots.filter(|&&slot| has_fingerprint(slot, self.fingerprint)) {
                let block = self.table.blocks[slot as usize % BLOCK_COUNT_MAX];
                candidates.push((self.probe_index, block));
            }
        }
        if bucket.is_full() {
            self.bucket = self.table.get_next(self.bucket as usize) as u32;
            prefetch_index(&self.table.buckets, self.bucket as usize);
        }
        bucket.is_full()
    }
}

#[inline]
fn get_fingerprint(hash: u64) -> u32 {
    (hash as u32) << VALUE_BITS
}

#[inline]
fn has_fingerprint(slot: u32, fingerprint: u32) -> bool {
    slot >> VALUE_BITS << VALUE_BITS == fingerprint
}
