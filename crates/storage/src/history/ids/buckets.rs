//! The storage of the id tables: cache-line buckets of 32-bit slots.
//!
//! A slot holds a fingerprint of an id's hash and a small value. So a lookup can return false
//! positives, but misses nothing.

use prefetch_index::prefetch_index;

use crate::history::key::Probe;
use crate::history::layout::BLOCK_BITS;

const VALUE_COUNT: usize = 1 << BLOCK_BITS;
pub const BUCKET_BYTES: usize = size_of::<Bucket>();

const BUCKET_LENGTH: usize = 15;

/// How many operations have their cache misses overlapped.
pub const PREFETCH_LENGTH: usize = 64;

/// A full bucket overflows into the next. The owner keeps at least one slot free.
pub struct Buckets(Box<[Bucket]>);

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    slots: [u32; BUCKET_LENGTH],
    length: u32,
}

/// Where a hash belongs in a [`Buckets`].
#[derive(Clone, Copy)]
pub struct Location {
    /// The first bucket to try, as a fraction of 2^32.
    pub position: u32,
    /// The low `BLOCK_BITS` bits are zero.
    pub fingerprint: u32,
}

/// A lookup in progress.
struct Cursor<'a> {
    buckets: &'a Buckets,
    index: usize,
    fingerprint: u32,
    probe: &'a Probe,
}

impl Buckets {
    pub fn new(count: usize) -> Self {
        Self(vec![Bucket::default(); count].into())
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn prefetch(&self, location: Location) {
        prefetch_index(&self.0, self.get_home(location));
    }

    #[inline]
    pub fn insert(&mut self, location: Location, value: usize) {
        let mut index = self.get_home(location);
        while self.0[index].is_full() {
            index = self.get_next(index);
        }
        let bucket = &mut self.0[index];
        bucket.slots[bucket.length as usize] = location.fingerprint | value as u32;
        bucket.length += 1;
    }

    #[inline]
    fn get_home(&self, location: Location) -> usize {
        ((u64::from(location.position) * self.0.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn get_next(&self, index: usize) -> usize {
        if index + 1 == self.0.len() { 0 } else { index + 1 }
    }
}

impl Bucket {
    #[inline]
    fn is_full(&self) -> bool {
        self.length as usize == BUCKET_LENGTH
    }

    #[inline]
    fn get_slots(&self) -> impl Iterator<Item = (u32, usize)> {
        let slots = self.slots[..self.length as usize].iter();
        slots.map(|&slot| (get_fingerprint(slot), slot as usize % VALUE_COUNT))
    }

    /// Compares the whole cache line, `length` included, so that it compiles to vector
    /// instructions without a branch.
    #[inline]
    fn may_contain(&self, fingerprint: u32) -> bool {
        let words = self.slots.iter().chain([&self.length]);
        words.fold(false, |any, &word| any | (get_fingerprint(word) == fingerprint))
    }
}

/// Passes each probe to `on_match` with each value that may be stored under its hash.
///
/// Lookups advance in rounds of one bucket each, so overflow buckets are prefetched too.
pub fn find_values<'a>(
    probes: &'a [Probe],
    locate: impl Fn(u64) -> (&'a Buckets, Location),
    mut on_match: impl FnMut(&Probe, usize),
) {
    let mut cursors = Vec::with_capacity(probes.len().min(4 * PREFETCH_LENGTH));
    for probes in probes.chunks(4 * PREFETCH_LENGTH) {
        cursors.extend(probes.iter().map(|probe| {
            let (buckets, location) = locate(probe.key.hash);
            buckets.prefetch(location);
            Cursor {
                buckets,
                index: buckets.get_home(location),
                fingerprint: location.fingerprint,
                probe,
            }
        }));
        while !cursors.is_empty() {
            cursors.retain_mut(|cursor| cursor.advance(&mut on_match));
        }
    }
}

impl Cursor<'_> {
    /// Searches one bucket, and returns whether the next must be searched too.
    #[inline]
    fn advance(&mut self, on_match: &mut impl FnMut(&Probe, usize)) -> bool {
        let bucket = &self.buckets.0[self.index];
        if bucket.may_contain(self.fingerprint) {
            let matches = bucket.get_slots().filter(|slot| slot.0 == self.fingerprint);
            matches.for_each(|(_, value)| on_match(self.probe, value));
        }
        if bucket.is_full() {
            self.index = self.buckets.get_next(self.index);
            prefetch_index(&self.buckets.0, self.index);
        }
        bucket.is_full()
    }
}

/// Clears the bits of `word` that hold a value.
#[inline]
pub fn get_fingerprint(word: u32) -> u32 {
    word & !(VALUE_COUNT as u32 - 1)
}
