//! What an admitted request carries until it is answered.

use std::time::Duration;

use bursa_protocol::{LedgerOperation, TransferUpdates};

use crate::payer_counts::PayerKey;

/// A request's part of its shard's queue. It must go back to the controller that issued it.
#[derive(Debug)]
#[must_use]
pub struct Ticket<Flow> {
    pub(crate) flow: Flow,
    pub(crate) transfer_count: u32,
    /// The length of the queue with this request at its end.
    pub(crate) queued_count: u32,
    /// The same, over all shards of the node.
    pub(crate) node_queued_count: u32,
    pub(crate) admitted_at: Duration,
    /// Empty if the queue was too short for payers to be counted.
    pub(crate) payers: Vec<PayerKey>,
}

/// The index that each admitted transfer had in its request. Empty if none was shed.
#[derive(Debug, Default)]
pub struct IndexMap(pub(crate) Vec<u32>);

impl<Flow> Ticket<Flow> {
    pub fn get_age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.admitted_at)
    }
}

impl IndexMap {
    /// Removes the details of the shed transfers from `operation`.
    pub fn retain_details(&self, operation: &mut LedgerOperation) {
        if !self.0.is_empty() {
            operation.retain_details(&self.0);
        }
    }

    /// Rewrites the shard's `updates` to refer to the request as it was sent.
    pub fn restore_indexes(&self, updates: &mut TransferUpdates) {
        if !self.0.is_empty() {
            let result_indexes = updates.results.iter_mut().map(|(index, _)| index);
            for index in result_indexes.chain(&mut updates.credited) {
                *index = self.0[*index as usize];
            }
        }
    }
}
