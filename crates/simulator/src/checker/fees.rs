//! Checks each auction's fee against the bids that clients sent and the destination's base fees.

use std::collections::{BTreeMap, BTreeSet};

use bursa_ledger::RequestId;
use bursa_protocol::{
    Amount, Event, HoldAction, LedgerOperation, RecordKind, ShardId, Transfer, TransferResult,
    TransferUpdates,
};

use super::Checker;
use crate::violation::{Verdict, require};

/// A source may charge a base fee for this long, and those before a recovery were not observed.
const RECOVERY_BLOCKS: u64 = 5;

#[derive(Default)]
pub struct FeeChecker {
    /// The attempts that may still wait, by shard, request and index.
    bids: BTreeMap<(ShardId, RequestId, u32), Bid>,
    base_fees: BTreeSet<(ShardId, Amount)>,
}

struct Bid {
    transfer: Transfer,
    /// Its row has neither the payee nor the funds.
    is_capture: bool,
}

impl FeeChecker {
    pub fn record_bids(&mut self, shard: ShardId, request: RequestId, operation: &LedgerOperation) {
        let is_capture = match operation.get_hold_action() {
            Some(HoldAction::Capture) => true,
            Some(_) => return,
            None => false,
        };
        for (index, &transfer) in (0..).zip(operation.get_transfers().unwrap_or_default()) {
            if transfer.max_fee > 0 {
                self.bids.insert((shard, request, index), Bid { transfer, is_capture });
            }
        }
    }

    pub fn record_results(
        &mut self,
        shard: ShardId,
        request: RequestId,
        updates: &TransferUpdates,
    ) {
        for &(index, result) in &updates.results {
            if !matches!(result, TransferResult::Unknown { .. }) {
                self.bids.remove(&(shard, request, index));
            }
        }
    }

    pub fn record_base_fee(&mut self, shard: ShardId, base_fee: Amount) {
        self.base_fees.insert((shard, base_fee));
    }
}

impl Checker {
    /// Checks the auctions among the events of `shard` from `first_index` on, which are whole entries.
    pub(super) fn check_fees(&mut self, shard: ShardId, first_index: usize) -> Verdict {
        let first_height = match self.model.get_first_regular_height(shard) {
            0 => 0,
            height => height + RECOVERY_BLOCKS,
        };
        let mut auctions = BTreeMap::<_, Vec<&Event>>::new();
        for event @ Event { record, stamp, details, .. } in
            &self.model.get_events(shard)[first_index..]
        {
            // A split enters no auction.
            if record.kind == RecordKind::Debit
                && record.fee > 0
                && details.leg.is_none()
                && stamp.height >= first_height
            {
                auctions
                    .entry((self.model.get_shard(record.to), stamp.height))
                    .or_default()
                    .push(event);
            }
        }
        for (&(destination, _), winners) in &auctions {
            let (first, fee) = (winners[0], winners[0].record.fee);
            let other = winners.iter().find(|winner| winner.record.fee != fee);
            require!(other.is_none(), "fees", "{first:?} and {other:?} won one auction");
            let mut bids = self.fees.bids.range((shard, 0, 0)..(shard + 1, 0, 0));
            require!(
                self.fees.base_fees.contains(&(destination, fee))
                    || bids.any(|(_, bid)| self.can_set_price(bid, destination, winners)),
                "fees",
                "neither a base fee nor a distinct, live and funded bid explains the fee of {first:?}"
            );
        }
        self.counters.add("checks/auctions", auctions.len() as u64);
        Ok(())
    }

    fn can_set_price(&self, bid: &Bid, destination: ShardId, winners: &[&Event]) -> bool {
        let Transfer { id, from, to, amount, max_fee } = bid.transfer;
        let (first, last) = (winners[0], winners[winners.len() - 1]);
        let fee = first.record.fee;
        if bid.is_capture {
            return fee <= max_fee
                && !winners.iter().any(|it| (it.record.from, it.record.id) == (from, id));
        }
        let payer = self.model.get_account_at(from, first.index as usize);
        fee <= max_fee
            && self.model.get_shard(to) == destination
            && self.model.get_settling_event((from, id)).is_none_or(|it| it.index > last.index)
            && payer.is_some_and(|payer| payer.get_available() >= amount.saturating_add(fee))
    }
}
