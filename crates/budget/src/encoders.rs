//! Threads that encode large responses, which would stall every connection of a socket thread.

use std::io;
use std::sync::Arc;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

/// A third of the default weight: enough to progress on a saturated machine.
const LOW_PRIORITY_NICE: i32 = 5;

#[derive(Clone)]
pub struct Encoders(Arc<ThreadPool>);

impl Encoders {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let builder = ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(|_| "encoder".into())
            .start_handler(|_| lower_thread_priority());
        Ok(Self(Arc::new(builder.build().map_err(io::Error::other)?)))
    }

    /// `encode` should own the reservation of its data, since it outlives a cancelled caller.
    pub async fn run_job<T: Send + 'static>(
        &self,
        encode: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        self.0.spawn_fifo(move || {
            if !sender.is_closed() {
                drop(sender.send(encode()));
            }
        });
        result.await.expect("the job runs while its receiver exists")
    }
}

/// On Linux the nice value belongs to the calling thread. Elsewhere it is the whole process's.
pub fn lower_thread_priority() {
    if cfg!(target_os = "linux") {
        // A thread that keeps its priority still works.
        let _ = rustix::process::nice(LOW_PRIORITY_NICE);
    }
}
