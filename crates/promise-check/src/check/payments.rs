//! Checks references, refunds, and that splits and transactions are atomic.

use std::collections::HashMap;

use super::history::{History, LocatedEvent, list_run_events};
use super::{Promise, Report, require};
use crate::record::{
    AccountId, Amount, Call, Event, EventKind, Leg, Micros, Operation, Outcome, Payment, Rejection,
    TransferKey,
};

pub fn check_payments(history: &History, report: &mut Report) {
    // By original and refunder.
    let mut refunded = HashMap::<_, Amount>::new();
    for located in list_run_events(history.record) {
        let event = located.event;
        if matches!(event.kind, EventKind::Debit | EventKind::Credit) {
            check_details(history, located, report);
        }
        let get_first_debit = || history.find_event(EventKind::Debit, event.key());
        if event.kind == EventKind::Debit
            && get_first_debit().is_none_or(|it| it.index == located.index)
        {
            check_legs(history, located, report);
        }
        if let Some(id) = event.refund_of {
            let original = TransferKey { account: event.to, id };
            let total = refunded.entry((original, event.from)).or_default();
            check_refund(history, event, original, *total, report);
            *total += if event.kind == EventKind::Debit { event.amount } else { 0 };
        }
    }
    for operation in &history.record.operations {
        if let Call::SendPayment { payment, outcome } = &operation.call {
            check_reply(history, operation, payment, *outcome, report);
        }
    }
}

/// The attempts of `key` that can have moved money.
pub fn list_attempts<'a>(
    history: &'a History,
    key: TransferKey,
) -> impl Iterator<Item = &'a Payment> {
    history.get_writes(key).iter().filter_map(|write| match &write.call {
        Call::SendPayment { payment, outcome } if outcome.may_move_money() => Some(&**payment),
        _ => None,
    })
}

/// Both halves carry the reference and the `refund_of` that were sent, byte for byte.
fn check_details(history: &History, located: LocatedEvent, report: &mut Report) {
    let event = located.event;
    let mut attempts = list_attempts(history, event.key()).peekable();
    let is_sent = match attempts.peek() {
        Some(_) => attempts.any(|payment| payment.has_leg(event) && payment.has_details(event)),
        None => {
            event.reference.is_none()
                && event.code.is_none()
                && event.refund_of.is_none()
                && !event.is_seizure
        }
    };
    let first_debit = history.find_event(EventKind::Debit, event.key());
    let is_shared = first_debit.is_none_or(|debit| debit.event.reference == event.reference);
    require!(report, References, is_sent && is_shared, "not the details sent: {located:?}");
}

/// The debits are all legs of one attempt, with no other event between them.
fn check_legs(history: &History, first: LocatedEvent, report: &mut Report) {
    let key = first.event.key();
    let Some(attempt) = list_attempts(history, key).next() else { return };
    let promise = if attempt.is_transaction() { Promise::Transactions } else { Promise::Splits };
    let debits: Vec<_> = history.list_legs(EventKind::Debit, key).collect();
    if !list_attempts(history, key).any(|payment| is_paid(history, payment)) {
        return report.add_violation(
            promise,
            format_args!("not all legs of one attempt: {first:?}, {debits:?}"),
        );
    }
    // A resend pays the legs that a recovery has lost.
    if history.may_be_restored(first.event) {
        return;
    }
    let last_index = debits.iter().map(|debit| debit.index).max().unwrap_or(first.index);
    let mut span = history.record.events[first.shard][first.index..=last_index].iter();
    if !span.all(|event| event.key() == key) {
        report.add_violation(promise, format_args!("not saved at once: {debits:?}"));
    }
}

fn is_paid(history: &History, payment: &Payment) -> bool {
    let list_debits = || history.list_legs(EventKind::Debit, payment.key).map(|debit| debit.event);
    let is_leg_paid = |(index, leg): (u8, &Leg)| {
        let parts = || list_debits().filter(move |debit| debit.leg_index == index);
        parts().map(|debit| debit.amount).sum::<Amount>() == leg.amount
            && parts().last().is_some_and(|last| !last.is_partial)
    };
    (0..).zip(&payment.legs).all(is_leg_paid)
        && list_debits().all(|debit| payment.has_leg(debit) && payment.has_details(debit))
}

/// `refunded` is what the payer of `refund` had paid back of `original` before it.
fn check_refund(
    history: &History,
    refund: &Event,
    original: TransferKey,
    refunded: Amount,
    report: &mut Report,
) {
    let received = compute_received(history, original, refund.from);
    let fits = refunded + refund.amount <= received;
    let is_right = match (refund.kind, refund.reason) {
        (EventKind::Debit, _) => fits,
        (_, Some(Rejection::RefundExceedsOriginal)) => {
            // After a recovery, a split can lack legs until it is resent.
            let last_leg = history.find_last_debit(original).map(|debit| debit.event);
            let may_lack_legs = history.list_legs(EventKind::Debit, original).count() > 1
                && last_leg.is_some_and(|leg| history.may_be_restored(leg));
            received > 0 && (!fits || may_lack_legs)
        }
        (_, Some(Rejection::UnknownOriginal)) => {
            let first_attempt = history.find_cause_time(refund).unwrap_or(0);
            received == 0 || !was_confirmed_before(history, original, first_attempt)
        }
        _ => true,
    };
    require!(report, Refunds, is_right, "{refunded} of {received} were refunded before {refund:?}");
}

/// The sum of the legs of `original` to `payee`.
fn compute_received(history: &History, original: TransferKey, payee: AccountId) -> Amount {
    let debits = history.list_legs(EventKind::Debit, original).map(|debit| debit.event);
    debits.filter(|debit| debit.to == payee).map(|debit| debit.amount).sum()
}

fn was_confirmed_before(history: &History, key: TransferKey, time: Micros) -> bool {
    let earlier_writes = history.get_writes(key).iter().filter(|write| write.end < time);
    let mut outcomes = earlier_writes.filter_map(|write| write.call.get_outcome());
    outcomes.any(|(_, outcome)| outcome.acceptance().is_some())
}

fn check_reply(
    history: &History,
    operation: &Operation,
    payment: &Payment,
    outcome: Outcome,
    report: &mut Report,
) {
    let writes = history.get_writes(payment.key);
    if let Some(acceptance) = outcome.acceptance() {
        require!(
            report,
            Idempotence,
            is_paid(history, payment),
            "not what was paid: {operation:?}"
        );
        let original_count = writes.iter().filter(|write| write.call.is_first_acceptance()).count();
        require!(report, Idempotence, original_count <= 1, "not `replayed`: {writes:?}");
        let is_fee_allowed = acceptance.replayed || acceptance.fee <= payment.max_fee;
        require!(report, P5, is_fee_allowed, "fee above max_fee: {operation:?}");
    } else if outcome == (Outcome::Rejected { reason: Rejection::IdConflict }) {
        require!(report, Finality, !is_paid(history, payment), "rejected, but paid: {writes:?}");
        let has_conflict = writes.iter().any(|write| {
            matches!(&write.call, Call::SendPayment { payment: other, .. }
                if (&other.legs, &other.reference, other.code) != (&payment.legs, &payment.reference, payment.code))
        });
        require!(report, Api, has_conflict, "no first use: {writes:?}");
    }
}
