//! The records of a split: one per leg, all under the split's id and in one entry.

use bursa_protocol::*;

use super::{Attempt, Decisions, PrefetchedId, PrefetchedIds};
use crate::injected_bugs::{InjectedBug, is_injected};

/// A leg that has no record yet.
#[derive(Clone, Copy, Debug)]
pub struct UnpaidLeg {
    pub transfer: Transfer,
    pub destination: ShardId,
    index: u8,
    /// Set by admission, for a cross-shard leg.
    pub fee: Amount,
    pub sequence: u64,
}

/// What the records of a split's id say of it.
pub(super) enum SplitState {
    Answered,
    /// A recovery has restored only some legs, so the resend pays the others.
    Incomplete,
    /// No leg is paid with these fields.
    Unmatched,
}

impl Decisions<'_> {
    /// Whether the attempt that is being decided is a split.
    pub fn is_split(&self) -> bool {
        self.details.is_some_and(|details| details.leg.is_some())
    }

    pub fn get_paid_legs(&self) -> &[DetailedRecord] {
        &self.paid_legs
    }

    /// Like [`Self::deduplicate_attempts`]. Each split brings the legs that were paid when it arrived,
    /// since the id index may not reach back to them.
    pub fn deduplicate_splits(
        &mut self,
        splits: &[(Attempt, &[DetailedRecord])],
        decide: impl FnMut(&mut Self, usize),
    ) {
        let first_event =
            self.requests.get_first_event(splits.iter().map(|(attempt, _)| attempt.slot));
        let found = splits.iter().enumerate().flat_map(|(index, (_, paid_legs))| {
            paid_legs.iter().map(move |&leg| (index, PrefetchedId::Settled(leg)))
        });
        let prefetched = PrefetchedIds { first_event, found: found.collect() };
        let transfers = Vec::from_iter(splits.iter().map(|(attempt, _)| attempt.transfer));
        self.deduplicate_prefetched(&transfers, &prefetched, |index| splits[index].0.slot, decide);
    }

    pub fn get_unpaid_legs(&self, attempt: &Attempt) -> Vec<UnpaidLeg> {
        let legs = (0..).zip(self.requests.get_legs(attempt.slot));
        legs.filter(|&(index, _)| {
            !self.paid_legs.iter().any(|paid| get_leg_index(paid) == Some(index))
        })
        .map(|(index, &Leg { to, amount })| UnpaidLeg {
            transfer: Transfer { to, amount, ..attempt.transfer },
            destination: self.get_shard(to),
            index,
            fee: 0,
            sequence: 0,
        })
        .collect()
    }

    /// Debits `legs`, whose amounts and fees the payer can fund together.
    pub fn save_split(&mut self, attempt: &Attempt, legs: &[UnpaidLeg]) {
        let mut records = std::mem::take(&mut self.paid_legs);
        let mut details = self.details.expect("a split has details");
        let is_last_skipped = is_injected(InjectedBug::PartialSplit)
            && legs.len() > 1
            && legs[legs.len() - 1].destination == self.ledger.shard;
        for (position, leg) in legs.iter().enumerate() {
            details.leg = details.leg.map(|first| LegPosition { index: leg.index, ..first });
            self.details = Some(details);
            let is_local = leg.destination == self.ledger.shard;
            let kind = if is_local { RecordKind::Local } else { RecordKind::Debit };
            let Transfer { id, from, to, amount, .. } = leg.transfer;
            let record =
                Record { kind, id, from, to, amount, fee: leg.fee, sequence: leg.sequence };
            if !is_last_skipped || position + 1 < legs.len() {
                let funds = self.check_funds(&leg.transfer).expect("the total is funded");
                self.push_payment(&leg.transfer, kind, leg.fee, leg.sequence, funds);
            }
            records.push(DetailedRecord { record, details });
        }
        self.report_split(attempt, &records, false);
    }

    /// Answers a split whose legs are all among `found`, or leaves the paid ones in `paid_legs`.
    pub(super) fn match_split(&mut self, attempt: &Attempt, found: &[PrefetchedId]) -> SplitState {
        let details = self.requests.get_details(attempt.slot).expect("a split has details");
        let (mut paid, mut has_other_payment, mut is_unreadable) = (Vec::new(), false, false);
        for found in found {
            let PrefetchedId::Settled(settled @ DetailedRecord { record, .. }) = found else {
                is_unreadable = true;
                continue;
            };
            let is_leg = get_leg_index(settled).map(usize::from).is_some_and(|index| {
                details.legs.get(index) == Some(&Leg { to: record.to, amount: record.amount })
                    && settled.details == details.get_record_details(index)
            });
            if !is_leg {
                has_other_payment |= !record.is_rejection();
            } else if !paid.iter().any(|other| get_leg_index(other) == get_leg_index(settled)) {
                paid.push(*settled);
            }
        }
        if paid.len() == details.legs.len() {
            self.report_split(attempt, &paid, true);
            SplitState::Answered
        } else if paid.is_empty() || has_other_payment {
            SplitState::Unmatched
        } else if is_unreadable || !self.ledger.has_recovered() {
            self.report_unknown(attempt);
            SplitState::Answered
        } else {
            self.paid_legs = paid;
            SplitState::Incomplete
        }
    }

    fn report_split(&mut self, attempt: &Attempt, legs: &[DetailedRecord], replayed: bool) {
        let is_uncredited = |record: &&Record| {
            matches!(self.ledger.get_result(record, false), TransferResult::Saved { .. })
        };
        let uncredited = legs.iter().map(|leg| &leg.record).filter(is_uncredited);
        let receipts = Vec::from_iter(uncredited.map(|it| (self.get_shard(it.to), it.sequence)));
        let result = self.ledger.get_combined_result(legs, replayed);
        self.requests.report_split_result(attempt.slot, result, &receipts);
    }
}

/// Returns the position of a paid leg.
fn get_leg_index(settled: &DetailedRecord) -> Option<u8> {
    settled.details.leg.filter(|_| !settled.record.is_rejection()).map(|leg| leg.index)
}
