//! Detects a flood of writes, during which a node postpones the statement index.
//!
//! It follows the rate of events. Equally loaded shards fill their segments together, so a count of
//! written segments has pauses under a steady load. See journal/disk-contention.md.

use std::time::Duration;

use crate::timing::TICK_INTERVAL;

/// About 260,000 events/s with the default `segment_length`.
const SEGMENTS_PER_SECOND_MAX: f64 = 2.0;

/// Outlasts a stall of the disk or an election, in which the rate falls but the load does not.
const HOLD_DURATION: Duration = Duration::from_secs(3);

/// Bounds the effect of a jump of the event count, when a replica is installed.
const EVENTS_PER_SECOND_MAX: f64 = 2_000_000.0;

/// A moving average of the events per second that the node's replicas apply.
#[derive(Default)]
pub struct EventRate {
    per_second: f64,
    /// The time and the total of all replicas.
    last_sample: (Duration, u64),
}

impl EventRate {
    pub fn update_rate(&mut self, event_count: u64, now: Duration) -> f64 {
        let (last_time, last_count) = std::mem::replace(&mut self.last_sample, (now, event_count));
        let elapsed = (now - last_time).max(TICK_INTERVAL);
        let rate = event_count.saturating_sub(last_count) as f64 / elapsed.as_secs_f64();
        self.per_second = ((3.0 * self.per_second + rate) / 4.0).min(EVENTS_PER_SECOND_MAX);
        self.per_second
    }
}

#[derive(Default)]
pub struct FloodDetector {
    flood_end: Duration,
}

impl FloodDetector {
    /// Returns whether the node is flooded. A replica that receives a snapshot applies no events, but
    /// writes as much as the budget allows.
    pub fn update(
        &mut self,
        segments_per_second: f64,
        is_receiving_snapshot: bool,
        now: Duration,
    ) -> bool {
        if segments_per_second > SEGMENTS_PER_SECOND_MAX || is_receiving_snapshot {
            self.flood_end = now + HOLD_DURATION;
        }
        now < self.flood_end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_detected_at_once_and_outlasts_a_stall() {
        let mut detector = FloodDetector::default();
        let samples = [
            (0, 2.0, false, false),
            (1, 2.1, false, true),
            (3, 0.0, false, true),
            (4, 0.0, false, false),
            (5, 0.0, true, true),
            (8, 1.0, false, false),
        ];
        for (seconds, rate, is_receiving_snapshot, expected) in samples {
            let actual = detector.update(rate, is_receiving_snapshot, Duration::from_secs(seconds));
            assert_eq!(actual, expected, "at {seconds} s");
        }
    }
}
