//! Stops reading a connection briefly after the node has shed one of its reads.
//!
//! Much of a refusal's cost is its system calls. With HTTP/2, the requests of a pause share those, and
//! with HTTP/1.1 the pause bounds the connection's rate (journal/edge-overload.md).

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::{Sleep, sleep};

/// It delays the client's next requests, payments too, so it is a small part of their deadlines.
const PAUSE_DURATION: Duration = Duration::from_millis(40);

#[derive(Default)]
pub struct ReadPause {
    /// A pause begins only then, so that the input of the previous one is read first.
    pub is_input_exhausted: bool,
    timer: Option<Pin<Box<Sleep>>>,
}

impl ReadPause {
    /// Is ready if the connection may be read. Clears `has_shed_read` when a pause begins.
    pub fn poll_end(&mut self, context: &mut Context, has_shed_read: &AtomicBool) -> Poll<()> {
        if self.is_input_exhausted && has_shed_read.swap(false, Ordering::Relaxed) {
            self.timer.get_or_insert_with(|| Box::pin(sleep(PAUSE_DURATION)));
        }
        if let Some(timer) = &mut self.timer {
            ready!(timer.as_mut().poll(context));
            *self = Self::default();
        }
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_shed_read_causes_one_pause_once_the_input_is_exhausted() {
        let (mut pause, has_shed_read) = (ReadPause::default(), AtomicBool::new(true));
        let steps = [(false, Duration::ZERO), (true, PAUSE_DURATION), (true, Duration::ZERO)];
        for (is_input_exhausted, expected) in steps {
            let start = Instant::now();
            pause.is_input_exhausted = is_input_exhausted;
            poll_fn(|context| pause.poll_end(context, &has_shed_read)).await;
            assert_eq!(start.elapsed(), expected);
        }
    }
}
