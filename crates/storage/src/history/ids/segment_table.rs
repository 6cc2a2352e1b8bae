use super::buckets::{
    BUCKET_BYTES, Buckets, Location, PREFETCH_LENGTH, find_values, get_fingerprint,
};
use crate::history::key::{ID_HASH_BITS, ORDERED_ID_HASH_BITS, Probe};
use crate::history::layout::BLOCK_BITS;

/// Ids per bucket at capacity. Low, because every transfer would pay for overflows.
const BUCKET_LOAD: usize = 8;

/// Maps the id hashes of one segment to their blocks. It never resizes.
pub struct SegmentTable {
    buckets: Buckets,
}

impl SegmentTable {
    pub fn new(capacity: usize) -> Self {
        Self { buckets: Buckets::new(capacity.div_ceil(BUCKET_LOAD)) }
    }

    pub fn get_bytes(&self) -> usize {
        self.buckets.get_count() * BUCKET_BYTES
    }

    /// The caller keeps the total number of hashes within the capacity.
    pub fn insert(&mut self, hashes: &[u64], block: usize) {
        for hashes in hashes.chunks(4 * PREFETCH_LENGTH) {
            hashes.iter().for_each(|&hash| self.buckets.prefetch(locate(hash)));
            hashes.iter().for_each(|&hash| self.buckets.insert(locate(hash), block));
        }
    }

    pub fn find(&self, probes: &[Probe], on_match: impl FnMut(&Probe, usize)) {
        find_values(probes, |hash| (&self.buckets, locate(hash)), on_match);
    }
}

#[inline]
fn locate(hash: u64) -> Location {
    let position = (hash >> (ID_HASH_BITS - ORDERED_ID_HASH_BITS)) as u32;
    Location { position, fingerprint: get_fingerprint(position << BLOCK_BITS) }
}
