//! Matches the events and the results of holds against what clients sent.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bursa_ledger::RequestId;
use bursa_protocol::{
    Capture, Event, Hold, HoldAction, HoldResult, HoldState, HoldStatus, Record, RecordKind,
    RejectReason, ShardId, Transfer, TransferResult, TransferStatus, UnknownReason,
};

use super::{Checker, OpenRequest, TransferKey};
use crate::violation::{Verdict, require, violate};

#[derive(Default)]
pub struct HoldChecker {
    attempts: BTreeMap<TransferKey, Vec<HoldAttempt>>,
    /// The open holds, each with the first height at which an event found it due.
    pub open: BTreeMap<(ShardId, TransferKey), Option<u64>>,
}

#[derive(Debug)]
struct HoldAttempt {
    /// The request, and the index in it.
    origin: (RequestId, usize),
    action: HoldAction,
    row: Transfer,
    is_refused: bool,
}

impl HoldChecker {
    pub fn record_attempts(&mut self, request: RequestId, action: HoldAction, rows: &[Transfer]) {
        for (index, &row) in rows.iter().enumerate() {
            let attempt = HoldAttempt { origin: (request, index), action, row, is_refused: false };
            self.attempts.entry((row.from, row.id)).or_default().push(attempt);
        }
    }

    /// Returns the rows with `action` that may have changed the hold of `record`.
    fn get_rows(&self, record: &Record, action: HoldAction) -> impl Iterator<Item = Transfer> {
        let attempts = self.attempts.get(&(record.from, record.id)).into_iter().flatten();
        attempts.filter(move |it| it.action == action && !it.is_refused).map(|it| it.row)
    }

    /// Whether a request on a hold asked for the settling `record`.
    pub fn is_origin(&self, record: &Record) -> bool {
        use HoldAction::{Capture as Capturing, Create, Void};
        let has_row = |action| self.get_rows(record, action).next().is_some();
        let mut holds = self.get_rows(record, Create).filter(|hold| hold.to == record.to);
        match record.kind {
            RecordKind::Local | RecordKind::Debit => holds.any(|hold| {
                self.get_rows(record, Capturing).map(Capture::from_row).any(|capture| {
                    capture.amount.unwrap_or(hold.amount) == record.amount
                        && record.fee <= capture.max_fee
                })
            }),
            RecordKind::Rejected(RejectReason::Cancelled) => has_row(Capturing) || has_row(Void),
            RecordKind::Hold(HoldState::Captured) => has_row(Capturing),
            RecordKind::Hold(HoldState::Voided) => has_row(Void),
            _ => holds.any(|hold| hold.amount == record.amount),
        }
    }

    /// Returns the shortest and the longest lifetime that a client asked for.
    fn get_lifetimes_ms(&self, record: &Record) -> (u64, u64) {
        let rows = self.get_rows(record, HoldAction::Create);
        let lifetimes = rows.map(|row| Hold::from_row(row).expires_in_ms);
        lifetimes.fold((u64::MAX, 0), |(min, max), it| (min.min(it), max.max(it)))
    }
}

