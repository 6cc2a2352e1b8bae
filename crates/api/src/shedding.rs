//! Feeds a thread's [`LoadShedder`] with the thread's queueing delay and the latency of its reads.

use std::sync::Arc;

use bursa_budget::ConnectionMemory;
use bursa_gateway::{LoadShedder, RequestClass, SAMPLE_INTERVAL};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Problem;

/// Empty while the thread is idle, so that no timer wakes it.
#[derive(Default)]
pub(crate) struct ThreadShedder(Mutex<Option<LoadShedder>>);

/// An extension of the response to a read that the thread has refused.
#[derive(Clone)]
pub struct ShedRead;

/// Records the latency of a read when it is dropped.
pub(crate) struct ReadPermit {
    shedder: Arc<ThreadShedder>,
    admitted_at: Instant,
}

impl ThreadShedder {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// The connection of `memory` must have just presented the request's token.
    pub fn admit_request(
        self: &Arc<Self>,
        class: RequestClass,
        memory: &ConnectionMemory,
    ) -> Result<(), Problem> {
        let mut shedder = self.0.lock();
        let shedder = shedder.get_or_insert_with(|| {
            tokio::spawn(Arc::clone(self).sample_delays(Instant::now()));
            LoadShedder::default()
        });
        match shedder.admit_request(class, memory.get_client().unwrap_or_default()) {
            true => Ok(()),
            false => Err(Problem::unavailable("the node is overloaded")),
        }
    }

    pub fn admit_read(self: &Arc<Self>, memory: &ConnectionMemory) -> Result<ReadPermit, Problem> {
        self.admit_request(RequestClass::Read, memory)?;
        Ok(ReadPermit { shedder: Arc::clone(self), admitted_at: Instant::now() })
    }

    pub fn has_standing_queue(&self) -> bool {
        self.0.lock().as_ref().is_some_and(LoadShedder::has_standing_queue)
    }

    /// A task that a timer wakes runs after every connection that was ready before it.
    async fn sample_delays(self: Arc<Self>, origin: Instant) {
        loop {
            let due = Instant::now() + SAMPLE_INTERVAL;
            sleep_until(due).await;
            let is_idle = |shedder: &mut LoadShedder| {
                shedder.record_delay(due.elapsed(), origin.elapsed());
                shedder.is_idle()
            };
            if self.0.lock().take_if(is_idle).is_some() {
                return;
            }
        }
    }
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        if let Some(shedder) = &mut *self.shedder.0.lock() {
            shedder.record_read_latency(self.admitted_at.elapsed());
        }
    }
}
