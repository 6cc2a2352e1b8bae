//! Merges concurrent batches of transfers, so that each shard gets one request for all of them.
//!
//! A batch of 1,000 transfers may span 64 shards, and a request costs the gateway and the leader as
//! much as about 30 transfers. See journal/http-batches.md.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bursa_budget::{MemoryClass, Reservation};
use bursa_client::{Client, ClientError, TransferOutcomes};
use bursa_protocol::{
    BATCH_LENGTH_MAX, HoldAction, RequestError, ShardId, Transfer, TransferResult, TransferUpdates,
    UnknownReason, Wait,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A shorter batch causes few requests, and a longer one amortizes them by itself.
const MERGED_LENGTHS: RangeInclusive<usize> = 16..=BATCH_LENGTH_MAX / 2;

/// While a token has fewer open batches, each is sent at once.
const OPEN_COUNT_MIN: u32 = 8;

/// The number of open batches is their rate times their latency. So this delay stays a small part
/// of the latency, until the rate is high enough that merging pays.
const DELAY_PER_OPEN_BATCH: Duration = Duration::from_micros(300);
const DELAY_MAX: Duration = Duration::from_millis(25);

type Results = Result<TransferOutcomes, ClientError>;

/// Shards check a request's token, so only batches of one token can share a request. The
/// action is present for the rows of holds.
type QueueKey = ([u8; 32], Option<HoldAction>, Wait);

#[derive(Default)]
pub(crate) struct Merger {
    queues: Mutex<HashMap<QueueKey, Queue>>,
}

#[derive(Default)]
struct Queue {
    /// Batches whose handlers wait for results. The queue is removed at zero.
    open_count: u32,
    unsent: Vec<(Vec<Transfer>, Member)>,
}

/// Counts in `Queue::open_count` until it is dropped.
struct OpenBatch<'a> {
    merger: &'a Merger,
    key: QueueKey,
}

/// One of the merged batches.
struct Member {
    outcomes: TransferOutcomes,
    /// The transfers that are not at the requested stage yet.
    pending_count: usize,
    /// Absent once the batch is answered. Its memory stays reserved until then, even if its
    /// connection has closed.
    handler: Option<(oneshot::Sender<Results>, Arc<Reservation>)>,
}

/// Where a transfer of a merged request came from.
#[derive(Clone, Copy)]
struct Origin {
    member: u16,
    index: u16,
    is_pending: bool,
}

impl Merger {
    /// Like [`Client::submit_transfers`]. `client` must act for the token of `key`. A batch is
    /// answered as soon as its own transfers are, whatever becomes of the others.
    pub async fn submit_transfers(
        self: &Arc<Self>,
        client: &Client,
        key: QueueKey,
        transfers: Vec<Transfer>,
        reservation: &Arc<Reservation>,
    ) -> Results {
        let get_shard = |transfer: &Transfer| client.get_shard(transfer.from);
        if !MERGED_LENGTHS.contains(&transfers.len())
            || transfers.iter().all(|transfer| get_shard(transfer) == get_shard(&transfers[0]))
        {
            return submit_alone(client, key, transfers).await;
        }
        let (open_batch, open_count) = OpenBatch::new(self, key);
        if open_count < OPEN_COUNT_MIN {
            return submit_alone(client, key, transfers).await;
        }
        let (sender, results) = oneshot::channel();
        let timed_out = TransferResult::Unknown { reason: UnknownReason::Timeout };
        let member = Member {
            outcomes: TransferOutcomes {
                results: vec![timed_out; transfers.len()],
                retry_after_ms: 0,
            },
            pending_count: transfers.len(),
            handler: Some((sender, Arc::clone(reservation))),
        };
        if open_batch.enqueue(transfers, member) {
            let delay = DELAY_MAX.min(DELAY_PER_OPEN_BATCH * open_count);
            tokio::spawn(Arc::clone(self).flush_queue(client.clone(), open_batch.key, delay));
        }
        let create_error = |_| RequestError::Unavailable("the node is stopping".into());
        results.await.map_err(create_error)?
    }

    async fn flush_queue(self: Arc<Self>, client: Client, key: QueueKey, delay: Duration) {
        tokio::time::sleep(delay).await;
        let unsent = self.queues.lock().get_mut(&key).map(|it| std::mem::take(&mut it.unsent));
        let mut batches = unsent.into_iter().flatten().peekable();
        while batches.peek().is_some() {
            let mut length = 0;
            let take_batch = || {
                batches.next_if(|(transfers, _)| {
                    length += transfers.len();
                    length <= BATCH_LENGTH_MAX
                })
            };
            tokio::spawn(send_group(client.clone(), std::iter::from_fn(take_batch).collect(), key));
        }
    }
}

