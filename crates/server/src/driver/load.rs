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
    /// The thread that took the sample, whose times follow.
    thread: ThreadId,
    cpu_time: Duration,
    run_queue_time: Duration,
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
            thread: thread::current().id(),
            cpu_time,
            run_queue_time: read_run_queue_time().unwrap_or_default(),
        }
    }

    /// Returns the load since the last report, once per interval.
    pub fn take_report(&mut self) -> Option<Input> {
        let elapsed = self.sampled_at.elapsed();
        (elapsed >= REPORT_INTERVAL).then(|| {
            let previous = std::mem::replace(self, Self::new());
            let get_permille = |time: Duration| (1000.0 * time.div_duration_f32(elapsed)) as u32;
            // A worker publishes its busy time whenever it parks, and otherwise only every 61 tasks.
            let busy_permille = match self.busy_time - previous.busy_time {
                Duration::ZERO => 1000,
                busy_time => get_permille(busy_time),
            };
            // With several `peer_threads`, the task moves between them.
            let (cpu_permille, run_queue_permille) = match self.thread == previous.thread {
                true => (
                    get_permille(self.cpu_time.saturating_sub(previous.cpu_time)),
                    get_permille(self.run_queue_time.saturating_sub(previous.run_queue_time)),
                ),
                false => (busy_permille, 0),
            };
            Input::Load { busy_permille, cpu_permille, run_queue_permille }
        })
    }
}

/// Returns how long this thread has waited for a CPU. A kernel may be built without that accounting.
fn read_run_queue_time() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(statistics.split(' ').nth(1)?.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_thread_that_never_parks_is_fully_busy() {
        let measure_load = async {
            let mut meter = LoadMeter::new();
            thread::sleep(REPORT_INTERVAL);
            meter.take_report()
        };
        let report = tokio::spawn(measure_load).await.unwrap();
        assert!(matches!(report, Some(Input::Load { busy_permille: 1000, .. })));
    }
}
