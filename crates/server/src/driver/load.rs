//! Measures how busy the core's thread and the workers are.

use std::time::{Duration, Instant};

use bursa_replica::Load;
use tokio::runtime::Handle;

use super::JobPools;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// The busy times are wall-clock times, so they grow when other programs take the CPU.
pub struct LoadMeter {
    sampled_at: Instant,
    core_time: Duration,
    worker_time: Duration,
}

impl LoadMeter {
    /// Must be called within the runtime of the core.
    pub fn new(jobs: &JobPools) -> Self {
        let metrics = Handle::current().metrics();
        let threads = 0..metrics.num_workers();
        let busy_time: Duration =
            threads.map(|index| metrics.worker_total_busy_duration(index)).sum();
        let core_time = busy_time / metrics.num_workers() as u32;
        Self { sampled_at: Instant::now(), core_time, worker_time: jobs.get_worker_time() }
    }

    /// Returns the load since the last report, once per interval.
    pub fn take_report(&mut self, jobs: &JobPools) -> Option<Load> {
        let elapsed = self.sampled_at.elapsed();
        (elapsed >= REPORT_INTERVAL).then(|| {
            let previous = std::mem::replace(self, Self::new(jobs));
            let to_permille = |time: Duration| (1000.0 * time.div_duration_f32(elapsed)) as u32;
            Load {
                core_permille: to_permille(self.core_time - previous.core_time),
                worker_permille: to_permille(self.worker_time - previous.worker_time),
            }
        })
    }
}