impl<'a> OpenBatch<'a> {
    /// Also returns the number of open batches, including this one.
    fn new(merger: &'a Merger, key: QueueKey) -> (Self, u32) {
        let mut queues = merger.queues.lock();
        let queue = queues.entry(key).or_default();
        queue.open_count += 1;
        (Self { merger, key }, queue.open_count)
    }

    /// Returns whether the batch is the first that waits.
    fn enqueue(&self, transfers: Vec<Transfer>, member: Member) -> bool {
        let mut queues = self.merger.queues.lock();
        let queue = queues.get_mut(&self.key).expect("an open batch keeps its queue");
        queue.unsent.push((transfers, member));
        queue.unsent.len() == 1
    }
}

impl Drop for OpenBatch<'_> {
    fn drop(&mut self) {
        let mut queues = self.merger.queues.lock();
        let queue = queues.get_mut(&self.key).expect("an open batch keeps its queue");
        queue.open_count -= 1;
        if queue.open_count == 0 {
            queues.remove(&self.key);
        }
    }
}

pub(crate) async fn submit_alone(
    client: &Client,
    (_, action, wait): QueueKey,
    rows: Vec<Transfer>,
) -> Results {
    match action {
        Some(action) => Box::pin(client.submit_hold_rows(action, rows, wait)).await,
        None => client.submit_transfers(rows, wait).await,
    }
}

/// Sends at most `BATCH_LENGTH_MAX` transfers, in one request per shard.
async fn send_group(client: Client, batches: Vec<(Vec<Transfer>, Member)>, key: QueueKey) {
    let (_, action, wait) = key;
    let mut requests = BTreeMap::<ShardId, (Vec<Transfer>, Vec<Origin>)>::new();
    let mut members = Vec::with_capacity(batches.len());
    let shard_count = client.get_shard_count();
    for (member, (transfers, state)) in (0..).zip(batches) {
        for (index, transfer) in (0..).zip(transfers) {
            let request =
                requests.entry(bursa_protocol::get_shard(transfer.from, shard_count)).or_default();
            request.0.push(transfer);
            request.1.push(Origin { member, index, is_pending: true });
        }
        members.push(state);
    }
    // Any shard can keep every batch waiting.
    let handlers = members.iter().filter_map(|member| member.handler.as_ref());
    let held_bytes = handlers.map(|(_, reservation)| reservation.get_bytes()).sum();
    let client = &client.with_held_memory(MemoryClass::Request, held_bytes);
    let members = &Mutex::new(members);
    let send_request = |(shard, (transfers, mut origins)): (_, (_, Vec<Origin>))| async move {
        let on_updates = |updates| record_updates(&mut members.lock(), &mut origins, updates, wait);
        let result = match action {
            Some(action) => {
                client.stream_hold_rows(action, shard, transfers, wait, on_updates).await
            }
            None => client.stream_transfers(shard, transfers, wait, on_updates).await,
        };
        // After a timeout, these keep their last result.
        let mut members = members.lock();
        for origin in origins.iter().filter(|origin| origin.is_pending) {
            let member = &mut members[usize::from(origin.member)];
            match &result {
                Ok(()) => member.finish_transfer(),
                Err(error) => member.send_results(Err(error.clone())),
            }
        }
    };
    requests.into_iter().map(send_request).collect::<FuturesUnordered<_>>().collect().await
}

fn record_updates(
    members: &mut [Member],
    origins: &mut [Origin],
    updates: TransferUpdates,
    wait: Wait,
) {
    let results = updates.results.into_iter().map(|(index, result)| (index, Some(result)));
    for (index, result) in results.chain(updates.credited.into_iter().map(|index| (index, None))) {
        let origin = &mut origins[index as usize];
        let member = &mut members[usize::from(origin.member)];
        // A batch that has failed has no results.
        let Some(stored) = member.outcomes.results.get_mut(usize::from(origin.index)) else {
            continue;
        };
        *stored = result.unwrap_or_else(|| stored.into_credited());
        if matches!(stored, TransferResult::Unknown { .. }) {
            let retry_after_ms = &mut member.outcomes.retry_after_ms;
            *retry_after_ms = updates.retry_after_ms.max(*retry_after_ms);
        }
        if wait == Wait::Saved || !matches!(stored, TransferResult::Saved { .. }) {
            origin.is_pending = false;
            member.finish_transfer();
        }
    }
}

impl Member {
    fn finish_transfer(&mut self) {
        self.pending_count -= 1;
        if self.pending_count == 0 {
            let outcomes = std::mem::take(&mut self.outcomes);
            self.send_results(Ok(outcomes));
        }
    }

    /// Only the first call has an effect.
    fn send_results(&mut self, results: Results) {
        self.outcomes.results = Vec::new();
        if let Some((sender, _reservation)) = self.handler.take() {
            // The connection may have closed.
            let _ = sender.send(results);
        }
    }
}

#[cfg(test)]
mod tests;
