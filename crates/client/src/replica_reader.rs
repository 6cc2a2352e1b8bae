//! Runs a gateway thread's [`ReadBatcher`] over the thread's connections.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bursa_gateway::{OutgoingBatch, READ_ATTEMPT_COUNT_MAX, ReadBatcher, ReadRoute};
use bursa_protocol::{Caller, NodeId, Operation, Request, RequestError, Response, ShardId};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use crate::Pacer;
use crate::attempts::is_known_to_all_nodes;
use crate::router::Router;

/// A node drops the reads that it has not answered by then.
const BATCH_TIMEOUT: Duration = Duration::from_secs(1);

/// A node answers `Overloaded` to the reads that it drops. It gets their timeout in whole milliseconds,
/// so it may do that slightly early.
const DROPPED_READ_AGE_MIN: Duration = BATCH_TIMEOUT.saturating_sub(Duration::from_millis(10));

/// A call with a shorter timeout does not use batches, since a read in one has no timer of its own.
pub const BATCHED_READ_TIME_MAX: Duration =
    BATCH_TIMEOUT.saturating_mul(READ_ATTEMPT_COUNT_MAX as u32 + 1);

/// A peer that has answered nothing for this long loses its batches to the other replicas.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(120);

/// With more open requests, a read that a node has shed is not resent.
const RESEND_OPEN_COUNT_MAX: u32 = 256;

type Waiter = oneshot::Sender<Reply>;

#[expect(clippy::large_enum_variant, reason = "nearly every reply is a response")]
enum Reply {
    Response(Response),
    /// The read is overdue, and its response goes to this receiver instead.
    Overdue(oneshot::Receiver<Reply>),
}

pub struct ReplicaReader {
    local_node: NodeId,
    router: Arc<Router>,
    pub pacer: Arc<Pacer>,
    batcher: Mutex<ReadBatcher<Waiter>>,
}

impl ReplicaReader {
    pub fn new(local_node: NodeId, router: Arc<Router>, pacer: Arc<Pacer>) -> Self {
        Self { local_node, router, pacer, batcher: Mutex::new(ReadBatcher::new(local_node)) }
    }

    /// Returns `None` if the read must go to the shard's leader by itself.
    pub async fn read(
        self: &Arc<Self>,
        caller: &Caller,
        shard: ShardId,
        operation: &Operation,
    ) -> Option<Response> {
        // An older node could not decode the other reads of the batch either.
        if !is_known_to_all_nodes(operation, &self.router) {
            return None;
        }
        let _open_request = self.pacer.open_request();
        let mut route = ReadRoute::default();
        for _ in 0..READ_ATTEMPT_COUNT_MAX {
            let queued_at = self.pacer.get_time();
            let select_node = |batcher: &mut ReadBatcher<_>| {
                let (map, leader) = (self.router.pool.get_map(), self.router.get_leader(shard));
                Some(batcher.select_node(shard, map.get_replica_nodes(shard), leader, route))
            };
            let (node, reply) = self.queue_read(caller, shard, operation, select_node)?;
            let response = match reply.await {
                Ok(Reply::Response(response)) => Some(response),
                // The future is boxed, since few reads need it.
                Ok(Reply::Overdue(reply)) => {
                    Box::pin(self.hedge_read(caller, (node, shard), operation, reply)).await
                }
                Err(_) => None,
            };
            let leader = match response {
                Some(Response::Failed(RequestError::NotLeader { leader })) => leader,
                Some(Response::Failed(RequestError::Unavailable(_))) | None => None,
                Some(Response::Failed(RequestError::Overloaded))
                    if self.pacer.get_open_count() <= RESEND_OPEN_COUNT_MAX
                        || self.pacer.get_time() >= queued_at + DROPPED_READ_AGE_MIN =>
                {
                    None
                }
                // Another replica may have an intact copy.
                Some(Response::Failed(RequestError::HistoryUnavailable(_))) => return None,
                Some(response) => return Some(response),
            };
            let now = self.pacer.get_time();
            route = self.batcher.lock().record_refusal((node, shard), leader, now - queued_at, now);
        }
        None
    }

    /// Sends an overdue read to the leader too. Returns the leader's response if it is a success
    /// and comes first, and otherwise that of `first_reply`.
    async fn hedge_read(
        self: &Arc<Self>,
        caller: &Caller,
        replica @ (_, shard): (NodeId, ShardId),
        operation: &Operation,
        first_reply: oneshot::Receiver<Reply>,
    ) -> Option<Response> {
        let select_node = |batcher: &mut ReadBatcher<_>| {
            batcher.select_hedge_node(replica, self.router.get_leader(shard))
        };
        let hedge = async {
            let (_, reply) = self.queue_read(caller, shard, operation, select_node)?;
            receive_response(reply).await.filter(|it| !matches!(it, Response::Failed(_)))
        };
        tokio::select! {
            biased;
            response = receive_response(first_reply) => response,
            Some(response) = hedge => {
                self.batcher.lock().record_slow_replica(replica, self.pacer.get_time());
                Some(response)
            }
        }
    }

