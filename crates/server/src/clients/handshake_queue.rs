//! Starts TLS handshakes a few at a time, newest first.
//!
//! Clients that time out reconnect at once. Their handshakes would fill the threads' run queues, so
//! that every request and every handshake ends after its client has left (journal/client-overload.md).

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;

/// A handshake that waits longer for its client stops counting, so slow clients block no other.
const TURN_DURATION: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct HandshakeQueue {
    /// Bounded by the connection limit.
    arrivals: mpsc::UnboundedSender<Waiter>,
}

type Waiter = oneshot::Sender<OwnedSemaphorePermit>;

impl HandshakeQueue {
    pub fn start(turn_count: usize) -> Self {
        let (arrivals, receiver) = mpsc::unbounded_channel();
        tokio::spawn(grant_turns(receiver, turn_count));
        Self { arrivals }
    }

    pub async fn run_handshake<T>(&self, handshake: impl Future<Output = T>) -> T {
        let (waiter, turn) = oneshot::channel();
        // The receiver ends only with the runtime.
        let _ = self.arrivals.send(waiter);
        let turn = turn.await;
        let mut handshake = pin!(handshake);
        let result = timeout(TURN_DURATION, &mut handshake).await;
        drop(turn);
        match result {
            Ok(output) => output,
            Err(_) => handshake.await,
        }
    }
}

async fn grant_turns(mut arrivals: mpsc::UnboundedReceiver<Waiter>, turn_count: usize) {
    let turns = Arc::new(Semaphore::new(turn_count));
    let mut waiters = VecDeque::new();
    loop {
        while waiters.pop_front_if(|waiter: &mut Waiter| waiter.is_closed()).is_some() {}
        tokio::select! {
            biased;
            arrival = arrivals.recv() => match arrival {
                Some(waiter) => waiters.push_back(waiter),
                None => return,
            },
            Ok(turn) = turns.clone().acquire_owned(), if !waiters.is_empty() => {
                // A waiter that has left returns its turn.
                drop(waiters.pop_back().map(|waiter| waiter.send(turn)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_newest_handshake_starts_first_and_a_stalled_one_gives_up_its_turn() {
        let (queue, start) = (HandshakeQueue::start(1), Instant::now());
        let stall = async || {
            let delay = start.elapsed();
            sleep(Duration::from_secs(5)).await;
            delay
        };
        let delays = join_all((0..3).map(|_| queue.run_handshake(stall()))).await;
        assert_eq!(delays, [2 * TURN_DURATION, TURN_DURATION, Duration::ZERO]);
    }
}
