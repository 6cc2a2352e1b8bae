//! How many transfers may be on their way to one shard's log.

use std::time::Duration;

use bursa_admission::RecentSamples;
use bursa_protocol::limits::{BATCH_LENGTH_MAX, SHARD_TRANSFERS_MAX};

pub const WINDOW_MAX: usize = SHARD_TRANSFERS_MAX / 2;
pub const WINDOW_MIN: usize = BATCH_LENGTH_MAX;

/// A new client knows nothing about the shard. One round trip corrects this either way.
const WINDOW_INITIAL: usize = 4 * WINDOW_MIN;

/// The queueing delay that the window aims at. It is below the delay at which a node sheds, since
/// a transfer that is shed here costs no network and no node time.
const TARGET_DELAY: Duration = Duration::from_millis(400);

/// Added to each estimate, which makes competing clients converge on equal windows.
const ESTIMATE_INCREMENT: usize = 2048;

/// The ceiling regains one transfer for this many that are answered.
const GROWTH_DIVISOR: usize = 16;

/// Limits the transfers that were sent and have had no response from a log entry yet, to what the
/// shard answers within `TARGET_DELAY`. That also covers the network's queue, which no node sees.
#[derive(Debug)]
pub struct Window {
    in_flight_count: usize,
    /// The best one counts, since only a standing queue delays every request.
    estimates: RecentSamples,
    /// Stands for the round trip and the commit, which no window shortens.
    base_latency: Duration,
    /// Lowered when the node sheds.
    ceiling: usize,
    lowered_at: Option<Duration>,
}

/// The state of the window when a request was sent.
#[derive(Clone, Copy, Debug)]
pub struct Permit {
    transfer_count: usize,
    /// This request included.
    in_flight_count: usize,
    is_window_smallest: bool,
    sent_at: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            in_flight_count: 0,
            estimates: RecentSamples::default(),
            base_latency: Duration::MAX,
            ceiling: WINDOW_MAX,
            lowered_at: None,
        }
    }
}

impl Window {
    pub fn get_size(&self) -> usize {
        let best_estimate = match self.estimates.get_max() {
            0 => WINDOW_INITIAL,
            estimate => estimate as usize,
        };
        best_estimate.clamp(WINDOW_MIN, self.ceiling)
    }

    /// A request is never split, so the last one may exceed the size.
    pub fn has_room(&self) -> bool {
        self.in_flight_count < self.get_size()
    }

    pub fn acquire_permit(&mut self, transfer_count: usize, now: Duration) -> Permit {
        self.in_flight_count += transfer_count;
        let is_window_smallest = self.get_size() == WINDOW_MIN;
        Permit {
            transfer_count,
            in_flight_count: self.in_flight_count,
            is_window_smallest,
            sent_at: now,
        }
    }

    pub fn release_permit(&mut self, permit: Permit) {
        self.in_flight_count -= permit.transfer_count;
    }

    pub fn record_answer(&mut self, permit: Permit, now: Duration) {
        let latency = now.saturating_sub(permit.sent_at);
        // The smallest window causes little of the latency, so the path itself may have slowed.
        self.base_latency =
            if permit.is_window_smallest { latency } else { latency.min(self.base_latency) };
        // By Little's law, this many transfers would have had the target delay.
        let factor = (self.base_latency + TARGET_DELAY).div_duration_f64(latency);
        let estimate = ((permit.in_flight_count as f64 * factor) as usize).min(WINDOW_MAX);
        self.estimates.record_sample((estimate + ESTIMATE_INCREMENT) as u64, now);
        self.ceiling =
            WINDOW_MAX.min(self.ceiling + permit.transfer_count.div_ceil(GROWTH_DIVISOR));
    }

    /// Lowers the ceiling to three quarters of what is in flight, but at most to half of the size
    /// and once per round trip.
    pub fn record_shed(&mut self, permit: Permit, now: Duration) {
        if self.lowered_at.is_none_or(|lowered_at| permit.sent_at > lowered_at) {
            let size = self.get_size();
            self.ceiling = (size.min(self.in_flight_count) * 3 / 4).max(size / 2).max(WINDOW_MIN);
            self.lowered_at = Some(now);
        }
    }
}
