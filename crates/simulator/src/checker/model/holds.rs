//! The model's holds: each reserves available funds, and ends at most once.

use bursa_protocol::{
    Amount, Event, HoldState, Record, RecordKind, SUPPLY_MAX, ShardId, have_same_asset,
};

use super::{Model, TransferKey};
use crate::violation::{Verdict, require};

#[derive(Clone, Copy, Debug)]
pub struct HoldEvents {
    pub creation: Event,
    pub ending: Option<Event>,
    pub payment: Option<Event>,
}

impl HoldEvents {
    /// Returns the state at `version` of the payer's shard, if the hold existed.
    pub fn get_state_at(&self, version: usize) -> Option<HoldState> {
        let mut events = [self.payment, self.ending, Some(self.creation)].into_iter().flatten();
        match events.find(|event| (event.index as usize) < version)?.record.kind {
            RecordKind::Hold(state) => Some(state),
            _ => Some(HoldState::Captured),
        }
    }

    pub fn get_state(&self) -> HoldState {
        self.get_state_at(usize::MAX).expect("the hold was created")
    }
}

/// Returns what the hold that `payment` captures has left, if `events` end with that hold's ending and
/// the earlier legs.
pub fn get_captured_funds(events: &[Event], payment: &Record) -> Amount {
    let records = events.iter().rev().map(|event| event.record);
    let mut spent_amount = 0;
    for record in records.take_while(|it| (it.from, it.id) == (payment.from, payment.id)) {
        match record.kind {
            RecordKind::Hold(HoldState::Captured) => {
                return record.amount.saturating_sub(spent_amount);
            }
            _ => spent_amount += record.amount + record.fee,
        }
    }
    0
}

impl Model {
    pub fn get_hold(&self, key: TransferKey) -> Option<HoldEvents> {
        self.holds.get(&key).copied()
    }

    /// Checks what the rules of holds say of an event, the next one of `shard`. Returns whether it
    /// continues an existing hold, and so may reuse its id.
    pub(super) fn check_hold_rules(
        &self,
        shard: ShardId,
        Event { record, details, .. }: &Event,
    ) -> Verdict<bool> {
        let Record { id, from, to, amount, fee, sequence, .. } = *record;
        if let Some(Event { record: capture, .. }) = self.get_events(shard).last()
            && capture.kind == RecordKind::Hold(HoldState::Captured)
        {
            let is_its_payment = record.kind.debits_payer()
                && (id, from) == (capture.id, capture.from)
                && (to == capture.to || details.leg.is_some())
                && amount <= capture.amount;
            require!(is_its_payment, "holds", "{record:?} follows {capture:?}");
            return Ok(true);
        }
        let RecordKind::Hold(state) = record.kind else { return Ok(false) };
        require!((fee, sequence) == (0, 0), "holds", "{record:?} has a fee or a sequence");
        if state == HoldState::Held {
            let payer = self.get_account(from);
            let is_valid = from != to
                && have_same_asset(from, to)
                && (1..=SUPPLY_MAX).contains(&amount)
                && self.get_account(to).is_some()
                && payer.is_some_and(|payer| !payer.frozen && payer.get_available() >= amount);
            require!(is_valid, "P3", "{record:?} reserves funds of {payer:?}");
            return Ok(false);
        }
        let hold = self.get_hold((from, id));
        let is_open = hold.is_some_and(|hold| {
            hold.ending.is_none() && Record { kind: record.kind, ..hold.creation.record } == *record
        });
        require!(is_open, "holds", "{record:?} ends {hold:?}");
        Ok(true)
    }

    /// Records `event` if it belongs to a hold.
    pub(super) fn track_hold(&mut self, shard: ShardId, event: Event) -> Verdict {
        let Record { kind, id, from, amount, .. } = event.record;
        if kind == RecordKind::Hold(HoldState::Held) {
            let hold = HoldEvents { creation: event, ending: None, payment: None };
            self.holds.insert((from, id), hold);
            return self.update_account(shard, from, |state| state.held += amount);
        }
        let Some(hold) = self.holds.get_mut(&(from, id)) else { return Ok(()) };
        if kind.debits_payer() && hold.payment.is_none() {
            hold.payment = Some(event);
        } else if kind.is_hold() {
            hold.ending = Some(event);
            self.update_account(shard, from, |state| state.held -= amount)?;
        } else {
            return Ok(());
        }
        self.settled.insert((from, id), event.index as usize);
        Ok(())
    }
}
