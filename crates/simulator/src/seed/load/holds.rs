//! Draws holds, and endings that race with each other, with expiry and with the hold itself.

use std::time::Duration;

use bursa_protocol::{
    Capture, HistoryQuery, Hold, HoldAction, LedgerOperation, Operation, ShardId, Transfer, Wait,
    create_void_row, get_shard, is_system_account,
};
use rand::Rng;

use super::Load;
use crate::harness::create_transfer_operation;
use crate::seed::pick;

/// Whether the run of `seed` has holds. The other runs keep the load of plain transfers alone.
pub const fn has_holds(seed: u64) -> bool {
    seed % 4 == 3
}

impl Load {
    pub(super) fn schedule_hold_operation(&mut self, shard: ShardId, now: Duration) {
        if self.rng.random_ratio(1, 4) {
            // It is a hold or a transfer, of any age.
            let row = self.draw_earlier_transfer();
            return self.schedule_follow_ups(&[row], now);
        }
        let length = self.rng.random_range(1..=self.batch_length_max);
        let mut rows = Vec::from_iter((0..length).map(|_| self.draw_transfer(shard)));
        rows.retain(is_ordinary);
        let operation = self.draw_creation(&rows);
        self.scheduled.push(now, (shard, operation));
        self.schedule_follow_ups(&rows, now);
    }

    /// `rows` have payers on one shard.
    fn schedule_follow_ups(&mut self, rows: &[Transfer], now: Duration) {
        let Some(&first @ Transfer { from, id, .. }) = rows.first().filter(|it| is_ordinary(it))
        else {
            return;
        };
        let delay = Duration::from_millis(pick(&mut self.rng, &[0, 30, 300, 300, 1_000]));
        for _ in 0..self.rng.random_range(1..=4) {
            let operation = match self.rng.random_range(0..12) {
                0..5 => {
                    let captures = rows.iter().map(|row| self.draw_capture(row)).collect();
                    self.draw_operation(HoldAction::Capture, captures)
                }
                5 | 6 => {
                    let voids = rows.iter().map(|row| create_void_row(row.from, row.id));
                    self.draw_operation(HoldAction::Void, voids.collect())
                }
                7 => {
                    let variant = self.draw_variant(first);
                    self.draw_creation(&[variant])
                }
                8 => create_transfer_operation(vec![first], Wait::Saved),
                9 => Operation::Ledger(LedgerOperation::Cancel { from, id }),
                _ => Operation::History(HistoryQuery::GetHold { from, id }),
            };
            let jitter = Duration::from_millis(pick(&mut self.rng, &[0, 0, 5, 200]));
            let shard = get_shard(from, self.config.shard_count);
            self.scheduled.push(now + delay + jitter, (shard, operation));
        }
    }

    fn draw_creation(&mut self, transfers: &[Transfer]) -> Operation {
        let create_row = |&Transfer { id, from, to, amount, .. }: &Transfer| {
            let expires_in_ms = pick(&mut self.rng, &[1, 300, 1_000, 3_000, 3_600_000]);
            Hold { id, from, to, amount, expires_in_ms }.to_row()
        };
        let rows = transfers.iter().map(create_row).collect();
        self.draw_operation(HoldAction::Create, rows)
    }

    fn draw_capture(&mut self, &Transfer { id, from, amount, max_fee, .. }: &Transfer) -> Transfer {
        let amounts = [amount, amount / 2, amount / 2, amount.saturating_add(1)];
        let amount = self.rng.random_bool(0.6).then(|| pick(&mut self.rng, &amounts));
        Capture { id, from, amount, max_fee }.to_row()
    }

    fn draw_operation(&mut self, action: HoldAction, rows: Vec<Transfer>) -> Operation {
        let wait = pick(&mut self.rng, &[Wait::Saved, Wait::Credited]);
        Operation::Ledger(LedgerOperation::Hold { action, rows, wait })
    }
}

fn is_ordinary(transfer: &Transfer) -> bool {
    !is_system_account(transfer.from) && !is_system_account(transfer.to)
}
