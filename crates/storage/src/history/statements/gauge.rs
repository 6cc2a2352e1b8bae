//! The totals of a node's statement indexes.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::history::HistoryCache;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StatementIndexTotals {
    pub disk_bytes: u64,
    /// The written segments that a build has yet to read.
    pub unindexed_segment_count: u64,
}

#[derive(Debug, Default)]
pub struct SharedTotals([AtomicU64; 2]);

/// One index's part of the totals, until it is dropped.
pub struct Gauge {
    cache: Arc<HistoryCache>,
    values: [u64; 2],
}

impl HistoryCache {
    pub fn get_statement_totals(&self) -> StatementIndexTotals {
        let [disk_bytes, unindexed_segment_count] =
            self.statement_totals.0.each_ref().map(|total| total.load(Relaxed));
        StatementIndexTotals { disk_bytes, unindexed_segment_count }
    }
}

impl Gauge {
    pub fn new(cache: Arc<HistoryCache>) -> Self {
        Self { cache, values: [0; 2] }
    }

    pub fn set_values(&mut self, own: StatementIndexTotals) {
        let values = [own.disk_bytes, own.unindexed_segment_count];
        for (index, total) in self.cache.statement_totals.0.iter().enumerate() {
            total.fetch_add(values[index].wrapping_sub(self.values[index]), Relaxed);
        }
        self.values = values;
    }
}

impl Drop for Gauge {
    fn drop(&mut self) {
        self.set_values(StatementIndexTotals::default());
    }
}
