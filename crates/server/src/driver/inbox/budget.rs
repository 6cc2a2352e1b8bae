//! Limits the transfers that a node has admitted and no applied entry has covered yet.
//!
//! A shard may hold only as much as the node has free, and a connection only as much as the shard
//! has free. A heavy user therefore always leaves room for a light one.

use std::hash::Hash;
use std::sync::Arc;

use bursa_protocol::{ShardId, limits};
use foldhash::HashMap;
use parking_lot::Mutex;

use crate::driver::Flow;

const NODE_TRANSFERS_MAX: u32 = limits::NODE_TRANSFERS_MAX as u32;
const SHARD_TRANSFERS_MAX: u32 = limits::SHARD_TRANSFERS_MAX as u32;

#[derive(Default)]
pub struct TransferBudget(Mutex<PendingCounts>);

/// Returns its transfers to the budget when dropped.
pub struct TransferPermit {
    budget: Arc<TransferBudget>,
    flow: Flow,
    transfer_count: u32,
}

#[derive(Default)]
struct PendingCounts {
    total: u32,
    by_shard: HashMap<ShardId, u32>,
    by_flow: HashMap<Flow, u32>,
}

impl TransferBudget {
    /// Independent of the request's length, so that large requests are not starved by small ones.
    pub fn has_capacity(&self, flow: Flow) -> bool {
        self.0.lock().has_capacity(flow)
    }

    pub fn try_acquire(self: &Arc<Self>, flow: Flow, length: u32) -> Option<TransferPermit> {
        let transfer_count = length.max(1);
        let mut counts = self.0.lock();
        counts.has_capacity(flow).then(|| {
            counts.total += transfer_count;
            *counts.by_shard.entry(flow.shard).or_default() += transfer_count;
            *counts.by_flow.entry(flow).or_default() += transfer_count;
            TransferPermit { budget: Arc::clone(self), flow, transfer_count }
        })
    }
}

impl PendingCounts {
    fn has_capacity(&self, flow: Flow) -> bool {
        let shard_count = self.by_shard.get(&flow.shard).copied().unwrap_or(0);
        let flow_count = self.by_flow.get(&flow).copied().unwrap_or(0);
        shard_count + self.total < NODE_TRANSFERS_MAX
            && flow_count + shard_count < SHARD_TRANSFERS_MAX
    }
}

impl Drop for TransferPermit {
    fn drop(&mut self) {
        let mut counts = self.budget.0.lock();
        counts.total -= self.transfer_count;
        subtract_count(&mut counts.by_shard, self.flow.shard, self.transfer_count);
        subtract_count(&mut counts.by_flow, self.flow, self.transfer_count);
    }
}

fn subtract_count<K: Eq + Hash>(counts: &mut HashMap<K, u32>, key: K, amount: u32) {
    let count = counts.get_mut(&key).expect("a permit is counted until it is dropped");
    *count -= amount;
    if *count == 0 {
        counts.remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST_LENGTH: u32 = NODE_TRANSFERS_MAX / 1024;

    fn acquire_all(budget: &Arc<TransferBudget>, flow: Flow) -> Vec<TransferPermit> {
        std::iter::from_fn(|| budget.try_acquire(flow, REQUEST_LENGTH)).collect()
    }

    #[test]
    fn heavy_flows_leave_capacity_for_other_connections_and_shards() {
        let budget = Arc::<TransferBudget>::default();
        let flows = [(0, 0), (1, 0), (2, 0), (0, 1), (0, 2), (0, 3)]
            .map(|(connection_id, shard)| Flow { connection_id, origin_id: 0, shard });
        let permits = flows.map(|flow| acquire_all(&budget, flow));
        assert_eq!(permits.each_ref().map(Vec::len), [256, 128, 64, 256, 160, 80]);
        assert!(!budget.has_capacity(flows[0]));

        drop(permits);
        let counts = budget.0.lock();
        assert_eq!((counts.total, counts.by_shard.len(), counts.by_flow.len()), (0, 0, 0));
    }
}
