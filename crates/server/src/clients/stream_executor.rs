//! Runs the streams of one HTTP/2 connection, and counts them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use futures::FutureExt;
use hyper::rt::Executor;

#[derive(Clone, Default)]
pub struct StreamExecutor(Arc<State>);

#[derive(Default)]
struct State {
    task_count: AtomicUsize,
    /// The tasks at the end of the last poll, and the streams that have begun since.
    open_count: AtomicUsize,
    has_new_stream: AtomicBool,
    is_next_ready: AtomicBool,
}

/// Counts in `State::task_count` until it is dropped.
struct OpenTask(Arc<State>);

impl StreamExecutor {
    /// Must follow each poll of the connection. If that has begun a stream, returns how many the client
    /// had open, which includes those whose responses have only left with this poll.
    pub fn finish_poll(&self) -> Option<usize> {
        let open_count = self.0.open_count.swap(self.0.task_count.load(Relaxed), Relaxed);
        self.0.has_new_stream.swap(false, Relaxed).then_some(open_count)
    }

    /// Returns the streams that have begun, and have yet to pass their whole response to the connection.
    pub fn get_task_count(&self) -> usize {
        self.0.task_count.load(Relaxed)
    }

    /// The next stream has its response already. Without a task, that leaves in the connection's
    /// current turn, and while the request's memory is in the cache.
    pub fn finish_next_inline(&self) {
        self.0.is_next_ready.store(true, Relaxed);
    }

    fn spawn_stream(&self, stream: impl Future + Send + 'static) {
        self.0.task_count.fetch_add(1, Relaxed);
        let task = OpenTask(Arc::clone(&self.0));
        tokio::spawn(stream.map(|_| drop(task)));
    }
}

impl<Stream: Future + Send + 'static> Executor<Stream> for StreamExecutor {
    fn execute(&self, stream: Stream) {
        self.0.open_count.fetch_add(1, Relaxed);
        self.0.has_new_stream.store(true, Relaxed);
        if !self.0.is_next_ready.swap(false, Relaxed) {
            return self.spawn_stream(stream);
        }
        // It may still have to wait for the client's window.
        let mut stream = Box::pin(stream);
        if stream.as_mut().now_or_never().is_none() {
            self.spawn_stream(stream);
        }
    }
}

impl Drop for OpenTask {
    fn drop(&mut self) {
        self.0.task_count.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn a_stream_counts_until_the_poll_that_sends_its_response() {
        let executor = StreamExecutor::default();
        executor.execute(pending::<()>());
        executor.execute(ready(()));
        executor.finish_next_inline();
        executor.execute(ready(()));
        assert_eq!(executor.0.task_count.load(Relaxed), 2);
        assert_eq!(executor.finish_poll(), Some(3));
        tokio::task::yield_now().await;

        // One that cannot finish inline gets a task.
        executor.finish_next_inline();
        executor.execute(pending::<()>());
        assert_eq!([executor.finish_poll(), executor.finish_poll()], [Some(3), None]);
        executor.execute(ready(()));
        assert_eq!(executor.finish_poll(), Some(3));
    }
}
