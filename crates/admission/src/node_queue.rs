//! The queues of all shards of a node, which share the thread of its core.
//!
//! Each shard may queue `CAPACITY_MIN` transfers however slow it is, and hundreds of shards together
//! would then queue minutes of work. While that thread is saturated, their sum is therefore limited as
//! one shard's queue is. See journal/many-shard-overload.md.

use std::sync::Mutex;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::capacity::CapacityEstimator;

const SATURATED_PERMILLE_MIN: u32 = 900;

/// The limit outlasts the saturation by this many load samples, since the limit itself can end it.
const LIMITED_SAMPLE_COUNT: u32 = 20;

/// The counters are read without a common lock, so a limit may be off by the concurrent requests.
pub struct NodeQueue {
    estimator: Mutex<CapacityEstimator>,
    /// The latest result of `estimator`.
    capacity: AtomicU32,
    queued_count: AtomicU32,
    /// The shards whose queue is not empty.
    busy_shard_count: AtomicU32,
    /// The limit applies unless this is zero.
    remaining_sample_count: AtomicU32,
}

impl Default for NodeQueue {
    fn default() -> Self {
        let estimator = CapacityEstimator::default();
        Self {
            capacity: estimator.get_capacity().into(),
            estimator: estimator.into(),
            queued_count: 0.into(),
            busy_shard_count: 0.into(),
            remaining_sample_count: 0.into(),
        }
    }
}

impl NodeQueue {
    /// Takes the share of the last 100 ms or more for which the core's thread was not idle.
    pub fn record_load(&self, busy_permille: u32) {
        let sample_count = match busy_permille >= SATURATED_PERMILLE_MIN {
            true => LIMITED_SAMPLE_COUNT,
            false => self.remaining_sample_count.load(Relaxed).saturating_sub(1),
        };
        self.remaining_sample_count.store(sample_count, Relaxed);
    }

    /// Returns the most that a shard which holds `shard_queued_count` transfers may hold. It always
    /// gets an equal share, so the queues of stalled shards cannot exclude it.
    pub(crate) fn get_shard_capacity(&self, shard_queued_count: u32) -> u32 {
        if self.remaining_sample_count.load(Relaxed) == 0 {
            return u32::MAX;
        }
        let capacity = self.capacity.load(Relaxed);
        let free_count = capacity.saturating_sub(self.queued_count.load(Relaxed));
        let shard_count = self.busy_shard_count.load(Relaxed) + u32::from(shard_queued_count == 0);
        (shard_queued_count + free_count).max(capacity / shard_count)
    }

    /// Returns the length of the node's queue with the added transfers.
    pub(crate) fn add_transfers(&self, transfer_count: u32, was_shard_empty: bool) -> u32 {
        self.busy_shard_count.fetch_add(was_shard_empty.into(), Relaxed);
        self.queued_count.fetch_add(transfer_count, Relaxed) + transfer_count
    }

    pub(crate) fn remove_transfers(&self, transfer_count: u32, is_shard_empty: bool) {
        self.busy_shard_count.fetch_sub(is_shard_empty.into(), Relaxed);
        self.queued_count.fetch_sub(transfer_count, Relaxed);
    }

    /// Records that the last of the node's `queued_count` transfers was answered after `delay`.
    pub(crate) fn record_sample(&self, queued_count: u32, delay: Duration, now: Duration) {
        let mut estimator = self.estimator.lock().expect("the estimator does not panic");
        estimator.record_sample(queued_count, delay, now);
        self.capacity.store(estimator.get_capacity(), Relaxed);
    }
}

#[cfg(test)]
mod tests;
