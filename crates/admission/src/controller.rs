//! The queue of one shard: the transfers that were admitted and that no log entry has covered yet.
//!
//! A flow and its token may on average hold a multiple of what the queue has free, and a payer as much as
//! its flow has free. Heavy users therefore stop at equal shares, and always leave room for light ones.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{
    AdmissionStatus, RequestError, Transfer, TransferResult, TransferUpdates, UnknownReason,
};

use crate::capacity::{CapacityEstimator, TARGET_DELAY};
use crate::payer_counts::PayerCounts;
use crate::statistics::Statistics;
use crate::{IndexMap, NodeQueue, Ticket};

/// One token can fill 89% of the queue, one flow 80%, and one payer 67%.
const SHARE_RATIO: u32 = 4;

/// Payers are counted only once the queue holds this fraction of its capacity.
const CONTENTION_DIVISOR: u32 = 4;

const RETRY_DELAY_MIN: Duration = Duration::from_millis(10);

/// Identifies a client's connection.
pub trait TokenFlow: Copy + Ord {
    fn get_token(&self) -> u64;
}

/// The only flow.
impl TokenFlow for () {
    fn get_token(&self) -> u64 {
        0
    }
}

pub struct AdmissionController<Flow> {
    estimator: CapacityEstimator,
    node_queue: Arc<NodeQueue>,
    /// The capacity at the last admission, less most of the transfers that were completed since.
    recent_capacity: u32,
    queued_count: u32,
    flow_counts: BTreeMap<Flow, u32>,
    token_counts: BTreeMap<u64, u32>,
    /// Allocated at the first contention, which most shards never have.
    payer_counts: Option<PayerCounts>,
    seed: u64,
    statistics: Statistics,
}

/// A request of which at least one transfer, or an empty one, was admitted.
pub struct AdmittedRequest<Flow> {
    pub ticket: Ticket<Flow>,
    pub indexes: IndexMap,
    /// The answer to the other transfers, which the caller sends at once.
    pub shed: Option<TransferUpdates>,
}

impl<Flow: TokenFlow> AdmissionController<Flow> {
    /// `seed` decides which payers share a counter.
    pub fn new(seed: u64) -> Self {
        Self::with_node_queue(seed, Arc::default())
    }

    /// For a shard whose core thread serves the other shards of `node_queue` too.
    pub fn with_node_queue(seed: u64, node_queue: Arc<NodeQueue>) -> Self {
        Self {
            estimator: CapacityEstimator::default(),
            recent_capacity: 0,
            node_queue,
            queued_count: 0,
            flow_counts: BTreeMap::new(),
            token_counts: BTreeMap::new(),
            payer_counts: None,
            seed,
            statistics: Statistics::default(),
        }
    }

    /// Sheds a request from its header, if no transfer would be admitted whoever pays it, or none
    /// would be answered within `timeout`.
    pub fn check_header(
        &mut self,
        flow: Flow,
        transfer_count: usize,
        timeout: Duration,
        now: Duration,
    ) -> Result<(), RequestError> {
        if self.get_flow_room(flow) == 0 || timeout <= self.predict_delay() {
            self.statistics.record_shed(transfer_count, now);
            return Err(RequestError::Shed { retry_after_ms: self.get_retry_after_ms() });
        }
        Ok(())
    }

    /// Removes the transfers that are shed from `transfers`, and queues the others.
    pub fn admit_transfers(
        &mut self,
        flow: Flow,
        transfers: &mut Vec<Transfer>,
        timeout: Duration,
        now: Duration,
    ) -> Result<AdmittedRequest<Flow>, RequestError> {
        self.check_header(flow, transfers.len(), timeout, now)?;
        let mut ticket = Ticket {
            flow,
            transfer_count: 0,
            queued_count: 0,
            node_queued_count: 0,
            admitted_at: now,
            payers: Vec::new(),
        };
        let (mut indexes, mut shed_indexes) = (Vec::new(), Vec::new());
        let queued_count = self.queued_count + transfers.len() as u32;
        self.recent_capacity = self.get_capacity();
        if queued_count > self.recent_capacity / CONTENTION_DIVISOR {
            let mut room = self.get_flow_room(flow);
            let counts = self.payer_counts.get_or_insert_with(|| PayerCounts::new(self.seed));
            ticket.payers.reserve(transfers.len());
            indexes.reserve(transfers.len());
            let mut index = 0;
            transfers.retain(|transfer| {
                let key = counts.try_increment(transfer.from, room);
                if let Some(key) = key {
                    // The flow holds one more, and the queue has one less free.
                    room = room.saturating_sub(1 + SHARE_RATIO);
                    ticket.payers.push(key);
                    indexes.push(index);
                } else {
                    shed_indexes.push(index);
                }
                index += 1;
                key.is_some()
            });
        }
        self.statistics.record_shed(shed_indexes.len(), now);
        if shed_indexes.is_empty() {
            indexes = Vec::new();
        } else if transfers.is_empty() {
            return Err(RequestError::Shed { retry_after_ms: self.get_retry_after_ms() });
        }

        ticket.transfer_count = transfers.len().max(1) as u32;
        ticket.node_queued_count =
            self.node_queue.add_transfers(ticket.transfer_count, self.queued_count == 0);
        self.queued_count += ticket.transfer_count;
        ticket.queued_count = self.queued_count;
        *self.flow_counts.entry(flow).or_default() += ticket.transfer_count;
        *self.token_counts.entry(flow.get_token()).or_default() += ticket.transfer_count;
        let shed = (!shed_indexes.is_empty()).then(|| self.create_shed_updates(shed_indexes));
        Ok(AdmittedRequest { ticket, indexes: IndexMap(indexes), shed })
    }