impl Checker {
    /// Checks that a hold expires neither before its time, nor long after it.
    pub(super) fn check_hold_times(&mut self, shard: ShardId, event: &Event) -> Verdict {
        let (Event { stamp, record, .. }, key) = (event, (event.record.from, event.record.id));
        if let (RecordKind::Hold(state), Some(hold)) = (record.kind, self.model.get_hold(key)) {
            let (start, (min_ms, max_ms)) =
                (hold.creation.stamp, self.holds.get_lifetimes_ms(record));
            let age_ms = stamp.unix_ms - start.unix_ms;
            let blocks_ms =
                (stamp.height - start.height) * u64::from(self.model.config.block_interval_ms);
            let is_timely = match state {
                HoldState::Expired => age_ms.max(blocks_ms) >= min_ms,
                _ => age_ms < max_ms,
            };
            require!(is_timely, "holds", "{event:?} is untimely for {:?}", hold.creation);
            match state {
                HoldState::Held => self.holds.open.insert((shard, key), None),
                _ => self.holds.open.remove(&(shard, key)),
            };
            self.counters.add(get_counter_name(state), 1);
        }
        let keys = Vec::from_iter(self.holds.open.keys().filter(|it| it.0 == shard).copied());
        for key in keys {
            let creation = self.model.get_hold(key.1).expect("the hold is open").creation;
            let (_, lifetime_ms) = self.holds.get_lifetimes_ms(&creation.record);
            if stamp.unix_ms >= creation.stamp.unix_ms + lifetime_ms {
                let due_height =
                    self.holds.open.entry(key).or_default().get_or_insert(stamp.height);
                // A seal misses a hold whose entry is still in flight.
                require!(
                    stamp.height <= *due_height + 1,
                    "holds",
                    "{creation:?} is open at {stamp:?}"
                );
            }
        }
        Ok(())
    }

    pub(super) fn check_hold_result(
        &mut self,
        request: &OpenRequest,
        (action, index): (HoldAction, usize),
        row: &Transfer,
        result: TransferResult,
    ) -> Verdict {
        use HoldAction::{Capture as Capturing, Create, Void};
        let key = (row.from, row.id);
        let (hold, event) = (self.model.get_hold(key), self.model.get_settling_event(key).copied());
        let state = hold.map(|hold| hold.get_state());
        let first_state = hold.and_then(|hold| hold.get_state_at(request.first_version));
        let was_settled = event.is_some_and(|event| (event.index as usize) < request.first_version);
        // The first record of the id, which has the fields of a creation.
        let first = hold.map(|hold| hold.creation).or(event).map(|event| event.record);
        let lifetime_ms =
            hold.map(|hold| hold.creation).or(event).and_then(|it| it.details.request_digest);
        let has_same_fields = first.is_some_and(|it| (it.to, it.amount) == (row.to, row.amount))
            && lifetime_ms.is_none_or(|it| it == Hold::from_row(*row).expires_in_ms);
        let capture_amount = Capture::from_row(*row).amount.or(first.map(|it| it.amount));
        let payment =
            hold.map_or(event, |hold| hold.payment).filter(|it| it.record.kind.debits_payer());
        let is_same_capture = payment.is_some_and(|it| Some(it.record.amount) == capture_amount);

        let hold_result = HoldResult::from_row_result(action, result);
        let is_justified = match (action, result) {
            _ if let HoldResult::Held { state: reported, expires_at_ms, replayed } =
                hold_result =>
            {
                let earliest = first_state.or(state.and(Some(HoldState::Held)));
                has_same_fields
                    && [state, earliest].contains(&Some(reported))
                    && expires_at_ms.is_some() == (reported == HoldState::Held)
                    && (replayed || first_state.is_none())
            }
            _ if let HoldResult::Voided { replayed } = hold_result => {
                state == Some(HoldState::Voided) && (replayed || first_state != state)
            }
            (_, TransferResult::Unknown { .. }) => true,
            (_, TransferResult::RetryLater { .. }) => {
                for attempt in self.holds.attempts.get_mut(&key).expect("it was recorded") {
                    attempt.is_refused |= attempt.origin == (request.id, index);
                }
                let was_open = first_state == Some(HoldState::Held);
                if action == Create {
                    first_state.is_none() && !was_settled
                } else {
                    was_open || !was_settled
                }
            }
            (
                Capturing,
                TransferResult::Saved { replayed, .. } | TransferResult::Credited { replayed, .. },
            ) => {
                self.check_final_result(request.id, key, payment, result)?;
                is_same_capture
                    && (hold.is_some() || self.model.get_first_regular_height(request.shard) > 0)
                    && (replayed || !was_settled)
            }
            (_, TransferResult::Rejected { reason: RejectReason::IdConflict, .. }) => {
                (hold.is_none() && payment.is_some())
                    || (action == Create && first.is_some() && !has_same_fields)
            }
            (Create, TransferResult::Rejected { reason, .. }) => {
                first.is_some_and(|first| first.kind == RecordKind::Rejected(reason))
                    && (has_same_fields || reason == RejectReason::Cancelled)
            }
            (_, TransferResult::Rejected { reason: RejectReason::UnknownHold, .. }) => {
                first.is_some_and(|first| first.is_rejection())
            }
            // After a recovery, a payment may be the capture of a hold that was lost.
            (_, TransferResult::Rejected { reason: RejectReason::HoldCaptured, .. })
                if hold.is_none() =>
            {
                payment.is_some()
                    && (action == Void || !is_same_capture)
                    && self.model.get_first_regular_height(request.shard) > 0
            }
            (Capturing, TransferResult::Rejected { reason, .. }) => match reason {
                RejectReason::InvalidAmount => row.amount == 0,
                RejectReason::AmountExceedsHold => capture_amount > first.map(|it| it.amount),
                RejectReason::AccountClosed => {
                    first.is_some_and(|it| self.may_be_refused(request.shard, it.to))
                }
                // A recovery has lost the payee.
                RejectReason::UnknownAccount => {
                    first.is_some() && self.model.get_first_regular_height(request.shard) > 0
                }
                _ => {
                    state.and_then(HoldState::get_reject_reason) == Some(reason) && !is_same_capture
                }
            },
            (Void, TransferResult::Rejected { reason, .. }) => {
                reason != RejectReason::HoldVoided
                    && state.and_then(HoldState::get_reject_reason) == Some(reason)
            }
            _ => false,
        };
        require!(
            is_justified,
            "holds",
            "{action:?} of {row:?} got {result:?}: {hold:?}, {event:?}"
        );
        Ok(())
    }

