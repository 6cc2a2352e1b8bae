//! Matches the history and the results of detailed transfers against what clients sent. No plain
//! request may use their ids.

use std::collections::BTreeMap;

use bursa_ledger::RequestId;
use bursa_protocol::{
    AccountId, DetailedRecord, DetailedTransfer, Details, Event, HistoryQuery, LedgerOperation,
    Leg, LegPosition, Operation, RecordKind, RejectReason, Response, SUPPLY_MAX, Transfer,
    TransferDetails, TransferResult, TransferUpdates, have_same_asset,
};

use super::transfers::get_counter_name;
use super::{Checker, OpenRequest, TransferKey};
use crate::violation::{Verdict, require, violate};

#[derive(Default)]
pub struct DetailChecker {
    attempts: BTreeMap<TransferKey, Vec<Attempt>>,
}

struct Attempt {
    /// The request, and the index in it.
    origin: (RequestId, usize),
    sent: DetailedTransfer,
    /// When the attempt was sent.
    has_unknown_account: bool,
    has_unknown_original: bool,
    is_refused: bool,
    /// The id had a payment when the attempt was sent, or a restored digest has contradicted its amounts.
    is_known_resend: bool,
}

/// What the history says to one attempt.
#[derive(Debug)]
enum Answer {
    /// Its id is unused, or a recovery has lost some of its legs.
    Open,
    Conflict,
    /// Its payments, or its rejection.
    Settled(Vec<Event>),
}

impl DetailChecker {
    pub fn has_attempt(&self, key: TransferKey) -> bool {
        self.attempts.contains_key(&key)
    }

    pub fn get_leg_payees(&self, key: TransferKey) -> impl Iterator<Item = AccountId> {
        let attempts = self.attempts.get(&key).into_iter().flatten();
        attempts.flat_map(|attempt| &attempt.sent.details.legs).map(|leg| leg.to)
    }

    /// A recovery may have lost the accounts and the originals that attempts name.
    pub fn forget_state(&mut self) {
        for attempt in self.attempts.values_mut().flatten() {
            (attempt.has_unknown_account, attempt.has_unknown_original) = (true, true);
        }
    }
}

impl Attempt {
    fn is_origin(&self, event: &Event) -> bool {
        let (transfer, payments) = (self.sent.transfer, list_payments(&self.sent));
        let is_invalid = |amount| !(1..=SUPPLY_MAX).contains(&amount);
        let mut legs = payments.iter().map(|(leg, _)| leg);
        let is_justified = match event.record.kind {
            RecordKind::Rejected(RejectReason::UnknownAccount) => self.has_unknown_account,
            RecordKind::Rejected(RejectReason::UnknownOriginal) => self.has_unknown_original,
            RecordKind::Rejected(RejectReason::SameAccount) => {
                legs.any(|leg| leg.to == transfer.from)
            }
            RecordKind::Rejected(RejectReason::AssetMismatch) => {
                legs.any(|leg| !have_same_asset(transfer.from, leg.to))
            }
            RecordKind::Rejected(RejectReason::InvalidAmount) => {
                is_invalid(transfer.amount) || legs.any(|leg| is_invalid(leg.amount))
            }
            _ => event.record.fee <= transfer.max_fee,
        };
        let is_match = match event.record.is_rejection() {
            true => is_rejection_of(event, &self.sent),
            false => payments.contains(&get_fields(event)),
        };
        is_justified && is_match && !self.is_refused
    }
}

impl Checker {
    pub(super) fn record_detailed_attempts(
        &mut self,
        request: RequestId,
        transfers: &[Transfer],
        details: &[TransferDetails],
    ) {
        for (index, (&transfer, details)) in transfers.iter().zip(details).enumerate() {
            let Transfer { id, from, to, .. } = transfer;
            let mut accounts = details.legs.iter().map(|leg| leg.to).chain([from, to]);
            self.details.attempts.entry((from, id)).or_default().push(Attempt {
                origin: (request, index),
                sent: DetailedTransfer { transfer, details: details.clone() },
                has_unknown_account: accounts
                    .any(|account| self.model.get_account(account).is_none()),
                has_unknown_original: details
                    .refund_of
                    .is_some_and(|id| self.model.get_paid_amount((to, id), from) == 0),
                is_refused: false,
                is_known_resend: !self.model.get_payments((transfer.from, transfer.id)).is_empty(),
            });
        }
    }

