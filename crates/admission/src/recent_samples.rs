//! The best recent sample of a shard's throughput.

use std::time::Duration;

use crate::window_max::WindowMax;

const WINDOW_DURATION: Duration = Duration::from_millis(500);

/// The most that the time between two samples counts for. The requests that waited through a stall
/// all look slow, so the samples from before it must outlast them.
const SAMPLE_GAP_MAX: Duration = Duration::from_millis(125);

/// A sample counts for 0.5 to 1 s of answers, and for at least 4 further samples.
#[derive(Debug)]
pub struct RecentSamples {
    samples: WindowMax,
    /// The sum of the limited gaps, which is the clock of `samples`.
    active_duration: Duration,
    last_sample_at: Duration,
}

impl Default for RecentSamples {
    fn default() -> Self {
        Self {
            samples: WindowMax::new(WINDOW_DURATION),
            active_duration: Duration::ZERO,
            last_sample_at: Duration::ZERO,
        }
    }
}

impl RecentSamples {
    pub fn record_sample(&mut self, value: u64, now: Duration) {
        let previous_sample_at = std::mem::replace(&mut self.last_sample_at, now);
        self.active_duration += now.saturating_sub(previous_sample_at).min(SAMPLE_GAP_MAX);
        self.samples.record_value(value, self.active_duration);
    }

    /// Returns zero before the first sample.
    pub fn get_max(&self) -> u64 {
        self.samples.get_max(self.active_duration)
    }
}
