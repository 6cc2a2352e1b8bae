//! Detects a peer that holds the node's memory by sending or receiving too slowly.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A peer is stalled if it takes longer than `STALL_TIMEOUT` to move `PROGRESS_BYTES`.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const PROGRESS_BYTES: usize = 256 << 10;

/// Runs while a partly moved message waits for the peer. Holds the start and the bytes since.
#[derive(Default)]
pub struct StallTimer(Mutex<Option<(Instant, usize)>>);

impl StallTimer {
    /// Has no effect on a running timer.
    pub fn start_waiting(&self) {
        self.0.lock().get_or_insert_with(|| (Instant::now(), 0));
    }

    pub fn record_progress(&self, bytes: usize) {
        self.0.lock().take_if(|(_, moved_bytes)| {
            *moved_bytes += bytes;
            *moved_bytes >= PROGRESS_BYTES
        });
    }

    pub fn stop_waiting(&self) {
        *self.0.lock() = None;
    }

    pub fn is_stalled(&self) -> bool {
        self.0.lock().is_some_and(|(started_at, _)| started_at.elapsed() >= STALL_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn single_bytes_do_not_count_as_progress() {
        for (bytes_per_step, expected) in [(1, true), (PROGRESS_BYTES / 2, false)] {
            let timer = StallTimer::default();
            for _ in 0..9 {
                timer.start_waiting();
                tokio::time::advance(STALL_TIMEOUT / 4).await;
                timer.record_progress(bytes_per_step);
            }
            assert_eq!(timer.is_stalled(), expected, "{bytes_per_step} bytes per step");
            timer.stop_waiting();
            assert!(!timer.is_stalled());
        }
    }
}
