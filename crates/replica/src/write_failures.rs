//! Tells background writes that keep failing from one that succeeds on a retry.

use std::time::Duration;

/// Covers several retries.
pub const PERSISTENT_FAILURE_DURATION: Duration = Duration::from_secs(3);

/// The failures of one writer since it last had nothing left to retry.
#[derive(Clone, Copy, Default)]
pub struct WriteFailures {
    first_time: Option<Duration>,
    is_persistent: bool,
}

impl WriteFailures {
    pub fn record_failure(&mut self, now: Duration) {
        let first_time = *self.first_time.get_or_insert(now);
        self.is_persistent = now >= first_time + PERSISTENT_FAILURE_DURATION;
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    pub fn is_persistent(&self) -> bool {
        self.is_persistent
    }
}
