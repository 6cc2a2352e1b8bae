//! Estimates how many transfers a shard answers within the target delay.

use std::time::Duration;

use bursa_protocol::limits::SHARD_TRANSFERS_MAX;

use crate::RecentSamples;

/// A quarter of the time that a transfer has on payday, and half of a short HTTP timeout.
pub const TARGET_DELAY: Duration = Duration::from_millis(500);

/// Lets one payer queue a whole batch, however slowly the shard commits.
pub const CAPACITY_MIN: u32 = 24_576;

/// A quiet shard cannot measure its capacity, and must still absorb the start of a burst.
const QUIET_CAPACITY: u32 = 1 << 18;
const QUIET_DELAY_MAX: Duration = Duration::from_millis(125);

/// Takes the best recent sample. Only a standing queue delays every request, whereas a lookup on
/// disk delays one.
pub struct CapacityEstimator(RecentSamples);

impl Default for CapacityEstimator {
    fn default() -> Self {
        let mut samples = RecentSamples::default();
        samples.record_sample(QUIET_CAPACITY.into(), Duration::ZERO);
        Self(samples)
    }
}

impl CapacityEstimator {
    pub fn get_capacity(&self) -> u32 {
        self.0.get_max().clamp(CAPACITY_MIN.into(), SHARD_TRANSFERS_MAX as u64) as u32
    }

    /// Records that the last of `queued_count` transfers was answered after `delay`.
    pub fn record_sample(&mut self, queued_count: u32, delay: Duration, now: Duration) {
        let sample = (f64::from(queued_count) * TARGET_DELAY.div_duration_f64(delay)) as u32;
        let floor = if delay < QUIET_DELAY_MAX { QUIET_CAPACITY } else { 0 };
        self.0.record_sample(sample.max(floor).into(), now);
    }
}