    pub(super) fn is_hold_status(
        &mut self,
        request: &OpenRequest,
        key: TransferKey,
        status: Option<HoldStatus>,
        mut versions: RangeInclusive<usize>,
    ) -> Verdict<bool> {
        let hold = self.model.get_hold(key);
        let Some(HoldStatus { to, amount, state, expires_at_ms, capture }) = status else {
            return Ok(hold.and_then(|hold| hold.get_state_at(request.first_version)).is_none());
        };
        let Some(hold) = hold else { violate!("holds", "{key:?} has no hold, but {status:?}") };
        if let Some((_, result)) = capture {
            self.check_final_result(request.id, key, hold.payment, result)?;
        }
        let Event { stamp, record, .. } = hold.creation;
        let (min_ms, max_ms) = self.holds.get_lifetimes_ms(&record);
        let is_expiry = |unix_ms: u64| (min_ms..=max_ms).contains(&(unix_ms - stamp.unix_ms));
        let paid_amount = hold.payment.filter(|_| state == HoldState::Captured);
        Ok((to, amount) == (record.to, record.amount)
            && versions.any(|version| hold.get_state_at(version) == Some(state))
            && expires_at_ms.is_some_and(is_expiry) == (state == HoldState::Held)
            && capture.map(|(amount, _)| amount) == paid_amount.map(|event| event.record.amount))
    }

    /// Whether a lookup of a transfer id has found a hold that was open during `request`.
    pub(super) fn is_open_hold_status(
        &self,
        request: &OpenRequest,
        status: &TransferStatus,
    ) -> bool {
        let Record { from, id, .. } = status.event.record;
        status.result == (TransferResult::Unknown { reason: UnknownReason::HoldOpen })
            && self.model.get_hold((from, id)).is_some_and(|hold| {
                hold.creation == status.event
                    && hold
                        .get_state_at(request.first_version)
                        .is_none_or(|it| it == HoldState::Held)
            })
    }
}

const fn get_counter_name(state: HoldState) -> &'static str {
    match state {
        HoldState::Held => "paths/holds created",
        HoldState::Captured => "paths/holds captured",
        HoldState::Voided => "paths/holds voided",
        HoldState::Expired => "paths/holds expired",
    }
}
