//! Polls a future only after it has woken its task.
//!
//! A connection's task waits for rare events beside its requests. Polling those for each request
//! took locks that all threads share (journal/http-stack.md).

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

/// Only one task may poll it.
pub struct GatedFuture<F> {
    future: Pin<Box<F>>,
    gate: Option<Arc<Gate>>,
}

struct Gate {
    is_open: AtomicBool,
    task: Waker,
}

impl<F> GatedFuture<F> {
    pub fn new(future: F) -> Self {
        Self { future: Box::pin(future), gate: None }
    }
}

impl<F: Future> Future for GatedFuture<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let Self { future, gate } = &mut *self;
        let create_gate = || Arc::new(Gate { is_open: true.into(), task: context.waker().clone() });
        let gate = gate.get_or_insert_with(create_gate);
        if !gate.is_open.swap(false, Ordering::AcqRel) {
            return Poll::Pending;
        }
        future.as_mut().poll(&mut Context::from_waker(&Arc::clone(gate).into()))
    }
}

impl Wake for Gate {
    fn wake(self: Arc<Self>) {
        self.is_open.store(true, Ordering::Release);
        self.task.wake_by_ref();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::poll_fn;

    use futures::{FutureExt, poll};
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn only_a_wake_up_causes_another_poll() {
        let ((sender, mut receiver), poll_count) = (oneshot::channel(), Cell::new(0));
        let mut future = GatedFuture::new(poll_fn(|context| {
            poll_count.update(|count| count + 1);
            receiver.poll_unpin(context)
        }));
        for _ in 0..3 {
            assert!(poll!(&mut future).is_pending());
        }
        sender.send(7).unwrap();
        assert_eq!((future.await, poll_count.get()), (Ok(7), 2));
    }
}
