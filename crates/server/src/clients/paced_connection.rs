//! Limits how often a busy thread polls an HTTP/2 connection, so that several requests share a read
//! and several responses share a write (journal/connection-pacing.md).

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::ready;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Polls that transfer this much amortize their system calls, and pacing would cap their bandwidth.
const BULK_BYTES_MIN: u64 = 32 << 10;

/// Runs `connection`, with at least the result of `get_poll_interval` between two of its polls, except
/// during a bulk transfer. `get_total_bytes` returns what it has read and written so far.
pub async fn run_paced<T>(
    mut connection: Pin<&mut (dyn Future<Output = T> + Send + '_)>,
    get_poll_interval: impl Fn() -> Option<Duration>,
    get_total_bytes: impl Fn() -> u64,
) -> T {
    let mut timer = pin!(sleep_until(Instant::now()));
    let (mut next_poll, mut recent_bytes) = (None, 0);
    poll_fn(|context| {
        // The timer starts only at a wake-up, so an idle connection costs nothing.
        if let Some(time) = next_poll.filter(|&time| Instant::now() < time) {
            if timer.deadline() != time {
                timer.as_mut().reset(time);
            }
            ready!(timer.as_mut().poll(context));
        }
        let previous_bytes = get_total_bytes();
        let result = connection.as_mut().poll(context);
        // Earlier polls count too, since flow control puts small ones between the large ones.
        recent_bytes = recent_bytes / 2 + (get_total_bytes() - previous_bytes);
        let interval = get_poll_interval().filter(|_| recent_bytes < BULK_BYTES_MIN);
        next_poll = interval.map(|interval| Instant::now() + interval);
        result
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use tokio::sync::mpsc;
    use tokio::time::sleep;

    use super::*;

    const INTERVAL: Option<Duration> = Some(Duration::from_millis(8));

    /// Sends messages of `sizes_bytes` at 10, 12, 14 and 40 ms. Returns the time in ms and the length
    /// of each batch that the paced receiver gets.
    async fn list_batches(interval: Option<Duration>, sizes_bytes: [u64; 4]) -> Vec<(u128, usize)> {
        let (start, (sender, mut receiver)) = (Instant::now(), mpsc::unbounded_channel());
        tokio::spawn(async move {
            for (gap_ms, size_bytes) in [10, 2, 2, 26].into_iter().zip(sizes_bytes) {
                sleep(Duration::from_millis(gap_ms)).await;
                sender.send(size_bytes).unwrap();
            }
        });
        let total_bytes = AtomicU64::new(0);
        let receive_batches = pin!(async {
            let (mut batches, mut messages) = (Vec::new(), Vec::new());
            while let length @ 1.. = receiver.recv_many(&mut messages, 10).await {
                batches.push((start.elapsed().as_millis(), length));
                total_bytes.store(messages.iter().sum(), Relaxed);
            }
            batches
        });
        run_paced(receive_batches, || interval, || total_bytes.load(Relaxed)).await
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_wake_ups_within_an_interval_wait_and_they_share_a_poll() {
        assert_eq!(list_batches(INTERVAL, [100; 4]).await, [(10, 1), (18, 2), (40, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn without_an_interval_nothing_is_delayed() {
        assert_eq!(list_batches(None, [100; 4]).await, [(10, 1), (12, 1), (14, 1), (40, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn pacing_is_suspended_until_a_bulk_transfer_has_decayed() {
        let batches = list_batches(INTERVAL, [BULK_BYTES_MIN, 1, 1, 1]).await;
        assert_eq!(batches, [(10, 1), (12, 1), (20, 1), (40, 1)]);
    }
}