    /// Checks that a client asked for the settling `event`, in an attempt that was not refused.
    pub(super) fn check_event_origin(&self, event: &Event) -> Verdict {
        if self.check_transaction_event(event, false)? {
            return Ok(());
        }
        let record = &event.record;
        // Each debit that only resembles a payroll row needs the mark.
        let unmarked =
            DetailedRecord { record: *record, details: event.details.get_client_fields() };
        let is_mark_correct = event.details.is_non_payroll
            == (unmarked.is_payroll_debit() && super::RowId::decode(record.id).is_none());
        require!(is_mark_correct, "P1", "{event:?} has the wrong is_non_payroll");
        let is_cancel = record.kind == RecordKind::Rejected(RejectReason::Cancelled);
        let Some(attempts) =
            self.details.attempts.get(&(record.from, record.id)).filter(|_| !is_cancel)
        else {
            let details = event.details.get_client_fields();
            require!(details.is_empty(), "P1", "no client sent the details of {event:?}");
            return self.check_origin(record);
        };
        let has_origin = attempts.iter().any(|attempt| attempt.is_origin(event));
        require!(has_origin, "P5", "no attempt that was not refused justifies {event:?}");
        Ok(())
    }

    /// Returns false unless `response` is about detailed transfers.
    pub(super) fn check_detailed_response(
        &mut self,
        request: &mut OpenRequest,
        response: &Response,
    ) -> Verdict<bool> {
        use {HistoryQuery::*, LedgerOperation::Cancel, Operation::*};
        let (from, id) = match (&request.operation, response) {
            (
                Ledger(
                    LedgerOperation::DetailedTransfer { .. } | LedgerOperation::Movements { .. },
                ),
                Response::Transfers(updates),
            ) => {
                return self.check_detailed_updates(request, updates).map(|()| true);
            }
            (
                &Ledger(Cancel { from, id })
                | &History(GetTransfer { from, id } | GetLegs { from, id }),
                _,
            ) => (from, id),
            _ => return Ok(false),
        };
        let legs = self.model.get_legs((from, id));
        let is_new = legs.iter().flatten().any(|leg| leg.index as usize >= request.first_version);
        let is_completed = is_new && legs.iter().flatten().any(|leg| self.model.is_imported(leg));
        let result = match response {
            Response::TransferStatuses(statuses) => {
                let events = statuses.iter().map(|status| status.map(|status| status.event));
                let is_earlier = is_completed || is_new && statuses.is_empty();
                require!(
                    is_earlier || events.eq(legs.iter().copied()),
                    "splits",
                    "{legs:?} are listed as {statuses:?}"
                );
                for status in statuses.iter().flatten() {
                    self.check_settled_result(&[status.event], status.result)?;
                }
                return Ok(true);
            }
            &Response::Cancelled(result) if !legs.is_empty() => result,
            // The legs may be those of a capture that was committed during the lookup.
            Response::TransferStatus(Some(status))
                if !legs.is_empty() && !self.is_open_hold_status(request, status) =>
            {
                status.result
            }
            _ => return Ok(false),
        };
        match legs.iter().copied().collect::<Option<Vec<_>>>() {
            _ if is_completed && matches!(result, TransferResult::Unknown { .. }) => {}
            Some(legs) => self.check_settled_result(&legs, result)?,
            None => {
                let is_lost = legs.iter().flatten().all(|leg| self.model.is_imported(leg));
                let is_unknown = matches!(result, TransferResult::Unknown { .. });
                require!(
                    is_lost && is_unknown,
                    "splits",
                    "the partial split {legs:?} got {result:?}"
                );
            }
        }
        Ok(true)
    }

