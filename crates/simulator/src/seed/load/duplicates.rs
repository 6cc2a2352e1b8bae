//! Delivers a second copy of some requests late, as TCP does after a partition.

use std::collections::BTreeSet;
use std::time::Duration;

use bursa_protocol::{LedgerOperation, Operation, ShardId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::Harness;
use crate::queue::EventQueue;
use crate::seed::pick;

/// A copy is neither copied nor resent. Otherwise a request that keeps failing would have more than
/// one successor on average, and the load would grow exponentially.
pub struct Duplicates {
    pub scheduled: EventQueue<(ShardId, Operation)>,
    open_call_ids: BTreeSet<u64>,
    /// Apart from the load's, so that the copies change no other draw.
    rng: StdRng,
}

impl Duplicates {
    pub fn new(seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(seed.rotate_left(32));
        Self { scheduled: EventQueue::default(), open_call_ids: BTreeSet::new(), rng }
    }

    /// Draws whether a copy of `operation` arrives, and how long after `now`.
    pub fn draw_copy(&mut self, shard: ShardId, operation: &Operation, now: Duration) {
        use LedgerOperation::{CloseAccount, SetFrozen};
        // Only a precondition protects these, and they are a small part of the load.
        let probability = match operation {
            Operation::Ledger(SetFrozen { .. } | CloseAccount { .. }) => 0.6,
            _ => 0.02,
        };
        if self.rng.random_bool(probability) {
            let delay_max = Duration::from_millis(pick(&mut self.rng, &[10, 1_000, 8_000]));
            let delay = self.rng.random_range(Duration::ZERO..delay_max);
            self.scheduled.push(now + delay, (shard, operation.clone()));
        }
    }

    pub fn send_due_copies(&mut self, harness: &mut Harness) {
        while let Some((_, (shard, operation))) = self.scheduled.pop_due(harness.get_time()) {
            self.open_call_ids.insert(harness.send(shard, operation));
        }
    }

    /// Returns whether `call_id` is that of a copy.
    pub fn complete_call(&mut self, call_id: u64) -> bool {
        self.open_call_ids.remove(&call_id)
    }
}
