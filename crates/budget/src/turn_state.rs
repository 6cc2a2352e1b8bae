//! What the scheduler of a client thread and its request handlers tell each other about a connection.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

/// What a connection transfers in two turns at least: one for a window update, and one for the data.
const BATCH_STEP_BYTES: u64 = 64 << 10;

/// All users are on the connection's thread.
#[derive(Default)]
pub struct TurnState {
    delay_us: AtomicU64,
    is_crowded: AtomicBool,
    has_excess: AtomicBool,
    has_refusal: AtomicBool,
    batch_turn_count: AtomicU64,
    /// The open streams that wait for events, and so show no queue.
    pub long_poll_count: AtomicUsize,
}

impl TurnState {
    /// Records how long the connection has waited for its current turn.
    pub fn set_delay(&self, delay: Duration) {
        self.delay_us.store(delay.as_micros() as u64, Relaxed);
    }

    pub fn get_delay(&self) -> Duration {
        Duration::from_micros(self.delay_us.load(Relaxed))
    }

    /// Records whether the connection has few streams left for further requests.
    pub fn set_crowded(&self, is_crowded: bool) {
        self.is_crowded.store(is_crowded, Relaxed);
    }

    pub fn is_crowded(&self) -> bool {
        self.is_crowded.load(Relaxed)
    }

    /// Records that the last request was refused before its handler began.
    pub fn record_refusal(&self) {
        self.has_refusal.store(true, Relaxed);
    }

    pub fn take_refusal(&self) -> bool {
        self.has_refusal.swap(false, Relaxed)
    }

    /// Reserves the turns for the body or the response of a large batch.
    pub fn reserve_batch_turns(&self, size_bytes: u64) {
        self.batch_turn_count.fetch_max(2 * size_bytes.div_ceil(BATCH_STEP_BYTES), Relaxed);
    }

    /// Returns whether a turn was reserved, and uses it.
    pub fn take_batch_turn(&self) -> bool {
        self.batch_turn_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    /// Records whether the token of the last request is far above its usual rate.
    pub fn set_excess(&self, has_excess: bool) {
        self.has_excess.store(has_excess, Relaxed);
    }

    pub fn has_excess(&self) -> bool {
        self.has_excess.load(Relaxed)
    }
}
