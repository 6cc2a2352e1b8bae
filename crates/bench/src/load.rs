//! Sends one shard's transfers in an open loop.

use std::sync::Arc;
use std::time::Duration;

use bursa_client::{Client, ClientError};
use bursa_protocol::{BATCH_LENGTH_MAX, RequestError, Transfer, Wait};
use bursa_workload::{Batch, Source};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::clock::Clock;

/// The send interval grows by one step for this many open requests, so that it stays a small
/// fraction of the latency while a slow shard gets larger batches. Latency includes the wait.
const REQUESTS_PER_INTERVAL_STEP: usize = 8;

pub struct Sender {
    pub client: Client,
    pub clock: Clock,
    pub source: Arc<Mutex<Source>>,
    pub send_interval: Duration,
    /// Above this, due transfers wait ungenerated, which bounds memory under overload.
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
        source.take_batch(self.clock.get_time(), capacity.min(BATCH_LENGTH_MAX))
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
        let record_updates = |updates| {
            self.source.lock().record_updates(&mut batch, &updates, self.clock.get_time());
        };
        let result =
            self.client.stream_transfers(shard, transfers, Wait::Credited, record_updates).await;
        self.source.lock().finish_batch(batch, self.clock.get_time());
        result
    }
}

fn is_permanent(error: &ClientError) -> bool {
    use RequestError::{Forbidden, Invalid, Unauthorized};
    matches!(error, ClientError::Request(Invalid(_) | Unauthorized | Forbidden { .. }))
}
