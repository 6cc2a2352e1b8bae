//! Measures how long a request that arrives at a random time waits for the core's thread.
//!
//! On shared hosts every node has long stalls, so their peaks hardly differ. A slow one has them more
//! often, which this mean shows. Ticks come at the same rate whatever the load, so it does not fall when
//! the node loses its leaders. See journal/slow-replicas.md.

use std::time::Duration;

use bursa_protocol::ClusterVersion;

use super::OUTLIER_FACTOR;
use crate::timing::TICK_INTERVAL;

pub const TICK_DELAY_REPORT_VERSION: ClusterVersion = ClusterVersion(9);

/// A read waits for a thread about six times, so this mean puts its tail near 100 ms.
const OUTLIER_MEAN_MIN: Duration = Duration::from_millis(5);

/// The mean has a time constant of this many ticks.
const SAMPLE_COUNT_MAX: u32 = 50;

/// So one pause, however long, adds a fifth of `OUTLIER_MEAN_MIN`.
const SAMPLE_MAX: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct TickDelay {
    last_tick: Option<Duration>,
    sample_count: u32,
    mean: Duration,
}

impl TickDelay {
    /// For `cpu_permille` of the time, the thread was late because of its own work.
    pub fn record_tick(&mut self, cpu_permille: u32, now: Duration) {
        let Some(last_tick) = self.last_tick.replace(now) else { return };
        let delay = now.saturating_sub(last_tick + TICK_INTERVAL).min(SAMPLE_MAX);
        let sample = delay * (1000 - cpu_permille) / 1000;
        self.sample_count = SAMPLE_COUNT_MAX.min(self.sample_count + 1);
        // A new process starts from zero, so that its first samples weigh no more than later ones.
        self.mean = (self.mean * (SAMPLE_COUNT_MAX - 1) + sample) / SAMPLE_COUNT_MAX;
    }

    /// Absent while the mean is too low for lack of samples.
    pub fn get_reported_mean(&self) -> Option<Duration> {
        (self.sample_count == SAMPLE_COUNT_MAX).then_some(self.mean)
    }

    /// Whether this node is much slower than a peer that has reported `peer_mean`. Half of the
    /// margins are enough if `has_fault`, so that a node near them does not flap.
    pub fn exceeds_peer(&self, peer_mean: Duration, has_fault: bool) -> bool {
        let mean = if has_fault { 2 * self.mean } else { self.mean };
        mean > OUTLIER_MEAN_MIN.max(peer_mean.saturating_mul(OUTLIER_FACTOR))
    }
}
