//! The maximum of recent values, in constant memory.

use std::time::Duration;

/// A value counts for between one and two window durations.
#[derive(Debug)]
pub struct WindowMax {
    window_duration: Duration,
    window_end: Duration,
    current_max: u64,
    previous_max: u64,
}

impl WindowMax {
    pub const fn new(window_duration: Duration) -> Self {
        Self { window_duration, window_end: Duration::ZERO, current_max: 0, previous_max: 0 }
    }

    pub fn record_value(&mut self, value: u64, now: Duration) {
        if now >= self.window_end {
            self.previous_max = self.get_max(now);
            (self.window_end, self.current_max) = (now + self.window_duration, 0);
        }
        self.current_max = self.current_max.max(value);
    }

    /// Returns zero if no value is recent.
    pub fn get_max(&self, now: Duration) -> u64 {
        if now < self.window_end {
            self.current_max.max(self.previous_max)
        } else if now < self.window_end + self.window_duration {
            self.current_max
        } else {
            0
        }
    }
}
