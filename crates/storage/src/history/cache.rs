//! The memory that a node's histories share, and the totals of their indexes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use bursa_protocol::IdIndexStatus;

use super::memory_key::MemoryKeyHasher;
use super::statements::SharedTotals;

/// Holds ten minutes of 240,000 ids/s. A larger index outgrows the memory that a node touches at its
/// start, and would do so at the peak of its load (journal/page-faults.md).
const SHARE_BYTES_MAX: usize = 1 << 30;

/// Of the runs of statement indexes that stay open. Any other is opened for each read.
const DESCRIPTOR_COUNT_MAX: usize = 256;

/// Only jobs and segment completions touch it, never the check of a transfer.
#[derive(Debug, Default)]
pub struct HistoryCache {
    capacity_bytes: usize,
    pub(super) key_hasher: MemoryKeyHasher,
    /// The sum over all [`IndexShare`]s, at most a quarter of the capacity.
    share_bytes: AtomicUsize,
    /// The sum over all [`Reservation`]s and [`TableReservation`]s, at most the rest.
    filter_bytes: AtomicUsize,
    /// The sum over all [`TableReservation`]s, at most an eighth of the capacity.
    table_bytes: AtomicUsize,
    descriptor_count: AtomicUsize,
    pub(super) statement_totals: SharedTotals,
    /// The sums over all [`Demand`]s.
    demand_count: AtomicUsize,
    demand_bytes: AtomicUsize,
    index_bytes: AtomicU64,
    lookup_count: AtomicU64,
    page_read_count: AtomicU64,
    merged_bytes: AtomicU64,
}

/// The memory of a filter. Returns its bytes to the cache when dropped.
pub(super) struct Reservation {
    cache: Arc<HistoryCache>,
    bytes: usize,
}

/// The memory of a statement index's table. Returns its bytes to the cache when dropped.
pub(super) struct TableReservation(Reservation);

/// Allows a file to stay open until it is dropped.
pub(super) struct DescriptorPermit(Arc<HistoryCache>);

/// The memory that one history may use for the ids of the last minutes.
pub(super) struct IndexShare {
    cache: Arc<HistoryCache>,
    bytes: usize,
}

/// The memory that one set of runs would need to filter all of them.
pub(super) struct Demand {
    cache: Arc<HistoryCache>,
    filter_bytes: usize,
    index_bytes: u64,
}

impl HistoryCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, ..Self::default() }
    }

    /// Keys the hash of the memory indexes. A node that serves clients must pass a secret `seed`.
    pub fn with_hash_seed(self, seed: u64) -> Self {
        Self { key_hasher: MemoryKeyHasher::new(seed), ..self }
    }

    pub fn get_status(&self) -> IdIndexStatus {
        IdIndexStatus {
            cache_bytes: self.capacity_bytes as u64,
            cache_used_bytes: (self.share_bytes.load(Relaxed) + self.filter_bytes.load(Relaxed))
                as u64,
            cache_required_bytes: 2 * self.demand_bytes.load(Relaxed) as u64,
            disk_bytes: self.index_bytes.load(Relaxed),
            lookups: self.lookup_count.load(Relaxed),
            page_reads: self.page_read_count.load(Relaxed),
            merged_bytes: self.merged_bytes.load(Relaxed),
        }
    }

    pub(super) fn record_lookups(&self, id_count: usize, page_read_count: usize) {
        self.lookup_count.fetch_add(id_count as u64, Relaxed);
        self.page_read_count.fetch_add(page_read_count as u64, Relaxed);
    }

    pub(super) fn record_merge(&self, written_bytes: u64) {
        self.merged_bytes.fetch_add(written_bytes, Relaxed);
    }

    /// Takes `bytes` until the result is dropped, if they are free.
    pub(super) fn reserve_filter(self: &Arc<Self>, bytes: usize) -> Option<Reservation> {
        self.add_filter_bytes(bytes).then(|| Reservation { cache: self.clone(), bytes })
    }

    fn add_filter_bytes(&self, bytes: usize) -> bool {
        add_within_limit(&self.filter_bytes, bytes, self.capacity_bytes / 4 * 3)
    }

    pub(super) fn acquire_descriptor(self: &Arc<Self>) -> Option<DescriptorPermit> {
        let is_free = add_within_limit(&self.descriptor_count, 1, DESCRIPTOR_COUNT_MAX);
        is_free.then(|| DescriptorPermit(self.clone()))
    }
}

