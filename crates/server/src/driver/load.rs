//! Measures how busy the core's thread is.

use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use bursa_replica::Input;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// The busy time is wall-clock time, so it grows when other programs take the CPU.
pub struct LoadMeter {
    sampled_at: Instant,
    busy_time: Duration,
    /// That of the thread which took the sample.
    cpu_time: (ThreadId, Duration),
}

impl LoadMeter {
    /// Must be called within the runtime of the core.
    pub fn new() -> Self {
        let metrics = Handle::current().metrics();
        let threads = 0..metrics.num_workers();
        let total: Duration = threads.map(|index| metrics.worker_total_busy_duration(index)).sum();
        let cpu_time = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        Self {
            sampled_at: Instant::now(),
            busy_time: total / metrics.num_workers() as u32,
            cpu_time: (thread::current().id(), cpu_time),
        }
    }

    /// Returns the load since the last report, once per interval.
    pub fn take_report(&mut self) -> Option<Input> {
        let elapsed = self.sampled_at.elapsed();
        (elapsed >= REPORT_INTERVAL).then(|| {
            let previous = std::mem::replace(self, Self::new());
            let get_permille = |time: Duration| (1000.0 * time.div_duration_f32(elapsed)) as u32;
            let busy_permille = get_permille(self.busy_time - previous.busy_time);
            // With several `peer_threads`, the task moves between them.
            let cpu_permille = match self.cpu_time.0 == previous.cpu_time.0 {
                true => get_permille(self.cpu_time.1.saturating_sub(previous.cpu_time.1)),
                false => busy_permille,
            };
            Input::Load { busy_permille, cpu_permille }
        })
    }
}
