//! Runs the work on a payroll's rows away from the threads that serve connections, and charges it to
//! its token. A job's memory also bounds the number of threads.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Weak};

use axum::http::StatusCode;
use bursa_budget::{ConnectionMemory, MemoryClass, PAYROLL_JOB_BYTES};
use bursa_payroll::{Draft, DraftError, MemoryLimit};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::refusals::Refusal;
use crate::Problem;
use crate::budget::reserve_memory;

/// The largest reservation that the budget grants. It covers any draft that a shard accepts.
const JOB_BYTES_MAX: u64 = PAYROLL_JOB_BYTES as u64 / 4 * 3;

/// Such jobs wait for a stalled shard only within its share. A larger one would exceed that share by
/// itself, and so fail in every election.
const SHARED_JOB_BYTES_MAX: u64 = JOB_BYTES_MAX / 4;

/// The first attempt assumes rows of ordinary length.
const ROW_TEXT_BYTES: u64 = 64;
const TEXT_BYTES_MIN: u64 = 1 << 20;

/// By token. A job holds its token's lock while it computes, and not while it waits for a shard. So
/// a token gets the processor time of one job, however many it has.
static COMPUTE_LOCKS: Mutex<BTreeMap<Option<u64>, Weak<Mutex<()>>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JobKind {
    /// It ends with its request.
    Read,
    /// It runs to its end once it has started.
    Commit,
}

/// Calls `job` within the memory for `row_count` rows. If it needs more, it is called again once that is
/// reserved, since jobs that waited with memory could block each other.
///
/// The payer's shard must have just answered, so that no job holds memory for a shard that is down.
pub(super) async fn run_job<T: Send + 'static>(
    memory: &Arc<ConnectionMemory>,
    (kind, row_count): (JobKind, u64),
    draft: Draft,
    job: impl AsyncFnOnce(Draft) -> Result<T, DraftError> + Clone + Send + 'static,
) -> Result<T, Refusal> {
    let text_bytes = TEXT_BYTES_MIN.max(row_count * ROW_TEXT_BYTES);
    let mut bytes = MemoryLimit::get_commit_bytes(row_count, text_bytes).min(JOB_BYTES_MAX);
    loop {
        let reservation = reserve_memory(memory, MemoryClass::Payroll, bytes as usize).await?;
        let limit = MemoryLimit::new(bytes);
        let (job, mut draft) = (job.clone(), draft.clone().with_memory_limit(limit.clone()));
        if bytes <= SHARED_JOB_BYTES_MAX {
            draft =
                draft.map_client(|it| it.with_held_memory(MemoryClass::Payroll, bytes as usize));
        }
        let attempt = async move || {
            let _reservation = reservation;
            job(draft).await
        };
        let result = run_on_thread(memory.get_client(), kind, attempt).await?;
        bytes = match limit.get_required_bytes() {
            None => return Ok(result?),
            Some(required @ ..=JOB_BYTES_MAX) => required.max(2 * bytes).min(JOB_BYTES_MAX),
            Some(required) => {
                let detail = format!(
                    "checking it against its payer's history takes {required} bytes of memory, but \
                     a node grants {JOB_BYTES_MAX}; use `bursa payroll run` instead"
                );
                return Err(Problem::for_field(StatusCode::CONFLICT, "batch", detail).into());
            }
        };
    }
}

async fn run_on_thread<T: Send + 'static>(
    token: Option<u64>,
    kind: JobKind,
    job: impl AsyncFnOnce() -> T + Send + 'static,
) -> Result<T, Problem> {
    let (runtime, lock) = (Handle::current(), get_compute_lock(token));
    let (mut sender, receiver) = oneshot::channel();
    tokio::task::spawn_blocking(move || {
        let mut job = pin!(job());
        let job = poll_fn(|context| {
            let _guard = lock.lock();
            job.as_mut().poll(context)
        });
        runtime.block_on(async {
            tokio::select! {
                biased;
                () = sender.closed(), if kind == JobKind::Read => {}
                result = job => drop(sender.send(result)),
            }
        });
    });
    receiver.await.map_err(Problem::unavailable)
}

fn get_compute_lock(token: Option<u64>) -> Arc<Mutex<()>> {
    let mut locks = COMPUTE_LOCKS.lock();
    locks.retain(|_, lock| lock.strong_count() > 0);
    locks.get(&token).and_then(Weak::upgrade).unwrap_or_else(|| {
        let lock = Arc::default();
        locks.insert(token, Arc::downgrade(&lock));
        lock
    })
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::sync::mpsc;

    use bursa_protocol::DRAFT_ROW_COUNT_MAX;
    use futures::poll;

    use super::*;

    #[test]
    fn the_largest_draft_fits_into_one_job() {
        let required_bytes = MemoryLimit::get_commit_bytes(DRAFT_ROW_COUNT_MAX, 256 << 20);
        assert!(required_bytes <= JOB_BYTES_MAX, "it takes {required_bytes} bytes");
    }

    #[tokio::test]
    async fn a_read_ends_with_its_request_and_a_commit_does_not() {
        let (read_sender, read_end) = oneshot::channel::<()>();
        let (commit_sender, commit_end) = oneshot::channel();
        let (resume_sender, resumption) = oneshot::channel();
        let mut read = Box::pin(run_on_thread(Some(1), JobKind::Read, async move || {
            let _sender = read_sender;
            pending::<()>().await
        }));
        let mut commit = Box::pin(run_on_thread(Some(1), JobKind::Commit, async move || {
            commit_sender.send(resumption.await).unwrap()
        }));
        assert!(poll!(&mut read).is_pending() && poll!(&mut commit).is_pending());
        drop((read, commit));
        assert!(read_end.await.is_err());
        resume_sender.send(()).unwrap();
        assert_eq!(commit_end.await, Ok(Ok(())));
    }

    #[tokio::test]
    async fn a_job_that_computes_delays_only_the_jobs_of_its_token() {
        static IS_COMPUTING: AtomicBool = AtomicBool::new(false);
        let ((start_sender, start), (end_sender, end)) = (oneshot::channel(), mpsc::channel());
        let heavy = tokio::spawn(run_on_thread(Some(2), JobKind::Read, async move || {
            IS_COMPUTING.store(true, Ordering::SeqCst);
            start_sender.send(()).unwrap();
            end.recv().unwrap();
            IS_COMPUTING.store(false, Ordering::SeqCst);
        }));
        start.await.unwrap();
        let observe = async || IS_COMPUTING.load(Ordering::SeqCst);
        let mut own = pin!(run_on_thread(Some(2), JobKind::Read, observe));
        assert!(poll!(&mut own).is_pending());
        assert_eq!(run_on_thread(Some(3), JobKind::Read, observe).await.ok(), Some(true));
        end_sender.send(()).unwrap();
        assert_eq!(own.await.ok(), Some(false));
        assert!(heavy.await.unwrap().is_ok());
    }
}
