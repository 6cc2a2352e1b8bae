use std::time::Duration;

use super::BulkBudget;
use super::congestion::DELAY_MAX;

/// As multiples of the floor.
const INITIAL_FACTOR: u64 = 4;
const FACTOR_MAX: u64 = 64;

/// Per tick. The rate halves in 0.3 s and doubles in 0.9 s.
const DECREASE_PERCENT: u64 = 80;
const INCREASE_PERCENT: u64 = 108;
const DECAY_PERCENT: u64 = 98;

/// The budget holds the refill of this time, so an idle node loses none between its ticks.
const BURST_DURATION: Duration = Duration::from_millis(120);

/// Finds the highest rate of bulk work that delays neither commits nor requests.
pub struct BulkPacer {
    bytes_per_second_min: u64,
    bytes_per_second: u64,
    last_refill: Duration,
    /// Since the last tick.
    was_exhausted: bool,
    has_delayed_request: bool,
}

impl BulkPacer {
    pub fn new(bytes_per_second_min: u64) -> Self {
        Self {
            bytes_per_second_min,
            bytes_per_second: INITIAL_FACTOR * bytes_per_second_min,
            last_refill: Duration::ZERO,
            was_exhausted: false,
            has_delayed_request: false,
        }
    }

    pub fn refill_budget(&mut self, budget: &BulkBudget, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_refill, now));
        let get_bytes =
            |time: Duration| self.bytes_per_second * time.as_micros() as u64 / 1_000_000;
        let bytes = get_bytes(elapsed.min(BURST_DURATION));
        self.was_exhausted |= budget.refill_bytes(bytes, get_bytes(BURST_DURATION));
    }

    /// A node handles its peers before its clients, so a lack of CPU time delays requests while commits
    /// are still fast.
    pub fn record_queue_delay(&mut self, delay: Duration) {
        self.has_delayed_request |= delay > DELAY_MAX;
    }

    /// Call it every tick. A rate that nothing uses is unproven, so it returns to the initial one.
    pub fn adjust_rate(&mut self, is_congested: bool) {
        let floor = self.bytes_per_second_min;
        let scale = |percent| self.bytes_per_second * percent / 100;
        self.bytes_per_second = match (is_congested || self.has_delayed_request, self.was_exhausted)
        {
            (true, _) => scale(DECREASE_PERCENT).max(floor),
            (false, true) => scale(INCREASE_PERCENT).min(FACTOR_MAX * floor),
            (false, false) => {
                scale(DECAY_PERCENT).max(scale(INCREASE_PERCENT).min(INITIAL_FACTOR * floor))
            }
        };
        (self.was_exhausted, self.has_delayed_request) = (false, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bulk::Priority;

    const PART_BYTES: usize = 3 << 20;

    struct Transfer {
        pacer: BulkPacer,
        budget: BulkBudget,
        now: Duration,
    }

    impl Transfer {
        fn new() -> Self {
            Self {
                pacer: BulkPacer::new(32 << 20),
                budget: BulkBudget::default(),
                now: Duration::ZERO,
            }
        }

        /// Returns the MiB that a second transfers. A tick is congested above `capacity_mib` per second.
        fn run_second(&mut self, demand_mib: usize, capacity_mib: usize) -> usize {
            let mut total_bytes = 0;
            for _ in 0..10 {
                self.now += Duration::from_millis(100);
                self.pacer.refill_budget(&self.budget, self.now);
                let mut bytes = 0;
                while bytes < (demand_mib << 20) / 10 && self.budget.is_available(Priority::Normal)
                {
                    self.budget.charge_bytes(PART_BYTES);
                    bytes += PART_BYTES;
                }
                self.pacer.adjust_rate(bytes * 10 >= capacity_mib << 20);
                total_bytes += bytes;
            }
            total_bytes >> 20
        }

        /// Returns the MiB of the last second.
        fn run_seconds(&mut self, count: usize, demand_mib: usize, capacity_mib: usize) -> usize {
            (0..count).fold(0, |_, _| self.run_second(demand_mib, capacity_mib))
        }
    }

    #[test]
    fn the_rate_follows_the_spare_capacity() {
        let mut transfer = Transfer::new();
        for capacity_mib in [600, 100, 300] {
            let rate_mib = transfer.run_seconds(4, 10_000, capacity_mib);
            assert!((capacity_mib * 3 / 4..=capacity_mib).contains(&rate_mib), "{rate_mib} MiB/s");
        }
    }

    #[test]
    fn lasting_congestion_leaves_the_floor() {
        let rate_mib = Transfer::new().run_seconds(10, 10_000, 0);
        assert!((30..=33).contains(&rate_mib), "{rate_mib} MiB/s");
    }

    #[test]
    fn only_a_long_queue_delay_lowers_the_rate_and_only_once() {
        let mut pacer = BulkPacer::new(1000);
        for (delay_ms, expected_rate) in [(150, 4000), (151, 3200), (0, 3456)] {
            pacer.record_queue_delay(Duration::from_millis(delay_ms));
            pacer.adjust_rate(false);
            assert_eq!(pacer.bytes_per_second, expected_rate, "after a delay of {delay_ms} ms");
        }
    }

    #[test]
    fn an_unused_rate_returns_to_the_initial_one() {
        for capacity_mib in [0, 1500] {
            let mut transfer = Transfer::new();
            transfer.run_seconds(10, 10_000, capacity_mib);
            transfer.run_seconds(20, 0, 1);
            assert_eq!(transfer.pacer.bytes_per_second, 128 << 20);
        }
    }

    #[test]
    fn a_high_priority_goes_ahead_but_is_limited_too() {
        let budget = BulkBudget::default();
        let get_state = || [Priority::Normal, Priority::High].map(|it| budget.is_available(it));
        budget.charge_bytes(PART_BYTES);
        assert_eq!(get_state(), [false, true]);
        budget.charge_bytes(10 * PART_BYTES);
        assert_eq!(get_state(), [false, false]);
    }
}
