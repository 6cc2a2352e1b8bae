//! Shares each token's [`bursa_gateway::BatchGate`] between the node's threads.

use std::collections::HashMap;
use std::time::Duration;

use bursa_gateway::{BATCH_WAIT_TIMEOUT, BatchEnd};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// A shorter body costs little more to parse than to refuse.
pub(crate) const GATED_BODY_BYTES_MIN: u64 = 16 << 10;

type TokenDigest = [u8; 32];
type TokenGate = bursa_gateway::BatchGate<oneshot::Sender<()>>;

pub(crate) struct BatchGate {
    origin: Instant,
    /// A token is removed with its last open batch.
    tokens: Mutex<HashMap<TokenDigest, TokenGate>>,
}

/// An open batch.
pub(crate) struct BatchPermit<'a> {
    gate: &'a BatchGate,
    token: TokenDigest,
    is_saturated: &'a (dyn Fn() -> bool + Sync),
    /// Recorded when the permit is dropped. It starts as `Abandoned`.
    pub end: BatchEnd,
}

/// Returns a turn that was granted just as its batch stopped waiting.
struct Waiter<'a> {
    gate: &'a BatchGate,
    token: TokenDigest,
    turn: oneshot::Receiver<()>,
}

impl Default for BatchGate {
    fn default() -> Self {
        Self { origin: Instant::now(), tokens: Mutex::default() }
    }
}

impl BatchGate {
    /// Returns `None` if the batch gets no turn within `BATCH_WAIT_TIMEOUT`. `is_saturated` says whether
    /// the batch's thread has a standing queue.
    pub async fn acquire_permit<'a>(
        &'a self,
        token: TokenDigest,
        is_saturated: &'a (dyn Fn() -> bool + Sync),
    ) -> Option<BatchPermit<'a>> {
        let (sender, turn) = oneshot::channel();
        let mut waiter = Waiter { gate: self, token, turn };
        self.update_token(token, |gate, now| gate.push_waiter(sender, |it| it.is_closed(), now));
        timeout(BATCH_WAIT_TIMEOUT, &mut waiter.turn).await.ok()?.ok()?;
        Some(BatchPermit { gate: self, token, is_saturated, end: BatchEnd::Abandoned })
    }

    /// Runs `update`, and then grants the turns that are free.
    fn update_token(&self, token: TokenDigest, update: impl FnOnce(&mut TokenGate, Duration)) {
        let mut tokens = self.tokens.lock();
        let gate = tokens.entry(token).or_default();
        update(gate, self.origin.elapsed());
        while let Some(waiter) = gate.grant_turn() {
            waiter.send(()).unwrap_or_else(|()| gate.return_turn());
        }
        if gate.is_idle() {
            tokens.remove(&token);
        }
    }
}

impl Drop for BatchPermit<'_> {
    fn drop(&mut self) {
        let is_saturated = (self.is_saturated)();
        self.gate
            .update_token(self.token, |gate, now| gate.close_batch(self.end, is_saturated, now));
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.turn.close();
        if self.turn.try_recv().is_ok() {
            self.gate.update_token(self.token, |gate, _| gate.return_turn());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use futures::poll;
    use tokio::time::sleep;

    use super::*;

    const TOKEN: TokenDigest = [1; 32];

    fn answer_batch(mut permit: BatchPermit) {
        permit.end = BatchEnd::Answered;
    }

    #[tokio::test(start_paused = true)]
    async fn abandoned_batches_limit_their_token_and_the_newest_waiter_goes_first() {
        let gate = BatchGate::default();
        let permits = join_all((0..100).map(|_| gate.acquire_permit(TOKEN, &|| false))).await;
        let mut permits: Vec<_> = permits.into_iter().map(Option::unwrap).collect();
        permits.truncate(50);

        let [mut older, mut newer] =
            [(); 2].map(|()| Box::pin(gate.acquire_permit(TOKEN, &|| false)));
        assert!(poll!(&mut older).is_pending() && poll!(&mut newer).is_pending());
        answer_batch(gate.acquire_permit([2; 32], &|| false).await.unwrap());
        answer_batch(permits.pop().unwrap());
        permits.push(newer.await.unwrap());
        assert!(older.await.is_none());

        sleep(Duration::from_secs(2)).await;
        permits.push(gate.acquire_permit(TOKEN, &|| false).await.unwrap());
        permits.into_iter().for_each(answer_batch);
        assert!(gate.tokens.lock().is_empty());
    }

    /// 275 clients send one batch each, abandon it after 1 s and resend it at once. Open batches share
    /// one CPU equally, and each needs `batch_cpu_ms` of it. Returns how many are unanswered after
    /// twice the time that the CPU needs for all. Time is simulated.
    async fn count_unanswered_batches(batch_cpu_ms: u64) -> usize {
        const CLIENT_COUNT: u64 = 275;
        let (gate, cpu) = (BatchGate::default(), tokio::sync::Mutex::new(()));
        let is_saturated = || cpu.try_lock().is_err();
        let submit_batch = async || {
            let permit = gate.acquire_permit(TOKEN, &is_saturated).await?;
            for _ in 0..batch_cpu_ms {
                let _time_slice = cpu.lock().await;
                sleep(Duration::from_millis(1)).await;
            }
            answer_batch(permit);
            Some(())
        };
        let run_client = async |index| {
            sleep(Duration::from_millis(index * 1000 / CLIENT_COUNT)).await;
            while timeout(Duration::from_secs(1), submit_batch()).await != Ok(Some(())) {}
        };
        let drain_timeout = Duration::from_millis(2 * CLIENT_COUNT * batch_cpu_ms);
        let clients = (0..CLIENT_COUNT).map(|index| timeout(drain_timeout, run_client(index)));
        join_all(clients).await.iter().filter(|result| result.is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn an_overload_by_resends_ends_if_16_batches_fit_in_the_timeout() {
        assert_eq!(count_unanswered_batches(40).await, 0);
    }

    /// The node can answer only ten batches within the timeout.
    #[tokio::test(start_paused = true)]
    async fn an_overload_by_resends_ends_if_16_batches_exceed_the_timeout() {
        assert_eq!(count_unanswered_batches(100).await, 0);
    }
}
