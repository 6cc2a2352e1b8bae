//! Measures how many funded transfers a pair is offered per block, admitted or not.

/// The fixed-point scale of `rate`.
const RATE_SCALE: u64 = 256;

#[derive(Clone, Debug, Default)]
pub struct DemandEstimator {
    /// The last block that had an offer, and its offers so far.
    pub height: u64,
    count: u64,
    /// The offers of the blocks before `catch_up_end` may have accumulated over this many blocks.
    catch_up_blocks: u64,
    catch_up_end: u64,
    /// A moving average of `count`, times `RATE_SCALE`.
    rate: u64,
    /// The sweeps that found no window in the entry being built, and at the last seal.
    pub refused_sweep_count: u64,
    waiting_sweep_count: u64,
}

impl DemandEstimator {
    #[inline]
    pub fn count_offer(&mut self, height: u64) {
        if self.height != height {
            (self.height, self.count) = (height, 0);
            if height >= self.catch_up_end {
                self.catch_up_blocks = 0;
            }
        }
        self.count += 1;
    }

    /// Clients hold their requests while the shard is stalled, and send them before `end_height`.
    pub fn start_catch_up(&mut self, stalled_blocks: u64, height: u64, end_height: u64) {
        let previous_blocks = if height < self.catch_up_end { self.catch_up_blocks } else { 0 };
        (self.catch_up_blocks, self.catch_up_end) =
            (previous_blocks.max(stalled_blocks), end_height);
    }

    /// Returns the offers per block to report for `self.height` while block `open_height` is open.
    pub fn get_report(&self, open_height: u64) -> u64 {
        let is_current = open_height <= self.height + 1;
        if is_current { self.count / (1 + self.catch_up_blocks) } else { 0 }
    }

    pub fn seal_block(&mut self, height: u64) {
        let sample = if self.height == height { self.count * RATE_SCALE } else { 0 };
        // A sharp drop is the end of a burst. Averaging it would keep requesting unused window.
        let has_ended =
            4 * (sample + RATE_SCALE) < self.rate || sample + self.rate < RATE_SCALE / 16;
        self.rate = if has_ended { sample } else { (3 * self.rate + sample) / 4 };
        self.waiting_sweep_count = std::mem::take(&mut self.refused_sweep_count);
    }

    /// Returns the offers that are expected in the next `block_count` blocks.
    pub fn predict_offers(&self, block_count: u64) -> u64 {
        self.rate * block_count / RATE_SCALE + self.waiting_sweep_count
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
            (0..100).for_each(|_| estimator.count_offer(height));
            estimator.seal_block(height);
        }
        assert_eq!(estimator.predict_offers(3), 299);
        estimator.seal_block(30);
        assert!(estimator.is_idle());
    }
}
