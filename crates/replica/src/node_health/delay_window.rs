//! Statistics that tell a lasting delay from a single long one.

use std::time::Duration;

const BUCKET_COUNT: usize = 4;
const SAMPLES_PER_BUCKET: usize = 4;

/// A delay is remembered for this multiple of its length, within the two limits. Long delays have
/// few samples, so a node that is as slow as its peers may have had none for a while.
const RETENTION_FACTOR: u32 = 100;
const RETENTION_MIN: Duration = Duration::from_secs(5);
const RETENTION_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Measurement {
    /// The delay that was reached in every bucket of the window.
    pub sustained: Duration,
    pub peak: Duration,
}

/// Keeps one sample per tick: the longest delay since the previous one.
#[derive(Clone, Default)]
pub struct DelayWindow {
    /// The newest one first.
    samples: [Duration; BUCKET_COUNT * SAMPLES_PER_BUCKET],
}

impl DelayWindow {
    pub fn record_delay(&mut self, delay: Duration) {
        self.samples[0] = self.samples[0].max(delay);
    }

    pub fn measure_delay(&self) -> Measurement {
        let buckets = self.samples.chunks(SAMPLES_PER_BUCKET);
        let peaks = buckets.map(|bucket| bucket.iter().copied().fold(Duration::ZERO, Ord::max));
        Measurement {
            sustained: peaks.clone().fold(Duration::MAX, Ord::min),
            peak: peaks.fold(Duration::ZERO, Ord::max),
        }
    }

    /// Returns the measurement, and starts the next sample.
    pub fn finish_tick(&mut self) -> Measurement {
        let measurement = self.measure_delay();
        self.samples.rotate_right(1);
        self.samples[0] = Duration::ZERO;
        measurement
    }
}

/// Computes the delay that peers compare theirs with.
#[derive(Default)]
pub struct ReferenceDelay {
    /// Sustained delays in descending order, each with its expiry.
    delays: Vec<(Duration, Duration)>,
    /// The time of the first sample after the last slow one.
    fast_since: Option<Duration>,
}

impl ReferenceDelay {
    /// The peak counts in part, so that a fault of all nodes is reported before any finds it sustained.
    pub fn update_delay(&mut self, measurement: Measurement, now: Duration) -> Duration {
        let Measurement { sustained, peak } = measurement;
        let retention = sustained.saturating_mul(RETENTION_FACTOR);
        if self.fast_since.is_some_and(|time| now >= time + RETENTION_MIN) {
            // A short delay expires by itself, and is the usual one.
            self.delays.retain(|&(delay, _)| delay * RETENTION_FACTOR <= RETENTION_MIN);
        }
        self.delays.retain(|&(delay, expiry)| delay > sustained && expiry > now);
        self.delays.push((sustained, now + retention.clamp(RETENTION_MIN, RETENTION_MAX)));
        self.delays[0].0.max(peak / 2)
    }

    /// Takes a completed operation. Fast ones show that the earlier delays have ended.
    pub fn record_sample(&mut self, is_slow: bool, now: Duration) {
        self.fast_since = (!is_slow).then(|| self.fast_since.unwrap_or(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_highest_sustained_ms(samples_ms: impl IntoIterator<Item = u64>) -> u128 {
        let mut window = DelayWindow::default();
        let run_tick = |sample_ms| {
            window.record_delay(Duration::from_millis(sample_ms));
            window.finish_tick().sustained.as_millis()
        };
        samples_ms.into_iter().map(run_tick).max().unwrap()
    }

    #[test]
    fn one_stall_of_900_ms_is_not_sustained() {
        assert_eq!(find_highest_sustained_ms((1..=9).map(|tick| 100 * tick).chain([0; 20])), 0);
    }

    #[test]
    fn a_delay_of_every_fourth_sample_is_sustained() {
        assert_eq!(find_highest_sustained_ms([200, 1, 1, 1].repeat(4)), 200);
    }

    #[test]
    fn a_reference_falls_to_the_longest_delay_that_has_not_expired() {
        let mut reference = ReferenceDelay::default();
        let delays_ms =
            [(0, 200), (15, 100), (19, 1), (21, 1), (26, 1)].map(|(second, delay_ms)| {
                let delay = Duration::from_millis(delay_ms);
                let measurement = Measurement { sustained: delay, peak: delay };
                reference.update_delay(measurement, Duration::from_secs(second)).as_millis()
            });
        assert_eq!(delays_ms, [200, 200, 200, 100, 1]);
    }
}
