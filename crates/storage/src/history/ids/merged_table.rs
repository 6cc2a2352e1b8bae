use prefetch_index::prefetch_index;

use super::buckets::{
    BUCKET_BYTES, Buckets, FINGERPRINT_BITS, Location, PREFETCH_LENGTH, VALUE_COUNT, find_values,
    get_fingerprint,
};
use crate::history::key::{ID_HASH_BITS, Probe};

/// Ids per bucket at which a partition grows.
const BUCKET_LOAD_MAX: usize = 12;

/// Bounds the size of the buckets right after they grow, averaged over the partitions.
pub const BYTES_PER_ID: usize = 7;

/// The number of ids that a partition is planned for when the table has all its segments.
const PARTITION_LENGTH: usize = 4096;

/// Maps the id hashes of up to `VALUE_COUNT` segments to their segments, in one probe.
///
/// The high bits of a hash choose a partition, and the next bits are both the fingerprint and the
/// position. So each partition can be rehashed from its own slots, and the table grows without
/// a long pause.
pub struct MergedTable {
    partitions: Vec<Partition>,
    partition_bits: u32,
}

struct Partition {
    buckets: Buckets,
    length: usize,
}

impl MergedTable {
    /// Creates a table for segments of about `segment_id_count` ids, with room for `capacity` ids.
    pub fn new(segment_id_count: usize, capacity: usize) -> Self {
        let count = get_partition_count(segment_id_count);
        let create_partition = |index| {
            // Sizes differ, so that the partitions do not all grow at once.
            let bucket_count = capacity * (48 + index % 16) / (48 * BUCKET_LOAD_MAX * count);
            Partition { buckets: Buckets::new(bucket_count + 1), length: 0 }
        };
        Self {
            partitions: (0..count).map(create_partition).collect(),
            partition_bits: count.ilog2(),
        }
    }

    /// Returns the size of a table, apart from `BYTES_PER_ID` for each id.
    pub fn compute_base_bytes(segment_id_count: usize) -> usize {
        get_partition_count(segment_id_count) * (size_of::<Partition>() + BUCKET_BYTES)
    }

    /// Whether a segment of `id_count` ids would keep false positives near the planned rate.
    pub fn is_suitable(&self, id_count: usize) -> bool {
        get_partition_count(id_count) <= 4 * self.partitions.len()
    }

    pub fn insert(&mut self, hashes: &[u64], value: usize) {
        for hashes in hashes.chunks(PREFETCH_LENGTH) {
            for &hash in hashes {
                let (index, location) = self.locate(hash);
                self.partitions[index].buckets.prefetch(location);
            }
            for &hash in hashes {
                let (index, location) = self.locate(hash);
                self.partitions[index].insert(index, location, value);
            }
        }
    }

    pub fn find(&self, probes: &[Probe], mut on_match: impl FnMut(&Probe, usize)) {
        let locate = |hash| {
            let (index, location) = self.locate(hash);
            (&self.partitions[index].buckets, location)
        };
        for probes in probes.chunks(4 * PREFETCH_LENGTH) {
            // The address of a bucket depends on its partition, which is a cache miss too.
            for probe in probes {
                prefetch_index(&self.partitions, self.locate(probe.key.hash).0);
            }
            find_values(probes, locate, &mut on_match);
        }
    }

    #[inline]
    fn locate(&self, hash: u64) -> (usize, Location) {
        let rest = hash << (u64::BITS - ID_HASH_BITS + self.partition_bits);
        let index =
            (hash >> (ID_HASH_BITS - self.partition_bits)) as usize & (self.partitions.len() - 1);
        (index, get_location(get_fingerprint((rest >> u32::BITS) as u32)))
    }
}

impl Partition {
    #[inline]
    fn insert(&mut self, index: usize, location: Location, value: usize) {
        if self.length == self.buckets.get_count() * BUCKET_LOAD_MAX {
            self.grow(index);
        }
        self.buckets.insert(location, value);
        self.length += 1;
    }

    /// The step depends on `index`, which keeps the sizes of the partitions apart.
    #[cold]
    fn grow(&mut self, index: usize) {
        let count = self.buckets.get_count();
        let mut buckets = Buckets::new(count + count.div_ceil(3 + index % 4));
        self.buckets
            .get_slots()
            .for_each(|(fingerprint, value)| buckets.insert(get_location(fingerprint), value));
        self.buckets = buckets;
    }
}

#[inline]
fn get_location(fingerprint: u32) -> Location {
    Location { position: fingerprint, fingerprint }
}

fn get_partition_count(segment_id_count: usize) -> usize {
    let count = (segment_id_count * VALUE_COUNT / PARTITION_LENGTH).next_power_of_two();
    count.min(1 << (ID_HASH_BITS - FINGERPRINT_BITS))
}
