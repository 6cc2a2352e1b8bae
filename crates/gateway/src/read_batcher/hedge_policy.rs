//! Decides when a read that has no answer yet is also sent to the leader, and bounds the load
//! of those hedged reads. See journal/slow-replicas.md.

use std::time::Duration;

/// The delay is this multiple of the median latency, so it grows when all replicas are slow.
const DELAY_FACTOR: u32 = 3;

/// Timers and a busy node's rounds of reads add several milliseconds to any read.
const DELAY_MIN: Duration = Duration::from_millis(10);

/// Each sample moves the estimate of the median toward itself by this factor.
const MEDIAN_STEP: f64 = 1.05;

/// Each read earns one unit of budget, and a hedged read costs this many.
const HEDGE_COST: usize = 10;
const BUDGET_MAX: usize = 256 * HEDGE_COST;

pub struct HedgePolicy {
    median_latency: Duration,
    budget: usize,
}

impl HedgePolicy {
    pub fn new() -> Self {
        Self { median_latency: DELAY_MIN / DELAY_FACTOR, budget: BUDGET_MAX }
    }

    pub fn get_delay(&self) -> Duration {
        DELAY_MIN.max(DELAY_FACTOR * self.median_latency)
    }

    /// `latency` is the time until the first response to a batch of `read_count` reads.
    pub fn record_batch(&mut self, latency: Duration, read_count: usize) {
        let step = if latency > self.median_latency { MEDIAN_STEP } else { 1.0 / MEDIAN_STEP };
        self.median_latency = self.median_latency.mul_f64(step).max(DELAY_MIN / DELAY_FACTOR);
        self.budget = BUDGET_MAX.min(self.budget + read_count);
    }

    /// Returns false if the budget has no room for another hedged read.
    pub fn charge_hedge(&mut self) -> bool {
        self.budget.checked_sub(HEDGE_COST).map(|rest| self.budget = rest).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_follows_the_median_and_ignores_a_slow_minority() {
        let mut policy = HedgePolicy::new();
        let phases = [([20, 20, 900], 55..70), ([200, 200, 1], 500..660), ([1, 1, 900], 10..12)];
        for (latencies_ms, expected_ms) in phases {
            for latency_ms in latencies_ms.repeat(200) {
                policy.record_batch(Duration::from_millis(latency_ms), 1);
            }
            assert!(expected_ms.contains(&policy.get_delay().as_millis()), "{latencies_ms:?}");
        }
    }

    #[test]
    fn a_tenth_of_the_reads_is_hedged_after_a_bounded_burst() {
        let mut policy = HedgePolicy::new();
        let mut count_hedges = |read_count| {
            policy.record_batch(Duration::ZERO, read_count);
            (0..10_000).filter(|_| policy.charge_hedge()).count()
        };
        assert_eq!([1_000_000, 0, 100].map(&mut count_hedges), [256, 0, 10]);
    }
}