    fn check_detailed_updates(
        &mut self,
        request: &mut OpenRequest,
        updates: &TransferUpdates,
    ) -> Verdict {
        for &(index, result) in &updates.results {
            let earlier = request.results[index as usize].replace(result);
            require!(
                earlier.is_none(),
                "response",
                "transfer {index} got {earlier:?} and {result:?}"
            );
            self.counters.add(get_counter_name(result), 1);
            self.check_detailed_result(request, index as usize, result)?;
        }
        for &index in &updates.credited {
            let result = request.results[index as usize];
            let Some(saved @ TransferResult::Saved { .. }) = result else {
                violate!("response", "transfer {index} was credited after {result:?}");
            };
            self.check_detailed_result(request, index as usize, saved.into_credited())?;
        }
        let is_complete = !updates.is_last || request.results.iter().all(Option::is_some);
        require!(
            is_complete,
            "response",
            "request {} ended with {:?}",
            request.id,
            request.results
        );
        Ok(())
    }

    fn check_detailed_result(
        &mut self,
        request: &OpenRequest,
        index: usize,
        result: TransferResult,
    ) -> Verdict {
        let Some((transfers, details)) = get_detailed_rows(&request.operation) else {
            return self.check_transaction_result(request, result);
        };
        let sent = DetailedTransfer { transfer: transfers[index], details: details[index].clone() };
        let (key, answer) = ((sent.transfer.from, sent.transfer.id), self.find_answer(&sent));
        let is_earlier = |event: &Event| (event.index as usize) < request.first_version;
        let was_settled =
            matches!(&answer, Answer::Settled(events) if events.iter().all(is_earlier));
        match (result, &answer) {
            (TransferResult::Unknown { .. }, _)
            | (
                TransferResult::Rejected { reason: RejectReason::IdConflict, .. },
                Answer::Conflict,
            ) => Ok(()),
            (TransferResult::RetryLater { .. }, _) if !was_settled => {
                for attempt in self.details.attempts.get_mut(&key).expect("it was recorded") {
                    attempt.is_refused |= attempt.origin == (request.id, index);
                }
                self.model
                    .get_payments(key)
                    .iter()
                    .try_for_each(|event| self.check_event_origin(event))
            }
            (
                TransferResult::Saved { replayed, .. }
                | TransferResult::Credited { replayed, .. }
                | TransferResult::Rejected { replayed, .. },
                Answer::Settled(events),
            ) => {
                require!(replayed || !was_settled, "P1", "a resend of {sent:?} got {result:?}");
                let (restored, new): (Vec<_>, Vec<_>) =
                    events.iter().partition(|it| self.model.is_imported(it));
                let fee: u64 = new.iter().map(|event: &&Event| event.record.fee).sum();
                require!(
                    replayed || fee <= sent.transfer.max_fee,
                    "P5",
                    "{sent:?} paid a fee of {fee}"
                );
                let is_paid = !replayed && !events[0].record.is_rejection();
                let is_split = is_paid && !sent.details.legs.is_empty();
                self.counters.add(
                    "results/refund paid",
                    (is_paid && sent.details.refund_of.is_some()).into(),
                );
                self.counters
                    .add("results/seizure paid", (is_paid && sent.details.is_seizure).into());
                self.counters.add("results/split paid", is_split.into());
                self.counters.add("results/split paid with a fee", (is_split && fee > 0).into());
                self.counters.add(
                    "paths/splits completed after a recovery",
                    (is_split && !restored.is_empty()).into(),
                );
                self.check_settled_result(events, result)
            }
            (TransferResult::Rejected { reason: RejectReason::IdConflict, .. }, Answer::Open)
                if self.record_digest_conflict(&sent) =>
            {
                Ok(())
            }
            _ => {
                let promise = if sent.details.legs.is_empty() { "P1" } else { "splits" };
                violate!(promise, "{sent:?} got {result:?}, but the history says {answer:?}")
            }
        }
    }

    /// Returns whether the restored legs of the id may have the digest of an earlier attempt, whose lost
    /// legs had other amounts than those of `sent`. That attempt must then never conflict.
    fn record_digest_conflict(&mut self, sent: &DetailedTransfer) -> bool {
        let key = (sent.transfer.from, sent.transfer.id);
        let payments = self.model.get_payments(key);
        let has_digest =
            |it: &Event| self.model.is_imported(it) && it.details.request_digest.is_some();
        if payments.is_empty() || !payments.iter().all(has_digest) {
            return false;
        }
        let list_amounts =
            |it: &DetailedTransfer| Vec::from_iter(it.details.legs.iter().map(|leg| leg.amount));
        let attempts = self.details.attempts.get_mut(&key).expect("it was recorded");
        for attempt in attempts.iter_mut() {
            attempt.is_known_resend |= list_amounts(&attempt.sent) == list_amounts(sent);
        }
        attempts.iter().filter(|it| !it.is_known_resend && !it.is_refused).any(|attempt| {
            let fields = list_payments(&attempt.sent);
            payments.iter().all(|it| fields.contains(&get_fields(it)))
        })
    }

