//! Detects a peer that holds the node's memory by sending or receiving too slowly.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A peer is stalled if it takes longer than `STALL_TIMEOUT` to move `PROGRESS_BYTES`.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
const PROGRESS_BYTES: usize = 256 << 10;

/// Runs while a partly moved message waits for the peer.
#[derive(Default)]
pub struct StallTimer(Mutex<TimerState>);

#[derive(Default)]
struct TimerState {
    /// The start, and the bytes since.
    wait: Option<(Instant, usize)>,
    message_count: usize,
}

impl StallTimer {
    /// Has no effect on a running timer.
    pub fn start_waiting(&self) {
        self.0.lock().wait.get_or_insert_with(|| (Instant::now(), 0));
    }

    /// Keeps the timer running until [`Self::remove_message`], even if the socket never blocks. An
    /// HTTP/2 client can hold a response back by flow control alone.
    pub fn add_message(&self) {
        self.0.lock().message_count += 1;
        self.start_waiting();
    }

    pub fn remove_message(&self) {
        let mut state = self.0.lock();
        state.message_count -= 1;
        if state.message_count == 0 {
            state.wait = None;
        }
    }

    pub fn record_progress(&self, bytes: usize) {
        let mut state = self.0.lock();
        let Some((_, moved_bytes)) = &mut state.wait else { return };
        *moved_bytes += bytes;
        if *moved_bytes >= PROGRESS_BYTES {
            state.wait = (state.message_count > 0).then(|| (Instant::now(), 0));
        }
    }

    pub fn stop_waiting(&self) {
        let mut state = self.0.lock();
        if state.message_count == 0 {
            state.wait = None;
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.0.lock().wait.is_some_and(|(started_at, _)| started_at.elapsed() >= STALL_TIMEOUT)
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
