//! The rules for references, refunds and splits. Totals are summed from the events on each use.

use bursa_protocol::{
    AccountId, Amount, Details, Event, Record, RecordKind, RejectReason, ShardId, TransferId,
};

use super::{Model, TransferKey, get_key};
use crate::violation::{Verdict, require};

impl Model {
    /// Returns the payments under `key`, oldest first.
    pub fn get_payments(&self, key: TransferKey) -> Vec<Event> {
        let events = self.get_events(self.get_shard(key.0)).iter().copied();
        events.filter(|it| is_payment(&it.record) && get_key(it) == key).collect()
    }

    /// Returns [`select_legs`] of the payments under `key`.
    pub fn get_legs(&self, key: TransferKey) -> Vec<Option<Event>> {
        select_legs(&self.get_payments(key))
    }

    /// Returns what `payer` has paid to `payee` under `id`.
    pub fn get_paid_amount(&self, (payer, id): TransferKey, payee: AccountId) -> Amount {
        let payments = self.get_payments((payer, id)).into_iter();
        payments.filter(|it| it.record.to == payee).map(|it| it.record.amount).sum()
    }

    /// Whether `event` is from before the end of its shard's latest recovery.
    pub fn is_imported(&self, event: &Event) -> bool {
        (event.index as usize)
            < self.shards[self.get_shard(event.record.from) as usize].imported_count
    }

    /// Checks the details of the next event of `shard`. Returns whether it is a further leg of a split.
    pub(super) fn check_detail_rules(&mut self, shard: ShardId, event: &Event) -> Verdict<bool> {
        let Event { record, details, .. } = event;
        let key = get_key(event);
        if let Some(last) = self.get_events(shard).last()
            && is_paid_leg(last)
            && !self.is_imported(last)
            && self.get_legs(get_key(last)).contains(&None)
        {
            let is_next_leg = is_paid_leg(event) && key == get_key(last);
            require!(is_next_leg, "splits", "{event:?} follows the partial split of {last:?}");
        }
        self.check_receipt_details(event)?;
        if let Some(id) = details.refund_of.filter(|_| is_payment(record)) {
            let remaining = self.get_refundable_amount(record, id);
            require!(
                record.amount <= remaining,
                "refunds",
                "{event:?} exceeds the remaining {remaining}"
            );
        }
        let Some(leg) = details.leg.filter(|_| is_payment(record)) else { return Ok(false) };
        let earlier = self.get_payments(key);
        let is_other_leg = |it: &Event| {
            it.details.get_memo() == details.get_memo()
                && it.details.leg.is_some_and(|other| {
                    other.count == leg.count && (other.index != leg.index || it.details.is_partial)
                })
        };
        require!(earlier.iter().all(is_other_leg), "P1", "{event:?} repeats one of {earlier:?}");
        Ok(!earlier.is_empty())
    }

    /// Returns whether the state justifies a rejection, unless the rules of a plain transfer decide that.
    pub(super) fn judge_detailed_rejection(
        &self,
        event: &Event,
        reason: RejectReason,
    ) -> Option<bool> {
        let Details { refund_of, leg, is_seizure, .. } = event.details;
        match reason {
            RejectReason::AccountFrozen | RejectReason::LimitExceeded if is_seizure => Some(false),
            RejectReason::RefundExceedsOriginal => Some(refund_of.is_some_and(|id| {
                event.record.amount > self.get_refundable_amount(&event.record, id)
            })),
            // These depend on what the client sent, and when.
            RejectReason::UnknownOriginal => Some(refund_of.is_some()),
            RejectReason::InvalidAmount
            | RejectReason::SameAccount
            | RejectReason::AssetMismatch => leg.map(|_| true),
            _ => None,
        }
    }

    fn check_receipt_details(&mut self, &Event { record, details, .. }: &Event) -> Verdict {
        let receipt = (self.get_shard(record.from), self.get_shard(record.to), record.sequence);
        if record.kind == RecordKind::Debit && !details.is_empty() {
            self.receipt_details.insert(receipt, details);
        } else if record.kind == RecordKind::Credit {
            let expected = self.receipt_details.remove(&receipt).unwrap_or_default();
            require!(
                details == expected,
                "P1",
                "{record:?} has {details:?}, but its debit has {expected:?}"
            );
        }
        Ok(())
    }

    fn get_refundable_amount(&self, refund: &Record, id: TransferId) -> Amount {
        let is_refund = |Event { record, details, .. }: &&Event| {
            is_payment(record)
                && (record.from, record.to, details.refund_of) == (refund.from, refund.to, Some(id))
        };
        let refunds = self.get_events(self.get_shard(refund.from)).iter().filter(is_refund);
        let refunded = refunds.map(|event| event.record.amount).sum();
        self.get_paid_amount((refund.to, id), refund.from).saturating_sub(refunded)
    }
}

/// If the first of `payments` is of a leg, returns those of each leg up to its last source, or else
/// followed by `None`.
pub fn select_legs(payments: &[Event]) -> Vec<Option<Event>> {
    let count = payments.first().and_then(|first| first.details.leg).map_or(0, |leg| leg.count);
    let mut selected = Vec::new();
    for index in 0..count {
        let is_of_leg = |it: &&Event| {
            it.details.leg.is_some_and(|leg| (leg.index, leg.count) == (index, count))
        };
        for event in payments.iter().filter(is_of_leg).copied().map(Some).chain([None]) {
            selected.push(event);
            if event.is_some_and(|event| !event.details.is_partial) {
                break;
            }
        }
    }
    selected
}

fn is_payment(record: &Record) -> bool {
    matches!(record.kind, RecordKind::Local | RecordKind::Debit)
}

fn is_paid_leg(event: &Event) -> bool {
    event.details.leg.is_some() && is_payment(&event.record)
}
