//! Shares a [`PollSchedule`] between the event loop and the calls of one thread.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bursa_gateway::PollSchedule;
use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::busy_time::read_busy_time;

pub struct Pacer {
    origin: Instant,
    schedule: Mutex<PollSchedule>,
    open_count: AtomicU32,
}

/// Counts as an open request until it is dropped.
pub(crate) struct OpenRequest<'a>(&'a Pacer);

impl Default for Pacer {
    fn default() -> Self {
        Self { origin: Instant::now(), schedule: Mutex::default(), open_count: AtomicU32::new(0) }
    }
}

impl Pacer {
    /// Blocks the calling thread briefly if it is short of CPU time, and returns for how long. Call it
    /// before each poll that may block, always on the same thread.
    pub fn delay_poll(&self, open_count: u32) -> Duration {
        let delay =
            self.schedule.lock().take_poll_delay(open_count, self.get_time(), read_busy_time);
        std::thread::sleep(delay);
        delay
    }

    pub(crate) fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    /// Counts the calls of the gateway client that has this pacer.
    pub fn get_open_count(&self) -> u32 {
        self.open_count.load(Relaxed)
    }

    pub(crate) fn open_request(&self) -> OpenRequest<'_> {
        self.open_count.fetch_add(1, Relaxed);
        OpenRequest(self)
    }

    /// Lets the thread's runnable tasks add their requests, so that it flushes once per turn of its
    /// event loop.
    pub(crate) async fn wait_for_flush(&self) {
        if self.get_open_count() > 1 {
            yield_now().await;
        }
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.0.open_count.fetch_sub(1, Relaxed);
    }
}