/// Returns whether `amount` was added to `total`.
fn add_within_limit(total: &AtomicUsize, amount: usize, limit: usize) -> bool {
    let add = |used: usize| used.checked_add(amount).filter(|&sum| sum <= limit);
    total.fetch_update(Relaxed, Relaxed, add).is_ok()
}

impl TableReservation {
    pub fn new(cache: Arc<HistoryCache>) -> Self {
        Self(Reservation { cache, bytes: 0 })
    }

    /// Returns whether the reservation now has at least `total_bytes`.
    pub fn grow_to(&mut self, total_bytes: usize) -> bool {
        let Reservation { cache, bytes } = &mut self.0;
        let added_bytes = total_bytes.saturating_sub(*bytes);
        if !add_within_limit(&cache.table_bytes, added_bytes, cache.capacity_bytes / 8) {
            return false;
        }
        if !cache.add_filter_bytes(added_bytes) {
            cache.table_bytes.fetch_sub(added_bytes, Relaxed);
            return false;
        }
        *bytes += added_bytes;
        true
    }
}

impl Drop for TableReservation {
    fn drop(&mut self) {
        self.0.cache.table_bytes.fetch_sub(self.0.bytes, Relaxed);
    }
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        self.0.descriptor_count.fetch_sub(1, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.cache.filter_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl IndexShare {
    pub fn new(cache: Arc<HistoryCache>) -> Self {
        Self { cache, bytes: 0 }
    }

    /// Returns how much of `requested_bytes` the share now has. Near the limit, every share shrinks
    /// in proportion to its size, so a history that becomes busy gains memory from the others.
    pub fn resize(&mut self, requested_bytes: usize) -> usize {
        let limit = SHARE_BYTES_MAX.min(self.cache.capacity_bytes / 4);
        let previous_bytes = self.bytes;
        self.cache.share_bytes.update(Relaxed, Relaxed, |used| {
            let (others, target) = (used - previous_bytes, limit - limit / 16);
            let total = (others + requested_bytes).max(target).max(1);
            let proportional = requested_bytes as u128 * target as u128 / total as u128;
            self.bytes = (proportional as usize).min(limit - others);
            others + self.bytes
        });
        self.bytes
    }
}

impl Drop for IndexShare {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl Demand {
    pub fn new(cache: Arc<HistoryCache>) -> Self {
        Self { cache, filter_bytes: 0, index_bytes: 0 }
    }

    pub fn set_bytes(&mut self, filter_bytes: usize, index_bytes: u64) {
        let count_change =
            usize::from(filter_bytes > 0).wrapping_sub((self.filter_bytes > 0).into());
        self.cache.demand_count.fetch_add(count_change, Relaxed);
        self.cache.demand_bytes.fetch_add(filter_bytes.wrapping_sub(self.filter_bytes), Relaxed);
        self.cache.index_bytes.fetch_add(index_bytes.wrapping_sub(self.index_bytes), Relaxed);
        (self.filter_bytes, self.index_bytes) = (filter_bytes, index_bytes);
    }

    /// Returns how many bytes of filters the set should hold. All sets together get half of the
    /// cache, and the rest of the filter pool is for the outputs of merges.
    pub fn get_budget(&self) -> usize {
        let (total, half) = (self.cache.demand_bytes.load(Relaxed), self.cache.capacity_bytes / 2);
        if total <= half {
            return usize::MAX;
        }
        // The proportional share evens out write amplification, and the equal share keeps a small
        // set filtered beside large ones.
        let proportional = half as u128 * self.filter_bytes as u128 / total as u128;
        (proportional as usize + half / self.cache.demand_count.load(Relaxed).max(1)) / 2
    }
}

impl Drop for Demand {
    fn drop(&mut self) {
        self.set_bytes(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_have_a_quarter_of_the_cache_up_to_a_maximum() {
        for (capacity_bytes, expected_bytes) in [(64 << 20, 15 << 20), (64 << 30, 960 << 20)] {
            let mut share = IndexShare::new(Arc::new(HistoryCache::new(capacity_bytes)));
            assert_eq!(share.resize(capacity_bytes), expected_bytes);
        }
    }
}