    fn find_answer(&self, sent: &DetailedTransfer) -> Answer {
        let key = (sent.transfer.from, sent.transfer.id);
        let (payments, expected) = (self.model.get_payments(key), list_payments(sent));
        let find_payment =
            |fields| payments.iter().find(|event| get_fields(event) == fields).copied();
        if let Some(events) = expected.iter().copied().map(find_payment).collect() {
            return Answer::Settled(events);
        }
        match self.model.get_settling_event(key).filter(|_| payments.is_empty()) {
            Some(event)
                if event.record.kind == RecordKind::Rejected(RejectReason::Cancelled)
                    || is_rejection_of(event, sent) =>
            {
                Answer::Settled(vec![*event])
            }
            None if payments.iter().all(|event| expected.contains(&get_fields(event))) => {
                Answer::Open
            }
            _ => Answer::Conflict,
        }
    }

    /// Checks that `result` describes a rejection, or all `events` of a payment.
    pub(super) fn check_settled_result(&self, events: &[Event], result: TransferResult) -> Verdict {
        let records = || events.iter().map(|event| &event.record);
        let total_fee = records().map(|record| record.fee).sum();
        let sequences = Vec::from_iter(
            records().filter(|it| it.kind == RecordKind::Debit).map(|it| it.sequence),
        );
        let is_first = |sequence| sequences.first() == Some(&sequence);
        let is_match = match result {
            TransferResult::Saved { fee, sequence, .. } => fee == total_fee && is_first(sequence),
            TransferResult::Credited { fee, sequence, .. } => {
                fee == total_fee
                    && sequence.map_or(sequences.is_empty(), is_first)
                    && records().all(|record| self.model.is_credited(record))
            }
            TransferResult::Rejected { reason, .. } => {
                events[0].record.kind == RecordKind::Rejected(reason)
            }
            _ => false,
        };
        require!(is_match, "P1", "{result:?} contradicts {events:?} or their credits");
        Ok(())
    }
}

/// Returns the rows of a request, unless those are plain transfers, holds or a transaction.
pub fn get_detailed_rows(operation: &Operation) -> Option<(&[Transfer], &[TransferDetails])> {
    match operation {
        Operation::Ledger(LedgerOperation::DetailedTransfer { transfers, details, .. }) => {
            Some((transfers, details))
        }
        Operation::Ledger(LedgerOperation::Movements { transfers, details, .. }) => {
            details.iter().any(|it| it.is_seizure).then_some((transfers, details))
        }
        _ => None,
    }
}

fn get_fields(&Event { record, details, .. }: &Event) -> (Leg, Details) {
    (Leg { to: record.to, amount: record.amount }, details.get_client_fields())
}

/// Returns the fields of each record that pays `sent`.
fn list_payments(DetailedTransfer { transfer, details }: &DetailedTransfer) -> Vec<(Leg, Details)> {
    let &TransferDetails { reference, refund_of, ref legs, is_seizure, .. } = details;
    let create_details = |leg| Details { reference, refund_of, leg, is_seizure, ..Details::NONE };
    if legs.is_empty() {
        return vec![(Leg { to: transfer.to, amount: transfer.amount }, create_details(None))];
    }
    let get_position = |index| Some(LegPosition { index, count: legs.len() as u8 });
    (0..).zip(legs).map(|(index, &leg)| (leg, create_details(get_position(index)))).collect()
}

/// A split's rejection has its first payee and its total.
fn is_rejection_of(event: &Event, sent: &DetailedTransfer) -> bool {
    let Transfer { to, amount, .. } = sent.transfer;
    get_fields(event) == (Leg { to, amount }, list_payments(sent)[0].1)
}
