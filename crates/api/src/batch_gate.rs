//! Protects the node from clients that give up on large batches and resend them at once.
//!
//! Parsing such batches can take all the CPU, so that every batch is answered too late and is sent
//! again. Once a token abandons batches, only a limited number of its batches are open, and the
//! others wait unread. The newest goes first, since its client will still wait for the answer.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// A shorter body costs little more to parse than to refuse.
pub(crate) const GATED_BODY_BYTES_MIN: u64 = 16 << 10;

const LIMIT_MIN: f64 = 16.0;

/// Each abandoned batch lowers the limit by one, so it settles where one in 17 is abandoned.
const GROWTH_PER_ANSWER: f64 = 1.0 / 16.0;

/// The limit is lifted this long after the last abandoned batch, once no batch waits.
const LIMIT_DURATION: Duration = Duration::from_secs(2);

const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

type TokenDigest = [u8; 32];

#[derive(Default)]
pub(crate) struct BatchGate {
    /// A token is removed with its last open batch.
    tokens: Mutex<HashMap<TokenDigest, TokenState>>,
}

#[derive(Default)]
struct TokenState {
    open_count: usize,
    /// With the time of the last abandoned batch.
    limit: Option<(f64, Instant)>,
    waiters: VecDeque<oneshot::Sender<()>>,
}

/// An open batch. It counts as abandoned if it is dropped without [`Self::record_answer`].
pub(crate) struct BatchPermit<'a> {
    gate: &'a BatchGate,
    token: TokenDigest,
    is_answered: bool,
}

/// Returns a turn that was granted just as its batch stopped waiting.
struct Waiter<'a> {
    gate: &'a BatchGate,
    token: TokenDigest,
    turn: oneshot::Receiver<()>,
}

impl BatchGate {
    /// Returns `None` if the batch gets no turn within `WAIT_TIMEOUT`.
    pub async fn acquire_permit(&self, token: TokenDigest) -> Option<BatchPermit<'_>> {
        let (sender, turn) = oneshot::channel();
        let mut waiter = Waiter { gate: self, token, turn };
        self.update_token(token, |state| state.waiters.push_back(sender));
        timeout(WAIT_TIMEOUT, &mut waiter.turn).await.ok()?.ok()?;
        Some(BatchPermit { gate: self, token, is_answered: false })
    }

    /// Runs `update`, and then grants the turns that are free.
    fn update_token(&self, token: TokenDigest, update: impl FnOnce(&mut TokenState)) {
        let mut tokens = self.tokens.lock();
        let state = tokens.entry(token).or_default();
        while state.waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
        if state.waiters.is_empty() {
            state.limit.take_if(|(_, abandoned_at)| abandoned_at.elapsed() > LIMIT_DURATION);
        }
        update(state);
        while state.limit.is_none_or(|(limit, _)| state.open_count < limit as usize)
            && let Some(waiter) = state.waiters.pop_back()
        {
            state.open_count += usize::from(waiter.send(()).is_ok());
        }
        if state.open_count == 0 {
            tokens.remove(&token);
        }
    }
}

impl BatchPermit<'_> {
    pub fn record_answer(mut self) {
        self.is_answered = true;
    }
}

impl Drop for BatchPermit<'_> {
    fn drop(&mut self) {
        self.gate.update_token(self.token, |state| {
            state.open_count -= 1;
            if !self.is_answered {
                let limit = state.limit.map_or(f64::INFINITY, |(limit, _)| limit - 1.0);
                let limit = limit.min(state.open_count as f64).max(LIMIT_MIN);
                state.limit = Some((limit, Instant::now()));
            } else if let Some((limit, _)) = &mut state.limit {
                *limit += GROWTH_PER_ANSWER;
            }
        });
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.turn.close();
        if self.turn.try_recv().is_ok() {
            self.gate.update_token(self.token, |state| state.open_count -= 1);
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

    #[tokio::test(start_paused = true)]
    async fn abandoned_batches_limit_their_token_and_the_newest_waiter_goes_first() {
        let gate = BatchGate::default();
        let permits = join_all((0..100).map(|_| gate.acquire_permit(TOKEN))).await;
        let mut permits: Vec<_> = permits.into_iter().map(Option::unwrap).collect();
        permits.truncate(50);

        let [mut older, mut newer] = [(); 2].map(|()| Box::pin(gate.acquire_permit(TOKEN)));
        assert!(poll!(&mut older).is_pending() && poll!(&mut newer).is_pending());
        gate.acquire_permit([2; 32]).await.unwrap().record_answer();
        permits.pop().unwrap().record_answer();
        permits.push(newer.await.unwrap());
        assert!(older.await.is_none());

        sleep(LIMIT_DURATION).await;
        permits.push(gate.acquire_permit(TOKEN).await.unwrap());
        permits.into_iter().for_each(BatchPermit::record_answer);
        assert!(gate.tokens.lock().is_empty());
    }

    /// 275 clients send one batch each, abandon it after 1 s and resend it at once. Open batches share
    /// one CPU equally, and each needs `batch_cpu_ms` of it. Returns how many are unanswered after
    /// twice the time that the CPU needs for all. Time is simulated.
    async fn count_unanswered_batches(batch_cpu_ms: u64) -> usize {
        const CLIENT_COUNT: u64 = 275;
        let (gate, cpu) = (BatchGate::default(), tokio::sync::Mutex::new(()));
        let submit_batch = async || {
            let permit = gate.acquire_permit(TOKEN).await?;
            for _ in 0..batch_cpu_ms {
                let _time_slice = cpu.lock().await;
                sleep(Duration::from_millis(1)).await;
            }
            permit.record_answer();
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

    /// The node could answer ten batches within the timeout, but `LIMIT_MIN` keeps 16 open.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "HTTP resends keep the node overloaded")]
    async fn known_issue_an_overload_by_resends_lasts_if_16_batches_exceed_the_timeout() {
        let count = count_unanswered_batches(100).await;
        assert_eq!(count, 0, "HTTP resends keep the node overloaded");
    }
}
