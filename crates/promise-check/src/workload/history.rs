//! A client that fills history segments, and resends transfers that only those segments hold.

use rand::seq::IndexedRandom;

use super::{Client, Workload, generate_id};
use crate::record::{ShardIndex, Transfer};

pub const HISTORY_SHARD: ShardIndex = 0;
/// The events in one segment of history.
pub const SEGMENT_LENGTH: usize = 131_072;
const BULK_BATCH_SIZE: usize = 1000;
const RESEND_BATCH_SIZE: usize = 16;

impl Workload {
    /// Local transfers, which no quota limits.
    pub fn build_bulk_batch(&self) -> Vec<Transfer> {
        let [_, from, to, ..] = self.accounts[HISTORY_SHARD];
        let build_transfer = |_| Transfer { id: generate_id(), from, to, amount: 1, max_fee: 0 };
        (0..BULK_BATCH_SIZE).map(build_transfer).collect()
    }
}

impl Client<'_, '_> {
    /// Keeps segments being sealed, indexed and archived during the faults.
    pub(super) fn extend_history(&mut self) {
        self.session.send_transfers(&self.workload.build_bulk_batch(), "saved");
    }

    pub(super) fn resend_history(&mut self) {
        let history = &self.workload.history;
        let batch: Vec<_> =
            history.choose_multiple(&mut self.rng, RESEND_BATCH_SIZE).copied().collect();
        self.session.look_up_transfer(batch[0].key());
        self.session.send_transfers(&batch, "saved");
    }
}
