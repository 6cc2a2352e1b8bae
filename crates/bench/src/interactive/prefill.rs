//! Settles the transfers that give the ledger its history before the load.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use bursa_client::{Client, ClientError, TransferOutcomes};
use bursa_protocol::{ShardId, Transfer, TransferResult, Wait};
use bursa_workload::{Plan, format_count};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::http_client::{HttpClient, HttpError};
use crate::load::is_permanent;
use crate::progress::{print_duration, print_status};

const BATCH_LENGTH: u64 = 4000;
const REQUESTS_PER_SHARD: usize = 2;
const REQUEST_COUNT_MAX: usize = 256;

const RETRY_DELAY_MS_MIN: u32 = 20;

const UNINDEXED_GAUGE: &str = "bursa_unindexed_segments";
const INDEX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The prefill fails if a batch or the indexing makes no progress for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct PrefillClient {
    pub http: Arc<HttpClient>,
    /// Preferred, since JSON costs both ends more than the transfers do.
    pub binary: Option<Client>,
}

impl PrefillClient {
    async fn submit_transfers(
        &self,
        transfers: &[Transfer],
    ) -> Result<TransferOutcomes, HttpError> {
        let Some(client) = &self.binary else { return self.http.submit_transfers(transfers).await };
        client.submit_transfers(transfers.to_vec(), Wait::Credited).await.map_err(|error| {
            match error {
                ClientError::Protocol(evidence) => HttpError::Contradiction(evidence),
                error if is_permanent(&error) => HttpError::Permanent(error.into()),
                _ => HttpError::Transient,
            }
        })
    }
}

/// Returns once each transfer of `plan` from `shards` is credited or rejected, and the nodes have
/// indexed their histories.
pub async fn settle_prefill(
    client: &PrefillClient,
    plan: &Arc<Plan>,
    shards: &[ShardId],
) -> anyhow::Result<()> {
    let counts: Vec<_> = shards.iter().map(|&shard| plan.get_transfer_count(shard)).collect();
    print_status(format_args!("Prefilling {} transfers", format_count(counts.iter().sum())));
    let request_count_max = REQUEST_COUNT_MAX.min(REQUESTS_PER_SHARD * shards.len());
    let (mut requests, start_time) = (JoinSet::new(), Instant::now());
    for start in (0..counts.iter().copied().max().unwrap_or(0)).step_by(BATCH_LENGTH as usize) {
        for (&shard, &count) in shards.iter().zip(&counts) {
            if requests.len() == request_count_max {
                requests.join_next().await.expect("a request is open")??;
            }
            let (client, plan) = (client.clone(), Arc::clone(plan));
            requests.spawn(async move {
                let indexes = start..count.min(start + BATCH_LENGTH);
                let transfers = indexes.map(|index| plan.get_stream_transfer(shard, 0, index));
                settle_batch(&client, transfers.collect()).await
            });
        }
    }
    while let Some(result) = requests.join_next().await {
        result??;
    }
    print_duration("The prefill", start_time);
    wait_until_indexed(&client.http).await
}

/// A node defers its statement index during a flood of writes, such as the prefill.
async fn wait_until_indexed(client: &HttpClient) -> anyhow::Result<()> {
    let start_time = Instant::now();
    let (mut count_min, mut deadline) = (f64::INFINITY, start_time + STALL_TIMEOUT);
    while let count = client.fetch_gauge_sum(UNINDEXED_GAUGE).await
        && count > 0.0
    {
        if count < count_min {
            (count_min, deadline) = (count, Instant::now() + STALL_TIMEOUT);
        }
        ensure!(
            Instant::now() < deadline,
            "{UNINDEXED_GAUGE} stays at {count} for {STALL_TIMEOUT:?}"
        );
        sleep(INDEX_POLL_INTERVAL).await;
    }
    print_duration("Indexing", start_time);
    Ok(())
}

async fn settle_batch(client: &PrefillClient, mut transfers: Vec<Transfer>) -> anyhow::Result<()> {
    let (mut deadline, mut last_result) = (Instant::now() + STALL_TIMEOUT, None);
    while !transfers.is_empty() {
        ensure!(
            Instant::now() < deadline,
            "the prefill settled nothing in {STALL_TIMEOUT:?}; the last result was {last_result:?}"
        );
        let (length, mut delay_ms) = (transfers.len(), RETRY_DELAY_MS_MIN);
        match client.submit_transfers(&transfers).await {
            Ok(outcomes) => {
                let is_open = |result: &TransferResult| {
                    !matches!(
                        result,
                        TransferResult::Credited { .. } | TransferResult::Rejected { .. }
                    )
                };
                last_result = outcomes.results.iter().copied().find(is_open);
                let mut results = outcomes.results.iter();
                transfers.retain(|_| results.next().is_some_and(is_open));
                delay_ms = delay_ms.max(outcomes.retry_after_ms);
                if let Some(TransferResult::RetryLater { retry_after_ms, .. }) = last_result {
                    delay_ms = delay_ms.max(retry_after_ms);
                }
            }
            Err(HttpError::Transient) => {}
            Err(HttpError::Contradiction(evidence)) => {
                bail!("a wrong answer to the prefill {evidence}")
            }
            Err(HttpError::Permanent(error)) => return Err(error),
        }
        if transfers.len() < length {
            deadline = Instant::now() + STALL_TIMEOUT;
        }
        if !transfers.is_empty() {
            sleep(Duration::from_millis(delay_ms.into())).await;
        }
    }
    Ok(())
}
