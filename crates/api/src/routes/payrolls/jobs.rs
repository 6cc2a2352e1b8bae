//! Runs the work on a payroll's rows away from the threads that serve connections.

use std::time::Duration;

use bursa_protocol::{BATCH_LENGTH_MAX, DRAFT_ROW_COUNT_MAX};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::Problem;

/// The most concurrent jobs that each have at most one page of rows.
const SMALL_JOBS_MAX: usize = 32;

const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);

/// These bound the rows in the process's memory. A small job never waits for a large one.
static SMALL_JOBS: Semaphore = Semaphore::const_new(SMALL_JOBS_MAX);
static LARGE_JOB_ROWS: Semaphore = Semaphore::const_new(DRAFT_ROW_COUNT_MAX as usize);

/// A job that has started runs to its end, also if its request is dropped.
pub(super) async fn run_job<T: Send + 'static>(
    row_count: u64,
    job: impl AsyncFnOnce() -> T + Send + 'static,
) -> Result<T, Problem> {
    let permits = match row_count > BATCH_LENGTH_MAX as u64 {
        true => LARGE_JOB_ROWS.acquire_many(row_count.min(DRAFT_ROW_COUNT_MAX) as u32),
        false => SMALL_JOBS.acquire_many(1),
    };
    let permits = tokio::time::timeout(QUEUE_TIMEOUT, permits).await;
    let permits =
        permits.map_err(|_| Problem::unavailable("the node is busy with other payrolls"))?;
    let runtime = Handle::current();
    let run = move || {
        let _permits = permits;
        runtime.block_on(job())
    };
    tokio::task::spawn_blocking(run).await.map_err(Problem::unavailable)
}
