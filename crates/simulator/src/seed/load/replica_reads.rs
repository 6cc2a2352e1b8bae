//! Draws the batches of reads that gateways send to any replica.

use std::time::Duration;

use bursa_protocol::{
    HistoryQuery, LedgerOperation, Operation, ShardId, TransferResult, get_shard,
};
use rand::Rng;

use super::Load;
use crate::harness::{Call, Harness};
use crate::seed::pick;

impl Load {
    /// Reads what a client has just been told, since a stale replica is most likely to lack that.
    pub(super) fn schedule_follow_up_reads(&mut self, call: &Call, now: Duration) {
        let Operation::Ledger(LedgerOperation::Transfer { transfers, .. }) = &call.operation else {
            return;
        };
        let is_paid = |result| {
            matches!(result, Some(TransferResult::Saved { .. } | TransferResult::Credited { .. }))
        };
        let mut paid = transfers.iter().zip(call.get_results()).filter(|&(_, it)| is_paid(it));
        let Some((transfer, _)) = paid.next_back().filter(|_| self.rng.random()) else { return };
        let (from, id, payee) = (transfer.from, transfer.id, transfer.to);
        let get_account = |account| {
            let operation = LedgerOperation::GetAccounts { accounts: vec![account] };
            (get_shard(account, self.config.shard_count), Operation::Ledger(operation))
        };
        let status = (call.shard, Operation::History(HistoryQuery::GetTransfer { from, id }));
        let reads = vec![status, get_account(from), get_account(payee)];
        let delay = Duration::from_millis(pick(&mut self.rng, &[0, 0, 0, 30, 1000]));
        self.read_batches.push(now + delay, reads);
    }

    pub(super) fn schedule_read_batch(&mut self, now: Duration) {
        let mut reads = Vec::<(ShardId, Operation)>::new();
        for _ in 0..self.rng.random_range(1..6) {
            let shard = self.rng.random_range(0..self.config.shard_count);
            reads.push(match self.rng.random() {
                true => self.draw_history_read(shard),
                false => (shard, Operation::Ledger(self.draw_ledger_read(shard))),
            });
        }
        reads.retain(|(_, operation)| operation.is_replica_read());
        if !reads.is_empty() {
            self.read_batches.push(now, reads);
        }
    }

    /// The node has a replica for the first read, and perhaps for the others.
    pub(super) fn send_due_read_batches(&mut self, harness: &mut Harness) {
        while let Some((_, reads)) = self.read_batches.pop_due(harness.get_time()) {
            let node = pick(&mut self.rng, harness.cluster.get_map().get_replica_nodes(reads[0].0));
            harness.send_reads(node, reads);
        }
    }
}
