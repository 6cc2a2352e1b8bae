//! A fixed-size hash table from an id's hash to a small number.

use std::hint::black_box;

use crate::history::key::{ID_HASH_BITS, IdKey, IdRange};

const VALUE_BITS: u32 = 10;
pub const VALUE_COUNT: usize = 1 << VALUE_BITS;

const BUCKET_LENGTH: usize = 15;

/// How many lookups have their cache misses overlapped.
const PREFETCH_LENGTH: usize = 32;

/// Stores 22 bits of each hash, so a lookup can return false positives but misses nothing.
pub struct IdTable {
    buckets: Vec<Bucket>,
}

/// One cache line. A full bucket overflows into the next.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    /// A fingerprint above a value.
    slots: [u32; BUCKET_LENGTH],
    length: u32,
}

/// An id to look up, with its index in the batch.
#[derive(Clone, Copy, Debug)]
pub struct Probe {
    pub key: IdKey,
    pub index: usize,
}

impl IdTable {
    /// Creates a table for `capacity` ids, with `bucket_load` of them per bucket when it is full.
    pub fn new(capacity: usize, bucket_load: usize) -> Self {
        assert!(bucket_load < BUCKET_LENGTH, "bucket_load {bucket_load} leaves no free slot");
        Self { buckets: vec![Bucket::default(); capacity.div_ceil(bucket_load).max(1)] }
    }

    /// Returns the size of the table that `new` creates.
    pub fn compute_bytes(capacity: usize, bucket_load: usize) -> usize {
        capacity.div_ceil(bucket_load).max(1) * size_of::<Bucket>()
    }

    /// Inserts `hashes`, each with `value`. The caller keeps the total within the capacity.
    pub fn insert(&mut self, hashes: &[u64], value: usize) {
        for hashes in hashes.chunks(PREFETCH_LENGTH) {
            self.prefetch(hashes.iter().copied());
            for &hash in hashes {
                let mut index = self.get_home(hash);
                while self.buckets[index].length as usize == BUCKET_LENGTH {
                    index = self.get_next(index);
                }
                let bucket = &mut self.buckets[index];
                bucket.slots[bucket.length as usize] = get_fingerprint(hash) | value as u32;
                bucket.length += 1;
            }
        }
    }

    /// Passes each probe in `range` to `on_match` with each value that may be stored under its
    /// hash. Returns whether any probe was in `range`.
    pub fn find(
        &self,
        probes: &[Probe],
        range: IdRange,
        mut on_match: impl FnMut(Probe, usize),
    ) -> bool {
        let mut is_used = false;
        for probes in probes.chunks(PREFETCH_LENGTH) {
            let (mut selected, mut length) = ([probes[0]; PREFETCH_LENGTH], 0);
            for probe in probes {
                selected[length] = *probe;
                length += usize::from(range.contains(probe.key));
            }
            is_used |= length > 0;
            self.prefetch(selected[..length].iter().map(|probe| probe.key.hash));
            for &probe in &selected[..length] {
                self.find_values(probe.key.hash, |value| on_match(probe, value));
            }
        }
        is_used
    }

    #[inline]
    fn find_values(&self, hash: u64, mut on_match: impl FnMut(usize)) {
        let fingerprint = get_fingerprint(hash);
        let is_match = |slot: &u32| ((slot ^ fingerprint) as usize) < VALUE_COUNT;
        let mut index = self.get_home(hash);
        loop {
            let Bucket { slots, length } = &self.buckets[index];
            // Without a branch per slot, this compiles to vector instructions.
            if slots.iter().chain([length]).fold(false, |any, slot| any | is_match(slot)) {
                let matches = slots[..*length as usize].iter().filter(|slot| is_match(slot));
                matches.for_each(|&slot| on_match(slot as usize % VALUE_COUNT));
            }
            if (*length as usize) < BUCKET_LENGTH {
                return;
            }
            index = self.get_next(index);
        }
    }

    /// Loads the buckets in a loop so short that the processor overlaps the cache misses.
    #[inline]
    fn prefetch(&self, hashes: impl Iterator<Item = u64>) {
        black_box(hashes.fold(0, |sum, hash| sum ^ self.buckets[self.get_home(hash)].length));
    }

    #[inline]
    fn get_home(&self, hash: u64) -> usize {
        ((hash % (1 << ID_HASH_BITS) * self.buckets.len() as u64) >> ID_HASH_BITS) as usize
    }

    #[inline]
    fn get_next(&self, index: usize) -> usize {
        if index + 1 == self.buckets.len() { 0 } else { index + 1 }
    }
}

#[inline]
fn get_fingerprint(hash: u64) -> u32 {
    (hash as u32) << VALUE_BITS
}
