//! The memory that a node's histories share, and the totals of their id indexes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use bursa_protocol::IdIndexStatus;

/// Only jobs and segment completions touch it, never the check of a transfer.
#[derive(Debug, Default)]
pub struct HistoryCache {
    capacity_bytes: usize,
    /// Indexed by [`Pool`].
    used_bytes: [AtomicUsize; 2],
    /// The sums over all [`Demand`]s.
    demand_count: AtomicUsize,
    demand_bytes: AtomicUsize,
    index_bytes: AtomicU64,
    lookup_count: AtomicU64,
    page_read_count: AtomicU64,
    merged_bytes: AtomicU64,
}

/// Each has its own limit, so that neither displaces the other.
#[derive(Clone, Copy)]
pub(super) enum Pool {
    /// The tables and blocks of recently written segments.
    Segments,
    Filters,
}

/// Returns its bytes to the cache when dropped.
pub(super) struct Reservation {
    cache: Arc<HistoryCache>,
    pool: Pool,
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

    pub fn get_status(&self) -> IdIndexStatus {
        IdIndexStatus {
            cache_bytes: self.capacity_bytes as u64,
            cache_used_bytes: self.used_bytes.iter().map(|used| used.load(Relaxed) as u64).sum(),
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

    /// Takes `bytes` of `pool` until the result is dropped, if they are free.
    pub(super) fn reserve(self: &Arc<Self>, pool: Pool, bytes: usize) -> Option<Reservation> {
        let limit = match pool {
            Pool::Segments => self.capacity_bytes / 4,
            Pool::Filters => self.capacity_bytes / 4 * 3,
        };
        let add = |used: usize| used.checked_add(bytes).filter(|&sum| sum <= limit);
        self.used_bytes[pool as usize].fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Reservation { cache: self.clone(), pool, bytes })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.cache.used_bytes[self.pool as usize].fetch_sub(self.bytes, Relaxed);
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
