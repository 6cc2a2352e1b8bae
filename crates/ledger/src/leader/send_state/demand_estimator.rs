//! Measures how many funded transfers a pair is offered per block, admitted or not.

/// The fixed-point scale of `rate`.
const RATE_SCALE: u64 = 256;

/// The blocks for which `arrival_counts` is kept.
const ARRIVAL_BLOCKS_MAX: u64 = 8;

#[derive(Clone, Debug, Default)]
pub struct DemandEstimator {
    /// The last block that had an offer, and its offers so far.
    pub height: u64,
    count: u64,
    /// How many of those arrived in an earlier block, and waited for their payee or their original.
    late_count: u64,
    /// The offers by the height of their arrival. Empty unless the latest blocks had late offers.
    arrival_counts: Vec<(u64, u64)>,
    /// The highest of `arrival_counts` that a late offer of this block has added to.
    arrival_count_max: u64,
    /// The offers of the blocks before `catch_up_end` may have accumulated over this many blocks.
    catch_up_blocks: u64,
    catch_up_end: u64,
    /// A moving average of `count`, times `RATE_SCALE`.
    rate: u64,
    /// The sweeps that found no window in the entry being built, and at the last seal.
    refused_sweep_count: u64,
    waiting_sweep_count: u64,
}

impl DemandEstimator {
    #[inline(always)]
    pub fn count_offer(&mut self, height: u64, arrival_height: u64) {
        if self.height != height {
            self.start_block(height);
        }
        self.count += 1;
        if arrival_height < height {
            self.late_count += 1;
            self.arrival_count_max =
                self.arrival_count_max.max(self.add_arrivals(arrival_height, 1));
        }
    }

    fn start_block(&mut self, height: u64) {
        if self.late_count > 0 {
            self.add_arrivals(self.height, self.count - self.late_count);
            self.arrival_counts.retain(|&(arrival, _)| arrival + ARRIVAL_BLOCKS_MAX >= height);
        } else {
            self.arrival_counts.clear();
        }
        (self.height, self.count, self.late_count, self.arrival_count_max) = (height, 0, 0, 0);
        if height >= self.catch_up_end {
            self.catch_up_blocks = 0;
        }
    }

    /// Returns the new count of `arrival_height`.
    fn add_arrivals(&mut self, arrival_height: u64, added_count: u64) -> u64 {
        match self.arrival_counts.iter_mut().rfind(|(height, _)| *height == arrival_height) {
            Some((_, count)) => {
                *count += added_count;
                *count
            }
            None => {
                self.arrival_counts.push((arrival_height, added_count));
                added_count
            }
        }
    }

    /// Clients hold their requests while the shard is stalled, and send them before `end_height`.
    pub fn start_catch_up(&mut self, stalled_blocks: u64, height: u64, end_height: u64) {
        let previous_blocks = if height < self.catch_up_end { self.catch_up_blocks } else { 0 };
        (self.catch_up_blocks, self.catch_up_end) =
            (previous_blocks.max(stalled_blocks), end_height);
    }

    /// Returns the offers per block to report for `self.height` while block `open_height` is open.
    pub fn get_report(&self, open_height: u64) -> u64 {
        // An outage ends the wait of several blocks' offers at once. Report no more than arrived in one.
        let count = self.arrival_count_max.clamp(self.count - self.late_count, self.count);
        if self.has_recent_offer(open_height) { count / (1 + self.catch_up_blocks) } else { 0 }
    }

    pub fn seal_block(&mut self, height: u64) {
        let sample = if self.height == height { self.count * RATE_SCALE } else { 0 };
        // A sharp drop is the end of a burst. Averaging it would keep requesting unused window.
        let has_ended =
            4 * (sample + RATE_SCALE) < self.rate || sample + self.rate < RATE_SCALE / 16;
        self.rate = if has_ended { sample } else { (3 * self.rate + sample) / 4 };
        self.waiting_sweep_count = std::mem::take(&mut self.refused_sweep_count);
    }

    /// Notes a sweep of the seal that is being built, which has then had its turn at the window.
    pub fn count_sweep(&mut self, is_admitted: bool) {
        self.refused_sweep_count += u64::from(!is_admitted);
        self.waiting_sweep_count = 0;
    }

    pub fn has_waiting_sweep(&self) -> bool {
        self.waiting_sweep_count > 0
    }

    /// Returns the offers that are expected in the next `block_count` blocks.
    pub fn predict_offers(&self, block_count: u64) -> u64 {
        self.rate * block_count / RATE_SCALE + self.waiting_sweep_count
    }

    /// Whether an offer is recent enough to be reported while block `open_height` is open.
    pub fn has_recent_offer(&self, open_height: u64) -> bool {
        self.count > 0 && open_height <= self.height + 1
    }

    /// Whether the average is at most that of a single offer, which asks for no window.
    pub fn is_negligible(&self) -> bool {
        self.rate <= RATE_SCALE / 4 && self.waiting_sweep_count == 0
    }

    pub fn is_idle(&self) -> bool {
        self.rate == 0 && self.waiting_sweep_count == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_prediction_follows_steady_demand_and_ends_with_it() {
        let mut estimator = DemandEstimator::default();
        for height in 0..30 {
            (0..100).for_each(|_| estimator.count_offer(height, height));
            estimator.seal_block(height);
        }
        assert_eq!(estimator.predict_offers(3), 299);
        estimator.seal_block(30);
        assert!(estimator.is_idle());
    }

    #[test]
    fn a_constant_delay_does_not_lower_the_report() {
        for delay_blocks in 0..4 {
            let mut estimator = DemandEstimator::default();
            for height in 10..20 {
                for (count, delay) in [(40, delay_blocks + 1), (50, delay_blocks), (10, 0)] {
                    (0..count).for_each(|_| estimator.count_offer(height, height - delay));
                }
            }
            assert_eq!(estimator.get_report(19), 100, "delay_blocks is {delay_blocks}");
        }
    }
}
