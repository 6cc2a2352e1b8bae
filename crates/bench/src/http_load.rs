//! Sends transfers through the HTTP API in an open loop, in batches that mix all shards.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{Transfer, TransferUpdates};
use bursa_workload::{Batch, Source};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::clock::Clock;
use crate::http_client::{HttpClient, HttpError};
use crate::load::skip_overdue_transfers;

/// The longest that a batch waits to be filled. Latency includes the wait.
const FILL_DURATION_MAX: Duration = Duration::from_millis(20);

/// The pool of connections suffices for requests that take this long.
const POOL_LATENCY_SECONDS: f64 = 0.6;

pub const CONNECTION_COUNT_MAX: usize = 4096;

/// Returns the size of the pool for `rate` transfers per second.
pub fn get_connection_count(rate: f64, batch_length: usize) -> usize {
    ((rate / batch_length as f64 * POOL_LATENCY_SECONDS) as usize).clamp(128, CONNECTION_COUNT_MAX)
}

pub struct HttpSender {
    pub client: Arc<HttpClient>,
    pub clock: Clock,
    /// One lane of each shard.
    pub sources: Vec<Arc<Mutex<Source>>>,
    pub batch_length: usize,
    /// Transfers per second, on average.
    pub rate: f64,
    /// Each open request takes a connection. Above this, due transfers wait ungenerated
    /// and are then skipped.
    pub request_count_max: usize,
}

#[derive(Default)]
struct MixedBatch {
    transfers: Vec<Transfer>,
    /// The sources of consecutive ranges of `transfers`, with each range's length.
    parts: Vec<(Arc<Mutex<Source>>, Batch, usize)>,
}

impl HttpSender {
    /// Like [`crate::load::Sender::run`].
    pub async fn run(self, deadline: Duration) -> anyhow::Result<Option<String>> {
        // A step holds about one batch, so that a sender that lags still mixes the shards.
        let step_seconds = self.batch_length as f64 / self.rate;
        let step = Duration::from_secs_f64(step_seconds.min(FILL_DURATION_MAX.as_secs_f64() / 2.0));
        let (mut time, mut started_at) = (Duration::ZERO, Duration::ZERO);
        let (mut batch, mut requests) = (MixedBatch::default(), JoinSet::new());
        let (mut contradiction, mut is_blocked) = (None, false);
        while self.clock.get_time() < deadline && !self.sources.iter().all(|it| it.lock().is_done())
        {
            time += step;
            self.clock.sleep_until(time).await;
            let now = self.clock.get_time();
            for source in &self.sources {
                skip_overdue_transfers(&mut source.lock(), now, is_blocked);
                while batch.take_transfers(source, time, self.batch_length) {
                    requests.spawn(self.send_batch(std::mem::take(&mut batch)));
                    started_at = time;
                }
            }
            if time >= started_at + FILL_DURATION_MAX && !batch.transfers.is_empty() {
                requests.spawn(self.send_batch(std::mem::take(&mut batch)));
                started_at = time;
            }
            is_blocked = requests.len() >= self.request_count_max;
            loop {
                let result = match requests.len() >= self.request_count_max {
                    true => requests.join_next().await,
                    false => requests.try_join_next(),
                };
                match result.transpose()? {
                    None => break,
                    Some(Err(HttpError::Permanent(error))) => return Err(error),
                    Some(Err(HttpError::Contradiction(evidence))) => {
                        contradiction.get_or_insert(evidence);
                    }
                    Some(_) => {}
                }
            }
        }
        // The tasks hold the sources, which the check takes over.
        requests.shutdown().await;
        Ok(contradiction)
    }

    fn send_batch(&self, batch: MixedBatch) -> impl Future<Output = Result<(), HttpError>> + use<> {
        let (client, clock) = (Arc::clone(&self.client), self.clock);
        async move {
            let outcomes = client.submit_transfers(&batch.transfers).await;
            let retry_after_ms = outcomes.as_ref().map_or(0, |it| it.retry_after_ms);
            let mut remaining = outcomes.iter().flat_map(|it| &it.results).copied();
            let now = clock.get_time();
            for (source, mut part, length) in batch.parts {
                let results = (0..).zip(remaining.by_ref().take(length)).collect();
                let updates =
                    TransferUpdates { results, retry_after_ms, ..TransferUpdates::default() };
                let mut source = source.lock();
                source.record_updates(&mut part, &updates, now);
                source.finish_batch(part, now);
            }
            outcomes.map(drop)
        }
    }
}

impl MixedBatch {
    /// Adds what is due at `time`, and returns whether the batch has reached `length_max`.
    fn take_transfers(
        &mut self,
        source: &Arc<Mutex<Source>>,
        time: Duration,
        length_max: usize,
    ) -> bool {
        let taken = source.lock().take_batch(time, length_max - self.transfers.len());
        if let Some((part, transfers)) = taken {
            self.parts.push((Arc::clone(source), part, transfers.len()));
            self.transfers.extend(transfers);
        }
        self.transfers.len() == length_max
    }
}
