//! Sends one shard's transfers in an open loop.

use std::sync::Arc;
use std::time::Duration;

use bursa_client::{CallUpdates, Client, ClientError, Submission};
use bursa_protocol::{BATCH_LENGTH_MAX, RequestError, Transfer, Wait};
use bursa_workload::{Batch, SendFilter, Shedder, Source};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::clock::Clock;

/// The send interval grows by one step for this many open requests, so that it stays a small
/// fraction of the latency while a slow shard gets larger batches. Latency includes the wait.
const REQUESTS_PER_INTERVAL_STEP: usize = 8;

/// A transfer that is overdue by this much is logged as unsent, so that no backlog hides in the
/// generator. The shorter limit applies while a sender is at its limit of open transfers.
const LAG_MAX: Duration = Duration::from_secs(5);
const BLOCKED_LAG_MAX: Duration = Duration::from_millis(500);

pub struct Sender {
    pub client: Client,
    pub clock: Clock,
    pub source: Arc<Mutex<Source>>,
    pub send_interval: Duration,
    /// Above this, due transfers wait ungenerated and are then skipped, which bounds memory under overload.
    pub in_flight_count_max: usize,
}

impl Sender {
    /// Runs until every transfer has its last answer, or until `deadline`. Returns the first
    /// response that contradicted an earlier one of the same request.
    pub async fn run(self, deadline: Duration) -> anyhow::Result<Option<String>> {
        // The clock reads zero until the start, and a transfer can be due at exactly zero.
        self.clock.sleep_until(Duration::ZERO).await;
        let mut requests = FuturesUnordered::new();
        let mut contradiction = None;
        while self.clock.get_time() < deadline && !self.source.lock().is_done() {
            let mut next_tick = self.get_next_tick(requests.len());
            if let Some((batch, transfers)) = self.take_batch() {
                if transfers.len() == BATCH_LENGTH_MAX {
                    // More is due. Yield first, since the connections share this thread.
                    next_tick = Duration::ZERO;
                    tokio::task::yield_now().await;
                }
                requests.push(self.send_batch(batch, transfers));
            }
            let tick = self.clock.sleep_until(next_tick);
            tokio::pin!(tick);
            loop {
                tokio::select! {
                    biased;
                    Some(result) = requests.next() => match result {
                        Err(ClientError::Protocol(evidence)) => {
                            contradiction.get_or_insert(evidence);
                        }
                        Err(error) if is_permanent(&error) => return Err(error.into()),
                        _ => {}
                    },
                    () = &mut tick => break,
                }
            }
        }
        Ok(contradiction)
    }

    fn take_batch(&self) -> Option<(Batch, Vec<Transfer>)> {
        let mut source = self.source.lock();
        let capacity = self.in_flight_count_max.saturating_sub(source.get_in_flight_count());
        let now = self.clock.get_time();
        skip_overdue_transfers(
            &mut source,
            now,
            capacity < BATCH_LENGTH_MAX.min(self.in_flight_count_max / 2),
        );
        let admission = self.client.copy_admission(source.get_shard());
        let mut filter =
            admission.map(|mut it| move |payer, is_resend| it.try_admit(payer, is_resend));
        let filter = filter.as_mut().map(|filter| filter as SendFilter<'_>);
        source.take_filtered_batch(now, capacity.min(BATCH_LENGTH_MAX), filter)
    }

    /// Ticks are multiples of the interval, so that all shards' requests share socket writes.
    fn get_next_tick(&self, request_count: usize) -> Duration {
        let tick_count = self.clock.get_time().div_duration_f64(self.send_interval) as usize;
        let step_count = 1 + request_count / REQUESTS_PER_INTERVAL_STEP;
        self.send_interval * (tick_count + step_count) as u32
    }

    async fn send_batch(
        &self,
        mut batch: Batch,
        transfers: Vec<Transfer>,
    ) -> Result<(), ClientError> {
        let shard = self.source.lock().get_shard();
        let resend_count = batch.get_resend_count();
        let submission = Submission { shard, transfers, wait: Wait::Credited, resend_count };
        let record_updates = |CallUpdates { updates, is_shed_by_client }| {
            let shedder = if is_shed_by_client { Shedder::Client } else { Shedder::Node };
            let now = self.clock.get_time();
            self.source.lock().record_updates_from(shedder, &mut batch, &updates, now);
        };
        let result = self.client.stream_submission(submission, record_updates).await;
        self.source.lock().finish_batch(batch, self.clock.get_time());
        result
    }
}

pub fn skip_overdue_transfers(source: &mut Source, now: Duration, is_blocked: bool) {
    let lag_max = if is_blocked { BLOCKED_LAG_MAX } else { LAG_MAX };
    source.skip_overdue_transfers(now, lag_max);
}

pub fn is_permanent(error: &ClientError) -> bool {
    use RequestError::{Forbidden, Invalid, Unauthorized};
    matches!(error, ClientError::Request(Invalid(_) | Unauthorized | Forbidden { .. }))
}
