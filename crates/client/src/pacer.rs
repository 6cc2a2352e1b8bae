//! Shares a [`FlushSchedule`] between the connections and the calls of one gateway thread.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bursa_gateway::{FlushSchedule, get_connection_interval};
use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until};

pub struct Pacer {
    origin: Instant,
    schedule: Mutex<FlushSchedule>,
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
    /// Blocks a busy thread briefly. Call it whenever the thread's runtime is about to park.
    pub fn delay_poll(&self) {
        let delay = self.schedule.lock().take_poll_delay(self.get_open_count(), self.get_time());
        std::thread::sleep(delay);
    }

    /// Returns the least time between two polls of a client's HTTP/2 connection, if there is one.
    pub fn get_connection_interval(&self) -> Option<Duration> {
        get_connection_interval(self.get_open_count())
    }

    pub(crate) fn get_time(&self) -> Duration {
        self.origin.elapsed()
    }

    pub(crate) fn get_open_count(&self) -> u32 {
        self.open_count.load(Relaxed)
    }

    pub(crate) fn open_request(&self) -> OpenRequest<'_> {
        self.open_count.fetch_add(1, Relaxed);
        OpenRequest(self)
    }

    /// Even without a delay, it lets the thread's runnable tasks add their requests first.
    pub(crate) async fn wait_for_flush(&self) {
        let flush_time =
            self.schedule.lock().get_flush_time(self.get_open_count(), self.get_time());
        if let Some(flush_time) = flush_time {
            sleep_until(self.origin + flush_time).await;
        }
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
