//! Checks each auction's fee against the bids that clients sent and the destination's base fees.

use std::collections::{BTreeMap, BTreeSet};

use bursa_ledger::RequestId;
use bursa_protocol::{
    Amount, Event, HoldAction, LedgerOperation, RecordKind, ShardId, Transfer, TransferResult,
    TransferUpdates, have_same_asset,
};

use super::Checker;
use super::assets::get_fee_ceiling;
use crate::violation::{Verdict, require};

/// A source may charge a base fee for this long, and those before a recovery were not observed.
const RECOVERY_BLOCKS: u64 = 5;

#[derive(Default)]
pub struct FeeChecker {
    /// The attempts that may still wait, by shard, request and index.
    bids: BTreeMap<BidKey, Bid>,
    base_fees: BTreeSet<(ShardId, Amount)>,
    /// The first winner of each auction that only a bid explains, with the bids that may still prove
    /// to have lost it.
    unproven_auctions: Vec<(Event, BTreeSet<BidKey>)>,
}

type BidKey = (ShardId, RequestId, u32);

struct Bid {
    transfer: Transfer,
    /// Its row has neither the payee nor the funds.
    is_capture: bool,
    is_seizure: bool,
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
                let details = operation.get_details().get(index as usize);
                let is_seizure = details.is_some_and(|details| details.is_seizure);
                self.bids.insert((shard, request, index), Bid { transfer, is_capture, is_seizure });
            }
        }
    }

    /// Checks that a bid which has set a price is refused.
    pub fn check_results(
        &mut self,
        shard: ShardId,
        request: RequestId,
        updates: &TransferUpdates,
    ) -> Verdict {
        for &(index, result) in &updates.results {
            let key = (shard, request, index);
            if matches!(result, TransferResult::Unknown { .. }) {
                continue;
            }
            self.bids.remove(&key);
            if matches!(result, TransferResult::RetryLater { .. }) {
                self.unproven_auctions.retain(|(_, bids)| !bids.contains(&key));
            }
            for (winner, bids) in &mut self.unproven_auctions {
                bids.remove(&key);
                require!(!bids.is_empty(), "fees", "no bid that explains {winner:?} was refused");
            }
        }
        Ok(())
    }

    pub fn record_base_fee(&mut self, shard: ShardId, base_fee: Amount) {
        self.base_fees.insert((shard, base_fee));
    }
}

/// Returns the lowest and the highest price whose fraction of `first_ceiling` rounds up to the fee of
/// each of the `winners`.
fn find_prices(first_ceiling: Amount, winners: &[&Event]) -> Option<(Amount, Amount)> {
    let (mut lowest, mut highest) = (0, Amount::MAX);
    for Event { record, .. } in winners {
        let ceiling = get_fee_ceiling(first_ceiling, record.from);
        lowest = lowest.max((record.fee - 1) * first_ceiling / ceiling + 1);
        highest = highest.min(record.fee * first_ceiling / ceiling);
    }
    (lowest <= highest).then_some((lowest, highest))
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
        for (&(destination, height), winners) in &auctions {
            let ceilings = self.model.settings.list_fee_ceilings(shard, height);
            let prices = Vec::from_iter(
                ceilings.filter_map(|ceiling| Some((ceiling, find_prices(ceiling, winners)?))),
            );
            require!(!prices.is_empty(), "fees", "{winners:?} won one auction at several prices");
            let is_base_fee = prices.iter().any(|&(_, (lowest, highest))| {
                let range = (destination, lowest)..=(destination, highest);
                self.fees.base_fees.range(range).next().is_some()
            });
            let first = winners[0];
            if !is_base_fee {
                let explains_fee = |bid: &Bid| {
                    prices.iter().any(|&(ceiling, (lowest, _))| {
                        let fee = (lowest * get_fee_ceiling(ceiling, bid.transfer.from))
                            .div_ceil(ceiling);
                        self.can_set_price(bid, fee, destination, winners)
                    })
                };
                let bids = self.fees.bids.range((shard, 0, 0)..(shard + 1, 0, 0));
                let bids =
                    BTreeSet::from_iter(bids.filter(|it| explains_fee(it.1)).map(|it| *it.0));
                require!(
                    !bids.is_empty(),
                    "fees",
                    "neither a base fee nor a distinct, live and funded bid explains the fee of {first:?}"
                );
                self.fees.unproven_auctions.push((*first, bids));
                self.counters.add("checks/auctions priced by a bid", 1);
            }
            let is_mixed =
                winners.iter().any(|it| !have_same_asset(it.record.from, first.record.from));
            self.counters.add("paths/auctions won in several assets", is_mixed.into());
        }
        self.counters.add("checks/auctions", auctions.len() as u64);
        Ok(())
    }

    /// `fee` is the price in the asset of `bid`.
    fn can_set_price(
        &self,
        bid: &Bid,
        fee: Amount,
        destination: ShardId,
        winners: &[&Event],
    ) -> bool {
        let Transfer { id, from, to, amount, max_fee } = bid.transfer;
        let last = winners[winners.len() - 1];
        if bid.is_capture {
            return fee <= max_fee
                && !winners.iter().any(|it| (it.record.from, it.record.id) == (from, id));
        }
        // It must be payable besides its payer's winners.
        let payer = self.model.get_account_at(from, last.index as usize + 1);
        fee <= max_fee
            && self.model.get_shard(to) == destination
            && self.model.get_settling_event((from, id)).is_none_or(|it| it.index > last.index)
            && payer.is_some_and(|payer| payer.get_available() >= amount.saturating_add(fee))
            && (bid.is_seizure || self.may_spend_after(last, from, amount))
    }
}
