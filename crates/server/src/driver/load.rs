//! Measures how busy the core's thread is.

use std::time::{Duration, Instant};

use tokio::runtime::Handle;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// The busy time is wall-clock time, so it grows when other programs take the CPU.
pub struct LoadMeter {
    sampled_at: Instant,
    busy_time: Duration,
}

impl LoadMeter {
    /// Must be called within the runtime of the core.
    pub fn new() -> Self {
        let metrics = Handle::current().metrics();
        let threads = 0..metrics.num_workers();
        let total: Duration = threads.map(|index| metrics.worker_total_busy_duration(index)).sum();
        Self { sampled_at: Instant::now(), busy_time: total / metrics.num_workers() as u32 }
    }

    /// Returns the busy permille since the last report, once per interval.
    pub fn take_report(&mut self) -> Option<u32> {
        let elapsed = self.sampled_at.elapsed();
        (elapsed >= REPORT_INTERVAL).then(|| {
            let previous = std::mem::replace(self, Self::new());
            (1000.0 * (self.busy_time - previous.busy_time).div_duration_f32(elapsed)) as u32
        })
    }
}
