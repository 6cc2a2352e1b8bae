//! Remembers how long a node's stalls have lately been.

use std::time::Duration;

const HALF_LIFE: Duration = Duration::from_secs(300);

/// The longest recorded stall, whose duration is halved after each [`HALF_LIFE`].
#[derive(Clone, Copy, Default)]
pub struct LongestStall {
    duration: Duration,
    end: Duration,
}

impl LongestStall {
    pub fn record_stall(&mut self, start: Duration, end: Duration) {
        if end - start >= self.get_duration(end) {
            *self = Self { duration: end - start, end };
        }
    }

    pub fn get_duration(&self, now: Duration) -> Duration {
        let halving_count = now.saturating_sub(self.end).as_secs() / HALF_LIFE.as_secs();
        self.duration / (1 << halving_count.min(31))
    }
}
