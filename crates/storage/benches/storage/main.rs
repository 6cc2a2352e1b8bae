//! Microbenchmarks on the disk that holds the build directory.
//!
//! `cargo bench -p bursa-storage -- [wal] [segments] [ids] [late] [queries]` runs the named ones, or
//! all.

mod history;
mod late_ids;
mod traffic;
mod wal;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bursa_storage::OsDisk;
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let names: Vec<String> = std::env::args().skip(1).filter(|name| name != "--bench").collect();
    let benchmarks: [(&str, fn()); 5] = [
        ("wal", wal::run),
        ("segments", history::run_segments),
        ("ids", history::run_ids),
        ("late", late_ids::run),
        ("queries", history::run_queries),
    ];
    for (name, run) in benchmarks {
        if names.is_empty() || names.iter().any(|selected| selected == name) {
            run();
        }
    }
}

fn create_disk() -> (TempDir, Arc<OsDisk>) {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = OsDisk::open(directory.path()).unwrap();
    (directory, Arc::new(disk))
}

/// The wall-clock time and the CPU time of each call.
#[derive(Default)]
struct Timer {
    samples: Vec<Duration>,
    cpu_samples: Vec<Duration>,
}

impl Timer {
    fn measure<T>(&mut self, action: impl FnOnce() -> T) -> T {
        let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let (cpu_start, start) = (get_cpu_time(), Instant::now());
        let result = action();
        self.samples.push(start.elapsed());
        self.cpu_samples.push(get_cpu_time() - cpu_start);
        result
    }

    fn get_total(&self) -> Duration {
        self.samples.iter().sum()
    }

    fn get_cpu_total(&self) -> Duration {
        self.cpu_samples.iter().sum()
    }

    fn format_latency(&self) -> String {
        let mut samples = self.samples.clone();
        samples.sort_unstable();
        let [median, tail, max] =
            [50, 99, 100].map(|percent| samples[(samples.len() - 1) * percent / 100]);
        format!("p50 {median:.2?}, p99 {tail:.2?}, max {max:.2?}")
    }
}
