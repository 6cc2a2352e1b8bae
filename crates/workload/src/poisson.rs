//! A Poisson process with a given number of arrivals, any of which can be computed in constant time.

use crate::random::Random;

/// The product of this many uniform numbers cannot underflow.
const GROUP_LENGTH: u64 = 16;

/// Sums exponential gaps, and scales the sum of all `count + 1` to 1. That is the distribution of
/// `count` sorted uniform times.
#[derive(Debug)]
pub struct PoissonArrivals {
    key: u64,
    /// The sum of the gaps before each group.
    group_starts: Vec<f64>,
    scale: f64,
}

impl PoissonArrivals {
    pub fn new(key: u64, count: u64) -> Self {
        let mut arrivals = Self { key, group_starts: vec![0.0], scale: 1.0 };
        for group in 1..=count / GROUP_LENGTH {
            let start = arrivals.sum_gaps(group * GROUP_LENGTH - 1);
            arrivals.group_starts.push(start);
        }
        arrivals.scale = arrivals.sum_gaps(count).recip();
        arrivals
    }

    /// Returns the time of arrival `index`, from 0 to 1. It never decreases with the index.
    pub fn get_fraction(&self, index: u64) -> f64 {
        self.sum_gaps(index) * self.scale
    }

    /// Returns the sum of the gaps up to and including `index`.
    fn sum_gaps(&self, index: u64) -> f64 {
        let group = index / GROUP_LENGTH;
        let mut random = Random::new(self.key, group);
        let factors = (0..=index % GROUP_LENGTH).map(|_| 1.0 - random.draw_fraction());
        self.group_starts[group as usize] - factors.product::<f64>().ln()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_per_interval_have_the_variance_of_a_poisson_process() {
        for (interval_count, mean) in [(20_000, 2), (2000, 100)] {
            let count = interval_count * mean;
            let arrivals = PoissonArrivals::new(5, count);
            let times: Vec<_> = (0..count).map(|index| arrivals.get_fraction(index)).collect();
            assert!(times.is_sorted());
            let mut counts = vec![0.0; interval_count as usize];
            times.iter().for_each(|time| counts[(time * interval_count as f64) as usize] += 1.0);
            let squares: f64 = counts.iter().map(|count| (count - mean as f64).powi(2)).sum();
            let dispersion = squares / count as f64;
            assert!((0.9..1.1).contains(&dispersion), "{dispersion} at a mean of {mean}");
        }
    }
}
