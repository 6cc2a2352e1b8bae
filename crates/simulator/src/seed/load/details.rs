//! Draws transfers with references, refunds and splits, and their resends, cancels and lookups.

use std::time::Duration;

use bursa_protocol::{
    DetailedTransfer, HistoryQuery, LEG_COUNT_MAX, LedgerOperation, Leg, Operation, Reference,
    ShardId, Transfer, TransferId, Wait, get_shard,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{Load, TransactionLoad};
use crate::harness::{Harness, create_detailed_operation};
use crate::seed::pick;

impl Load {
    /// Half of the runs have details. The others keep the load of plain transfers alone.
    pub fn with_details(self, seed: u64) -> Self {
        let transactions = TransactionLoad::new(self.config, seed);
        Self { has_details: seed % 4 >= 2, transactions, ..self }
    }

    pub(super) fn draw_detailed_operation(&mut self, shard: ShardId) -> (ShardId, Operation) {
        let recent_count = pick(&mut self.rng, &[2, 16, usize::MAX]);
        let recent = &self.detailed[self.detailed.len().saturating_sub(recent_count)..];
        let batch = match (self.rng.random_range(0..12), recent.choose(&mut self.rng).cloned()) {
            (0..3, Some(earlier)) => vec![self.draw_detailed_variant(earlier)],
            (3, Some(DetailedTransfer { transfer: Transfer { from, id, .. }, .. })) => {
                let operation = match self.rng.random_range(0..3) {
                    0 => Operation::Ledger(LedgerOperation::Cancel { from, id }),
                    1 => Operation::History(HistoryQuery::GetTransfer { from, id }),
                    _ => Operation::History(HistoryQuery::GetLegs { from, id }),
                };
                return (get_shard(from, self.config.shard_count), operation);
            }
            (4..8, earlier) => self.draw_refunds(earlier),
            _ => {
                let length = self.rng.random_range(1..=self.batch_length_max.min(4));
                let mut batch = Vec::from_iter((0..length).map(|_| self.draw_payment(shard)));
                if self.rng.random_ratio(1, 8) {
                    batch.push(self.draw_detailed_variant(batch[0].clone()));
                }
                batch
            }
        };
        let wait = pick(&mut self.rng, &[Wait::Saved, Wait::Credited]);
        (
            get_shard(batch[0].transfer.from, self.config.shard_count),
            create_detailed_operation(batch, wait),
        )
    }

    /// Returns a resend of each detailed transfer whose id has its final result.
    pub(super) fn create_detailed_replays(&self, harness: &Harness) -> Vec<(ShardId, Operation)> {
        let model = &harness.checker.model;
        let is_settled = |it: &&DetailedTransfer| {
            let key = (it.transfer.from, it.transfer.id);
            model.get_settling_event(key).is_some() && !model.get_legs(key).contains(&None)
        };
        let create_replay = |shard| {
            let own = self.detailed.iter().filter(|it| model.get_shard(it.transfer.from) == shard);
            let batch = Vec::from_iter(own.filter(is_settled).cloned());
            (!batch.is_empty()).then(|| (shard, create_detailed_operation(batch, Wait::Credited)))
        };
        (0..self.config.shard_count).filter_map(create_replay).collect()
    }

    /// A recovery may have lost some legs of the latest splits.
    pub(super) fn schedule_split_resends(&mut self) {
        for split in self.detailed.iter().rev().filter(|it| it.details.legs.len() > 1).take(64) {
            let shard = get_shard(split.transfer.from, self.config.shard_count);
            let operation = create_detailed_operation(vec![split.clone()], Wait::Credited);
            self.scheduled.push(Duration::ZERO, (shard, operation));
        }
    }

    /// Returns a transfer whose id no plain request will use.
    fn draw_separate_transfer(&mut self, shard: ShardId) -> Transfer {
        let transfer = self.draw_transfer(shard);
        self.transfers.pop();
        let (id_high, _) = transfer.id.as_u64_pair();
        Transfer { id: TransferId::from_u64_pair(id_high, self.rng.random()), ..transfer }
    }

    fn draw_reference(&mut self) -> Option<Reference> {
        "é".repeat(pick(&mut self.rng, &[0, 1, 5, 32])).parse().ok()
    }

    /// Returns a transfer with a reference, a seizure or a split.
    fn draw_payment(&mut self, shard: ShardId) -> DetailedTransfer {
        let transfer @ Transfer { id, from, max_fee, .. } = self.draw_separate_transfer(shard);
        let leg_count = pick(&mut self.rng, &[0, 0, 1, 2, 2, 3, 5, LEG_COUNT_MAX as u64]);
        // Distinct amounts let the recovery checker tell the legs apart. Odd ones are for variants.
        let draw_leg = |index| {
            let Transfer { to, amount, .. } = self.draw_separate_transfer(shard);
            let to = if to == from && leg_count > 3 { transfer.to } else { to };
            Leg {
                to,
                amount: if index > 0 || (1..100).contains(&amount) {
                    2 + 2 * index
                } else {
                    amount
                },
            }
        };
        let split =
            DetailedTransfer::from_legs(id, from, (0..leg_count).map(draw_leg).collect(), max_fee);
        let mut payment =
            split.unwrap_or_else(|| transfer.into()).with_reference(self.draw_reference());
        if let Some(assets) = &mut self.assets {
            payment = assets.draw_seizure(payment);
        }
        self.detailed.push(payment.clone());
        payment
    }

    /// Returns refunds of a plain transfer, a hold or `earlier`, or more of what that refunds.
    fn draw_refunds(&mut self, earlier: Option<DetailedTransfer>) -> Vec<DetailedTransfer> {
        let original = match earlier.filter(|_| self.rng.random_ratio(2, 3)) {
            None => self.draw_earlier_transfer(),
            Some(DetailedTransfer { transfer, details }) => {
                match (details.refund_of, details.legs.choose(&mut self.rng)) {
                    (Some(id), _) => {
                        Transfer { id, from: transfer.to, to: transfer.from, ..transfer }
                    }
                    (_, Some(&Leg { to, amount })) => Transfer { to, amount, ..transfer },
                    _ => transfer,
                }
            }
        };
        // A shard's first account must stay able to pay for the probes.
        if original.to < self.config.shard_count.into() {
            return vec![self.draw_payment(0)];
        }
        let count = self.rng.random_range(1..=3);
        let draw_refund = |_| {
            let amount = (original.amount / pick(&mut self.rng, &[1, 2, 3, 8])).max(1);
            let refund = Transfer {
                from: original.to,
                to: original.from,
                amount,
                ..self.draw_separate_transfer(0)
            };
            DetailedTransfer::from(refund)
                .with_refund_of(Some(original.id))
                .with_reference(self.draw_reference())
        };
        let refunds = Vec::from_iter((0..count).map(draw_refund));
        self.detailed.extend(refunds.iter().cloned());
        refunds
    }

    /// Returns the transfer again: unchanged, with another bid, or in conflict.
    fn draw_detailed_variant(&mut self, mut variant: DetailedTransfer) -> DetailedTransfer {
        let DetailedTransfer { transfer, details } = &mut variant;
        match self.rng.random_range(0..10) {
            0 => details.reference = self.draw_reference(),
            1 => details.refund_of = None,
            2 if transfer.amount < 1 << 32 => {
                transfer.amount += 1;
                details.legs.last_mut().into_iter().for_each(|leg| leg.amount += 1);
            }
            3 | 4 => transfer.max_fee = self.rng.random_range(0..100),
            _ => {}
        }
        variant
    }
}
