//! Feeds a thread's [`LoadShedder`] with the thread's queueing delay.

use std::sync::Arc;
use std::time::Duration;

use bursa_budget::ConnectionMemory;
use bursa_gateway::{LoadShedder, RequestClass};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Problem;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct ThreadShedder {
    origin: Instant,
    shedder: Mutex<LoadShedder>,
}

impl ThreadShedder {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { origin: Instant::now(), shedder: Mutex::default() })
    }

    /// The connection of `memory` must have just presented the request's token.
    pub fn admit_request(
        self: &Arc<Self>,
        class: RequestClass,
        memory: &ConnectionMemory,
    ) -> Result<(), Problem> {
        let mut shedder = self.shedder.lock();
        if !shedder.is_active() {
            tokio::spawn(Arc::clone(self).sample_delays());
        }
        match shedder.admit_request(class, memory.get_client().unwrap_or_default()) {
            true => Ok(()),
            false => Err(Problem::unavailable("the node is overloaded")),
        }
    }

    /// A task that a timer wakes runs after every connection that was ready before it.
    async fn sample_delays(self: Arc<Self>) {
        loop {
            let due = Instant::now() + SAMPLE_INTERVAL;
            sleep_until(due).await;
            let mut shedder = self.shedder.lock();
            shedder.record_delay(due.elapsed(), self.origin.elapsed());
            if !shedder.is_active() {
                return;
            }
        }
    }
}
