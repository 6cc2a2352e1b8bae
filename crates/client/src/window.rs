//! Flow control for the transfers to one shard.
//!
//! Batches beyond the window wait here in order, where they cost the leader nothing and delay
//! neither reads nor other shards on the same connection.

use bursa_protocol::limits::{BATCH_LENGTH_MAX, CONNECTION_TRANSFERS_MAX};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

const WINDOW_MAX: usize = CONNECTION_TRANSFERS_MAX;

/// The window regains one transfer for this many that the leader accepts.
const GROWTH_DIVISOR: usize = 16;

/// Limits the transfers that were sent and have had no response from a log entry yet.
pub struct Window {
    capacity: Semaphore,
    /// How far refusals have shrunk the window below `WINDOW_MAX`.
    withheld_count: Mutex<usize>,
}

pub struct WindowPermit<'a> {
    window: &'a Window,
    permit: SemaphorePermit<'a>,
}

impl Window {
    pub fn new() -> Self {
        Self { capacity: Semaphore::new(WINDOW_MAX), withheld_count: Mutex::new(0) }
    }

    /// `transfer_count` must be at most `BATCH_LENGTH_MAX`, the smallest window.
    pub async fn acquire(&self, transfer_count: usize) -> WindowPermit<'_> {
        let permit = self.capacity.acquire_many(transfer_count as u32).await;
        WindowPermit { window: self, permit: permit.expect("the semaphore is never closed") }
    }
}

impl WindowPermit<'_> {
    /// Releases the permit of an accepted batch.
    pub fn grow_window(self) {
        let mut withheld_count = self.window.withheld_count.lock();
        let growth = self.permit.num_permits().div_ceil(GROWTH_DIVISOR).min(*withheld_count);
        *withheld_count -= growth;
        self.window.capacity.add_permits(growth);
    }

    /// Removes the permit of a refused batch from the window. If the window cannot shrink that
    /// far, the batch keeps its permit, so that no other is sent in its stead.
    pub fn shrink_window(self) -> Option<Self> {
        let mut withheld_count = self.window.withheld_count.lock();
        if *withheld_count + self.permit.num_permits() > WINDOW_MAX - BATCH_LENGTH_MAX {
            return Some(self);
        }
        *withheld_count += self.permit.num_permits();
        self.permit.forget();
        None
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn refusals_shrink_the_window_to_one_batch_and_acceptances_restore_it() {
        let window = Window::new();
        let try_acquire = || window.acquire(BATCH_LENGTH_MAX).now_or_never();
        let permits: Vec<_> = std::iter::from_fn(try_acquire).collect();
        assert_eq!(permits.len() * BATCH_LENGTH_MAX, WINDOW_MAX);

        let kept: Vec<_> = permits.into_iter().filter_map(WindowPermit::shrink_window).collect();
        assert_eq!((kept.len(), window.capacity.available_permits()), (1, 0));
        drop(kept);

        for _ in 0..1000 {
            try_acquire().unwrap().grow_window();
        }
        assert_eq!(window.capacity.available_permits(), WINDOW_MAX);
    }
}
