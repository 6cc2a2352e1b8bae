//! Feeds a thread's [`LoadShedder`] with the delays of its requests and the latency of its reads.

use std::sync::Arc;
use std::time::Duration;

use bursa_budget::ConnectionMemory;
use bursa_gateway::{Backlog, LoadShedder, RequestClass, ShedCause};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The connection of each `memory` must have just presented the request's token.
pub(crate) struct ThreadShedder {
    origin: Instant,
    shedder: Mutex<LoadShedder>,
}

/// An extension of the response to a read that was refused in favor of other tokens.
#[derive(Clone)]
pub struct ShedRead;

/// Records the latency of a read when it is dropped.
pub(crate) struct ReadPermit {
    thread: Arc<ThreadShedder>,
    token: u64,
    delay: Duration,
    admitted_at: Duration,
}

impl ThreadShedder {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { origin: Instant::now(), shedder: Mutex::default() })
    }

    /// Returns the time of the admission.
    pub fn admit_request(
        &self,
        class: RequestClass,
        memory: &ConnectionMemory,
    ) -> Result<Duration, ShedCause> {
        let (token, now) = (get_token(memory), self.origin.elapsed());
        let mut shedder = self.shedder.lock();
        let backlog =
            Backlog { delay: memory.turns.get_delay(), is_crowded: memory.turns.is_crowded() };
        let result = shedder.admit_request(class, token, backlog, now);
        memory.turns.set_excess(shedder.has_excess(token));
        result.map(|()| now)
    }

    pub fn admit_read(
        self: &Arc<Self>,
        memory: &ConnectionMemory,
    ) -> Result<ReadPermit, ShedCause> {
        let admitted_at = self.admit_request(RequestClass::Read, memory)?;
        let (token, delay) = (get_token(memory), memory.turns.get_delay());
        Ok(ReadPermit { thread: Arc::clone(self), token, delay, admitted_at })
    }

    pub fn has_standing_queue(&self, memory: &ConnectionMemory) -> bool {
        self.shedder.lock().has_standing_queue(get_token(memory))
    }
}

fn get_token(memory: &ConnectionMemory) -> u64 {
    memory.get_client().unwrap_or_default()
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        let latency = self.thread.origin.elapsed() - self.admitted_at;
        self.thread.shedder.lock().record_read_latency(self.token, self.delay, latency);
    }
}
