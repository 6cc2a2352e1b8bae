//! Resource usage of processes and directories, from Linux's `/proc`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bursa_protocol::{CoreCount, NodeStatus, ProcessUsage};
use sysinfo::{MemoryRefreshKind, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::tls::Tls;

/// Scanning the state directory takes a system call per file.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

/// The usage of this process.
pub struct UsageMonitor {
    started_at: Instant,
    state_directory: PathBuf,
    disk_bytes: AtomicU64,
    pub core_count: CoreCount,
    tls: Tls,
}

impl UsageMonitor {
    pub fn new(state_directory: PathBuf, tls: Tls) -> Self {
        let core_count =
            CoreCount(std::thread::available_parallelism().map_or(1, |it| it.get() as u32));
        Self {
            started_at: Instant::now(),
            core_count,
            state_directory,
            disk_bytes: AtomicU64::new(0),
            tls,
        }
    }

    /// Runs on its own thread, so that a stalled disk does not delay status requests.
    pub fn run_scans(&self) {
        loop {
            self.disk_bytes.store(measure_directory(&self.state_directory), Ordering::Relaxed);
            std::thread::sleep(SCAN_INTERVAL);
        }
    }

    /// Adds what the core cannot observe.
    pub fn complete_status(&self, status: &mut NodeStatus) {
        status.extensions.insert(&self.tls.get_status());
        status.process = ProcessUsage {
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            disk_bytes: self.disk_bytes.load(Ordering::Relaxed),
            ..measure_process(std::process::id()).unwrap_or_default()
        }
    }
}

/// Returns the CPU time, memory and disk writes of a running process.
pub fn measure_process(pid: u32) -> Option<ProcessUsage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the parenthesized command name.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let get_bytes = |key: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(key))?;
        Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
    };
    // A kernel may be built without I/O accounting.
    let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
    let written_bytes =
        io.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
    Some(ProcessUsage {
        written_bytes: written_bytes.unwrap_or(0),
        cpu_ms: tick_count * 1000 / rustix::param::clock_ticks_per_second(),
        rss_bytes: get_bytes("VmRSS:")?,
        peak_rss_bytes: get_bytes("VmHWM:")?,
        ..ProcessUsage::default()
    })
}

/// Returns this process's share of the machine's memory, or the limit of its cgroup if that is less.
pub fn measure_memory_limit(host_node_count: usize) -> anyhow::Result<u64> {
    let (mut system, pid) = (System::new()?, Pid::from_u32(std::process::id()));
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let (pids, details) = (ProcessesToUpdate::Some(&[pid]), ProcessRefreshKind::nothing());
    system.refresh_processes_specifics(pids, false, details);
    let limits = system.process(pid).and_then(|process| process.cgroup_limits());
    let share = system.total_memory() / host_node_count.max(1) as u64;
    Ok(limits.map_or(share, |limits| limits.total_memory.min(share)))
}

/// Returns the space allocated to the files directly in `directory`.
pub fn measure_directory(directory: &Path) -> u64 {
    const BLOCK_BYTES: u64 = 512;
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).map(|file| file.blocks() * BLOCK_BYTES).sum()
}