    /// Releases a request that a log entry has covered, and learns from its delay.
    pub fn complete_request(&mut self, ticket: Ticket<Flow>, now: Duration) {
        let delay = now.saturating_sub(ticket.admitted_at);
        self.statistics.record_delay(delay, now);
        self.recent_capacity =
            self.get_capacity().saturating_sub((ticket.transfer_count * 3).div_ceil(4));
        self.estimator.record_sample(ticket.queued_count, delay, now);
        self.node_queue.record_sample(ticket.node_queued_count, delay, now);
        self.release_request(ticket);
    }

    /// Releases a request that has failed, so its delay says nothing about the queue.
    pub fn release_request(&mut self, ticket: Ticket<Flow>) {
        self.queued_count -= ticket.transfer_count;
        self.node_queue.remove_transfers(ticket.transfer_count, self.queued_count == 0);
        subtract_count(&mut self.flow_counts, ticket.flow, ticket.transfer_count);
        subtract_count(&mut self.token_counts, ticket.flow.get_token(), ticket.transfer_count);
        if let Some(counts) = &mut self.payer_counts {
            ticket.payers.into_iter().for_each(|key| counts.decrement(key));
        }
    }

    /// Releases a request that the node has no memory for, and returns its answer.
    pub fn shed_request(&mut self, ticket: Ticket<Flow>, now: Duration) -> RequestError {
        self.statistics.record_shed(ticket.transfer_count as usize, now);
        self.release_request(ticket);
        RequestError::Shed { retry_after_ms: self.get_retry_after_ms() }
    }

    pub fn get_status(&self, now: Duration) -> AdmissionStatus {
        self.statistics.get_status(now)
    }

    /// Whether the shard's estimate or the node's limit lowers it, the capacity falls more slowly than the
    /// queue drains. That keeps room for light users.
    fn get_capacity(&self) -> u32 {
        let node_limit = self.node_queue.get_shard_capacity(self.queued_count);
        let capacity_min = self.recent_capacity.min(self.queued_count * 4 / 3);
        self.estimator.get_capacity().min(node_limit).max(capacity_min)
    }

    /// Returns how far `flow` is below its limit, in units of which a transfer takes
    /// `1 + SHARE_RATIO`.
    fn get_flow_room(&self, flow: Flow) -> u32 {
        let flow_count = self.flow_counts.get(&flow).copied().unwrap_or(0);
        let token_count = self.token_counts.get(&flow.get_token()).copied().unwrap_or(0);
        let free_count = self.get_capacity().saturating_sub(self.queued_count);
        (SHARE_RATIO * free_count).saturating_sub(flow_count.midpoint(token_count))
    }

    fn predict_delay(&self) -> Duration {
        TARGET_DELAY * self.queued_count / self.get_capacity()
    }

    /// A resend arrives while half of the queue is left, so that the shard never runs idle.
    fn get_retry_after_ms(&self) -> u32 {
        (self.predict_delay() / 2).clamp(RETRY_DELAY_MIN, TARGET_DELAY).as_millis() as u32
    }

    fn create_shed_updates(&self, indexes: Vec<u32>) -> TransferUpdates {
        let result = TransferResult::Unknown { reason: UnknownReason::Overloaded };
        TransferUpdates {
            results: indexes.into_iter().map(|index| (index, result)).collect(),
            retry_after_ms: self.get_retry_after_ms(),
            ..TransferUpdates::default()
        }
    }
}

fn subtract_count<Key: Ord>(counts: &mut BTreeMap<Key, u32>, key: Key, count: u32) {
    let total = counts.get_mut(&key).expect("a ticket is counted");
    *total -= count;
    if *total == 0 {
        counts.remove(&key);
    }
}
