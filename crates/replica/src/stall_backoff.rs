//! Keeps leaderships away from a node whose leader has stalled. Only leading again shows whether the
//! fault is over, and each try can stop a shard for seconds, so the tries become rarer.

use std::time::Duration;

const BACKOFF_MIN: Duration = Duration::from_secs(30);
const BACKOFF_MAX: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Default)]
pub struct StallBackoff {
    duration: Duration,
    end: Duration,
}

impl StallBackoff {
    pub fn is_active(&self, now: Duration) -> bool {
        now < self.end
    }

    pub fn record_stall(&mut self, now: Duration) {
        // One fault stalls several shards.
        if !self.is_active(now) {
            let previous =
                if now < self.end + BACKOFF_MAX { self.duration } else { Duration::ZERO };
            self.duration = (2 * previous).clamp(BACKOFF_MIN, BACKOFF_MAX);
            self.end = now + self.duration;
        }
    }
}
