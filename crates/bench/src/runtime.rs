//! The load generator's threads, and its reaction to signals.

use std::num::NonZero;

use tokio::signal::unix::{SignalKind, signal};

/// The nodes of a local cluster share the machine, so the load gets this fraction of its cores.
const LOCAL_CORES_PER_WORKER: usize = 4;

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

/// Runs `task`, or drops it on `SIGINT`, `SIGTERM` or `SIGHUP` and returns `None`. Dropping a
/// [`crate::Cluster`] stops its nodes and deletes their data.
pub fn run_until_interrupted<T>(
    is_cluster_local: bool,
    task: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<Option<T>> {
    let cores_per_worker = if is_cluster_local { LOCAL_CORES_PER_WORKER } else { 1 };
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(get_core_count().div_ceil(cores_per_worker))
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        tokio::select! {
            result = task => result.map(Some),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            _ = hangup.recv() => Ok(None),
        }
    });
    runtime.shutdown_background();
    result
}
