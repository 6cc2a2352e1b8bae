//! Time since the start of the load.

use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
}

impl Clock {
    /// Reads the wall clock once, so that a later jump does not affect the run.
    pub fn new(start_unix_ms: u64) -> Self {
        let delay = Duration::from_millis(start_unix_ms).saturating_sub(get_unix_time());
        Self { start: Instant::now() + delay }
    }

    /// Zero before the start.
    pub fn get_time(self) -> Duration {
        self.start.elapsed()
    }

    pub fn block_until_start(self) {
        std::thread::sleep(self.start - Instant::now());
    }

    pub async fn sleep_until(self, time: Duration) {
        sleep_until(self.start + time).await;
    }
}

pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
