//! A histogram that serializes to a few bytes per used bucket and can be coarsened.

use serde::{Deserialize, Serialize};

use crate::Percentiles;

/// For an error below 0.8%.
const SIGNIFICANT_DIGITS: u8 = 2;

/// Bits kept after a value's leading one when coarsening, for an error below 12.5%.
const COARSE_BITS: u32 = 3;

/// Coarsening leaves the values below this exact.
const EXACT_VALUE_LIMIT: u64 = 128;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "SparseHistogram", into = "SparseHistogram")]
pub(crate) struct Histogram {
    buckets: hdrhistogram::Histogram<u64>,
    /// Exact, unlike the maximum of `buckets`.
    max: u64,
}

#[derive(Serialize, Deserialize)]
struct SparseHistogram {
    /// The highest value of each used bucket, and its count.
    buckets: Vec<(u64, u64)>,
    max: u64,
}

impl Eq for Histogram {}

impl Default for Histogram {
    fn default() -> Self {
        let buckets =
            hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid");
        Self { buckets, max: 0 }
    }
}

impl Histogram {
    pub fn record(&mut self, value: u64, count: u64) {
        self.buckets.record_n(value, count).expect("the histogram resizes itself");
        self.max = self.max.max(value);
    }

    pub fn merge(&mut self, other: &Self) {
        self.buckets.add(&other.buckets).expect("the histogram resizes itself");
        self.max = self.max.max(other.max);
    }

    /// Rounds values up into fewer buckets.
    pub fn coarsen(&mut self) {
        let mut sparse = SparseHistogram::from(std::mem::take(self));
        for (value, _) in sparse.buckets.iter_mut().filter(|it| it.0 >= EXACT_VALUE_LIMIT) {
            *value |= (1 << (value.ilog2() - COARSE_BITS)) - 1;
        }
        *self = sparse.into();
    }

    /// Returns the percentiles, divided by `unit`.
    pub fn get_percentiles(&self, unit: f64) -> Percentiles {
        let get_value = |quantile| self.buckets.value_at_quantile(quantile).min(self.max);
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| get_value(quantile) as f64 / unit);
        Percentiles { p50, p99, p999, max }
    }
}

impl From<Histogram> for SparseHistogram {
    fn from(Histogram { buckets, max }: Histogram) -> Self {
        let used = buckets.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        Self { buckets: used.collect(), max }
    }
}

impl From<SparseHistogram> for Histogram {
    fn from(SparseHistogram { buckets, max }: SparseHistogram) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(value, count)| histogram.record(value, count));
        Self { max, ..histogram }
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
            let Percentiles { p50, p99, p999, max } = histogram.get_percentiles(1.0);
            assert!((50_000.0..50_000.0 * tolerance).contains(&p50), "{p50}");
            assert!((99_000.0..99_000.0 * tolerance).contains(&p99), "{p99}");
            assert!((99_900.0..=100_000.0).contains(&p999), "{p999}");
            assert_eq!(max, 100_000.0);
            histogram.coarsen();
        }
    }
}
