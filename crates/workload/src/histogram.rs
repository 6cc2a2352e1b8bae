//! A histogram that serializes to a few bytes per used bucket and can be coarsened.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Percentiles;

/// Bits kept after a value's leading one, for an error below 0.8%.
const PRECISION_BITS: u32 = 7;

/// Keeps one bucket in this many when coarsening, for an error below 12.5%.
const COARSE_STEP: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SparseHistogram", into = "SparseHistogram")]
pub(crate) struct Histogram {
    counts: Vec<u64>,
    max: u64,
}

#[derive(Serialize, Deserialize)]
struct SparseHistogram {
    counts: BTreeMap<u16, u64>,
    max: u64,
}

impl Histogram {
    pub fn record(&mut self, value: u64, count: u64) {
        let shift = (value | 1).ilog2().saturating_sub(PRECISION_BITS);
        self.add(((shift as usize) << PRECISION_BITS) + (value >> shift) as usize, count);
        self.max = self.max.max(value);
    }

    pub fn merge(&mut self, other: &Self) {
        other.get_buckets().for_each(|(bucket, count)| self.add(bucket, count));
        self.max = self.max.max(other.max);
    }

    /// Rounds values up into fewer buckets.
    pub fn coarsen(&mut self) {
        let fine = std::mem::replace(self, Self { counts: Vec::new(), max: self.max });
        for (bucket, count) in fine.get_buckets() {
            let is_exact = bucket < 1 << PRECISION_BITS;
            self.add(if is_exact { bucket } else { bucket | (COARSE_STEP - 1) }, count);
        }
    }

    /// Returns the percentiles, divided by `unit`.
    pub fn get_percentiles(&self, unit: f64) -> Percentiles {
        let [p50, p99, max] = [50, 99, 100].map(|percent| self.get_value(percent) as f64 / unit);
        Percentiles { p50, p99, max }
    }

    /// Returns the highest value of the bucket that holds the percentile.
    fn get_value(&self, percent: u64) -> u64 {
        let mut remaining = (self.counts.iter().sum::<u64>() * percent).div_ceil(100);
        let found = self.get_buckets().find(|&(_, count)| {
            remaining = remaining.saturating_sub(count);
            remaining == 0
        });
        let bucket = found.map_or(0, |(bucket, _)| bucket as u64);
        let shift = (bucket >> PRECISION_BITS).saturating_sub(1);
        let end = u128::from(bucket - (shift << PRECISION_BITS) + 1) << shift.min(64);
        (end - 1).min(self.max.into()) as u64
    }

    fn get_buckets(&self) -> impl Iterator<Item = (usize, u64)> {
        self.counts.iter().copied().enumerate().filter(|&(_, count)| count > 0)
    }

    fn add(&mut self, bucket: usize, count: u64) {
        if bucket >= self.counts.len() {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += count;
    }
}

impl From<Histogram> for SparseHistogram {
    fn from(histogram: Histogram) -> Self {
        let counts = histogram.get_buckets().map(|(bucket, count)| (bucket as u16, count));
        Self { counts: counts.collect(), max: histogram.max }
    }
}

impl From<SparseHistogram> for Histogram {
    fn from(sparse: SparseHistogram) -> Self {
        let mut histogram = Self { counts: Vec::new(), max: sparse.max };
        sparse.counts.into_iter().for_each(|(bucket, count)| histogram.add(bucket.into(), count));
        histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_never_understated() {
        let mut histogram = Histogram::default();
        (1..=100_000).for_each(|value| histogram.record(value, 1));
        for tolerance in [1.008, 1.125] {
            let Percentiles { p50, p99, max } = histogram.get_percentiles(1.0);
            assert!((50_000.0..50_000.0 * tolerance).contains(&p50), "{p50}");
            assert!((99_000.0..99_000.0 * tolerance).contains(&p99), "{p99}");
            assert_eq!(max, 100_000.0);
            histogram.coarsen();
        }
    }
}