    /// Queues nothing if `select_node` returns `None`.
    fn queue_read(
        self: &Arc<Self>,
        caller: &Caller,
        shard: ShardId,
        operation: &Operation,
        select_node: impl FnOnce(&mut ReadBatcher<Waiter>) -> Option<NodeId>,
    ) -> Option<(NodeId, oneshot::Receiver<Reply>)> {
        let mut batcher = self.batcher.lock();
        if batcher.is_empty() {
            for node in self.router.pool.list_unhealthy_nodes() {
                batcher.record_node_failure(node, self.pacer.get_time());
            }
        }
        let node = select_node(&mut batcher)?;
        if batcher.is_empty() {
            tokio::spawn(Arc::clone(self).flush_batches());
        }
        let (waiter, reply) = oneshot::channel();
        batcher.push_read(node, (*caller, shard, operation.clone()), waiter);
        Some((node, reply))
    }

    async fn flush_batches(self: Arc<Self>) {
        self.pacer.wait_for_flush().await;
        let batches = self.batcher.lock().take_batches(self.pacer.get_time());
        for batch in batches {
            tokio::spawn(Arc::clone(&self).run_batch(batch));
        }
    }

    /// The reads whose waiters it drops are resent.
    async fn run_batch(self: Arc<Self>, outgoing: OutgoingBatch<Waiter>) {
        let OutgoingBatch { node, batch, waiters, .. } = outgoing;
        let mut unrecorded_count = Some(waiters.len());
        let waiters = Mutex::new(Vec::from_iter(waiters.into_iter().map(Some)));
        let (start, hedge_delay) = (Instant::now(), self.batcher.lock().hedge_policy.get_delay());
        let deadline = start + BATCH_TIMEOUT;
        let exchange = async {
            let request = Request::Reads(batch);
            let mut responses =
                self.router.pool.send_request(node, request, Some(deadline)).await.ok()?;
            loop {
                let response = responses.receive_response().await?;
                let mut waiters = waiters.lock();
                let reads = match response {
                    Response::Reads(reads) => reads,
                    failure @ Response::Failed(RequestError::Overloaded) => {
                        let open_waiters = waiters.iter_mut().filter_map(Option::take);
                        open_waiters.for_each(|it| drop(it.send(Reply::Response(failure.clone()))));
                        return Some(());
                    }
                    // Any other failure is not about the single reads.
                    _ => return None,
                };
                if let Some(read_count) = unrecorded_count.take() {
                    self.batcher.lock().hedge_policy.record_batch(start.elapsed(), read_count);
                }
                for (index, response) in reads.results {
                    // The client may have disconnected.
                    drop(waiters.get_mut(index as usize)?.take()?.send(Reply::Response(response)));
                }
                if reads.is_last {
                    return Some(());
                }
            }
        };
        let report_overdue_reads = async {
            sleep(hedge_delay).await;
            for waiter in waiters.lock().iter_mut().flatten() {
                let (next_waiter, reply) = oneshot::channel();
                drop(std::mem::replace(waiter, next_waiter).send(Reply::Overdue(reply)));
            }
            pending().await
        };
        let mut exchange = pin!(async {
            tokio::select! {
                biased;
                result = exchange => result,
                never = report_overdue_reads => never,
            }
        });
        let has_failed = loop {
            match timeout(SILENCE_TIMEOUT, &mut exchange).await {
                Ok(result) => break result.is_none(),
                Err(_) if self.is_silent(node) => break true,
                Err(_) if Instant::now() >= deadline => break false,
                Err(_) => {}
            }
        };
        if has_failed {
            self.batcher.lock().record_node_failure(node, self.pacer.get_time());
        }
    }

    fn is_silent(&self, node: NodeId) -> bool {
        let last_response = self.router.pool.get_last_response_time(node);
        node != self.local_node && last_response.is_none_or(|it| it.elapsed() >= SILENCE_TIMEOUT)
    }
}

/// Returns `None` if the read's batch has failed.
async fn receive_response(mut reply: oneshot::Receiver<Reply>) -> Option<Response> {
    loop {
        match reply.await.ok()? {
            Reply::Response(response) => return Some(response),
            Reply::Overdue(next_reply) => reply = next_reply,
        }
    }
}
