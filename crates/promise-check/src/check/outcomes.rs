//! Checks each reply to a write or lookup against the event logs, regardless of timing.

use std::collections::HashMap;

use super::history::{AccountState, History, LocatedEvent, list_run_events};
use super::transactions::is_transaction_reason_true;
use super::{Promise, Report, require};
use crate::record::{
    AccountStatus, Call, Event, EventKind, Hold, HoldState, Leg, Operation, Outcome, Refusal,
    Rejection, Transfer, TransferKey, UNKNOWN_ACCOUNT, compute_asset, compute_total,
};

pub fn check_outcomes(history: &History, report: &mut Report) {
    for operation in &history.record.operations {
        if let Some((key, outcome)) = operation.call.get_outcome() {
            check_decision(history, operation, key, outcome, report);
        }
        if let Call::Send { transfer, outcome } = operation.call {
            check_send(history, operation, transfer, outcome, report);
        }
    }
    for located in list_run_events(history.record) {
        check_rejection_event(history, located, report);
    }
    check_status_regressions(history, report);
    check_cancel_refusals(history, report);
}

/// Only a payee's cancel is refused. A rewind can have lost the credit or the hold that justified the refusal.
fn check_cancel_refusals(history: &History, report: &mut Report) {
    let mut refusals = HashMap::new();
    for operation in &history.record.operations {
        if let Call::RefuseCancel { key } = operation.call {
            // If a hold was open at the start of the latest cancel, it had not ended before the others.
            let latest = refusals.entry(key).or_insert(operation);
            if operation.start > latest.start {
                *latest = operation;
            }
        }
    }
    for operation in history.record.operations.iter().filter(|_| history.record.rewind.is_some()) {
        if let Call::Send { transfer: Transfer { to, id, .. }, outcome }
        | Call::CreateHold { hold: Hold { to, id, .. }, outcome } = operation.call
            && outcome.may_move_money()
        {
            refusals.remove(&TransferKey { account: to, id });
        }
    }
    for event in history.record.events.iter().flatten() {
        let key = TransferKey { account: event.to, id: event.id };
        let is_justified = refusals.get(&key).is_some_and(|refusal| match event.kind {
            EventKind::Credit => true,
            EventKind::HoldCreated => {
                !is_released_before(history, TransferKey { account: event.from, ..key }, refusal)
            }
            _ => false,
        });
        if is_justified {
            refusals.remove(&key);
        }
    }
    for operation in refusals.values() {
        report.add_violation(Promise::Cancel, format_args!("no credit justifies {operation:?}"));
    }
}

/// Whether a reply showed the hold of `hold_key` as voided or expired before `cancel` started.
fn is_released_before(history: &History, hold_key: TransferKey, cancel: &Operation) -> bool {
    let mut operations = history.record.operations.iter().filter(|it| it.end < cancel.start);
    operations.any(|operation| match operation.call {
        Call::EndHold { key, outcome: Outcome::Voided { .. }, .. }
        | Call::ReadHold { key, state: Some(HoldState::Voided | HoldState::Expired) } => {
            key == hold_key
        }
        _ => false,
    })
}

/// Every reply repeats the one decision that the log holds for its key.
fn check_decision(
    history: &History,
    operation: &Operation,
    key: TransferKey,
    outcome: Outcome,
    report: &mut Report,
) {
    let debit = history.find_event(EventKind::Debit, key).map(|debit| debit.event);
    match outcome {
        Outcome::Saved(acceptance) | Outcome::Credited(acceptance) => {
            require!(report, P1, debit.is_some(), "accepted, but has no debit: {operation:?}");
            // A split reports the fee of all legs, and the sequence of the first that has one.
            let fee = history.compute_total_fee(key);
            let sequence = history.list_legs(EventKind::Debit, key).find_map(|d| d.event.sequence);
            let is_same =
                debit.is_none() || (fee, sequence) == (acceptance.fee, acceptance.sequence);
            require!(report, Idempotence, is_same, "{operation:?} differs from {debit:?}");
        }
        Outcome::Rejected { reason: Rejection::Cancelled } if debit.is_some() => {
            report.add_violation(Promise::Cancel, format_args!("{operation:?}, but {debit:?}"));
        }
        Outcome::Rejected { reason } if reason != Rejection::IdConflict => {
            let decision = history.find_decision(key);
            let is_stored = decision.is_some_and(|decision| decision.event.reason == Some(reason));
            require!(report, Finality, is_stored, "{operation:?}, but the log has {decision:?}");
        }
        _ => {}
    }
}

fn check_send(
    history: &History,
    operation: &Operation,
    transfer: Transfer,
    outcome: Outcome,
    report: &mut Report,
) {
    let debit = history.find_event(EventKind::Debit, transfer.key()).map(|debit| debit.event);
    let has_moved = debit.is_some_and(|d| (d.to, d.amount) == (transfer.to, transfer.amount));
    let writes = history.get_writes(transfer.key());
    match outcome {
        Outcome::Saved(acceptance) | Outcome::Credited(acceptance) => {
            let is_conflict = debit.is_some() && !has_moved;
            require!(report, Idempotence, !is_conflict, "{operation:?} conflicts with {debit:?}");
            if !acceptance.replayed {
                let original_count =
                    writes.iter().filter(|write| write.call.is_first_acceptance()).count();
                require!(report, Idempotence, original_count == 1, "not `replayed`: {writes:?}");
                let is_fee_allowed = acceptance.fee <= transfer.max_fee;
                require!(report, P5, is_fee_allowed, "fee above max_fee: {operation:?}");
            }
        }
        Outcome::Rejected { reason: Rejection::IdConflict } => {
            require!(report, Finality, !has_moved, "rejected, but {debit:?}: {writes:?}");
            let has_conflict = history.find_decision(transfer.key()).is_some_and(|decision| {
                (decision.event.to, decision.event.amount) != (transfer.to, transfer.amount)
            });
            require!(report, Api, has_moved || has_conflict, "no first use: {writes:?}");
        }
        Outcome::RetryLater { reason } => {
            let is_local = history.get_shard(transfer.from) == history.get_shard(transfer.to);
            let is_allowed = !is_local || reason == Refusal::DiskFull;
            require!(report, Isolation, is_allowed, "local transfer refused: {operation:?}");
        }
        Outcome::Held { .. } | Outcome::Voided { .. } => {
            report.add_violation(Promise::Api, format_args!("a hold's status: {operation:?}"));
        }
        Outcome::Rejected { .. } | Outcome::Overloaded | Outcome::Unknown => {}
    }
}

/// A stored rejection is the key's only decision, and its reason held at that point of the log.
fn check_rejection_event(history: &History, located: LocatedEvent, report: &mut Report) {
    let event = located.event;
    let Some(reason) = event.reason else { return };
    let decision = history.find_decision(event.key());
    let is_only = decision.is_some_and(|decision| decision.index == located.index);
    require!(report, Finality, is_only, "{located:?} and {decision:?}");

    let (state, writes) = (history.get_state_before(located), history.get_writes(event.key()));
    let has_cause = writes.iter().any(|write| {
        let (legs, outcome) = match write.call {
            Call::Send { transfer: Transfer { to, amount, .. }, outcome } => {
                (&[Leg { to, amount }][..], outcome)
            }
            Call::CreateHold { hold, outcome } => (&[hold.get_leg()][..], outcome),
            Call::SendPayment { ref payment, outcome } => (&payment.legs[..], outcome),
            _ => return reason == Rejection::Cancelled,
        };
        let verdict = match &write.call {
            Call::SendPayment { payment, .. } if payment.is_transaction() => {
                is_transaction_reason_true(history, payment, located, reason)
            }
            _ => None,
        };
        // The rejection of a split names its first payee and its total.
        outcome.may_add_event()
            && (legs[0].to, compute_total(legs)) == (event.to, event.amount)
            && verdict.unwrap_or_else(|| is_reason_true(history, reason, event, state, legs))
    });
    require!(report, Api, has_cause, "{located:?} has no cause in {state:?} and {writes:?}");
}

fn is_reason_true(
    history: &History,
    reason: Rejection,
    event: &Event,
    state: AccountState,
    legs: &[Leg],
) -> bool {
    let (payer, mut payees) = (event.from, legs.iter().map(|leg| leg.to));
    match reason {
        // A payer who lacks only the fee gets `fee_too_low`, and a frozen one `account_frozen`.
        Rejection::InsufficientFunds => {
            state.get_available() < compute_total(legs) && (!state.frozen || event.is_seizure)
        }
        Rejection::AccountFrozen => state.frozen && !event.is_seizure,
        Rejection::AssetMismatch => payees.any(|to| compute_asset(to) != compute_asset(payer)),
        // The check of limits compares it with the payer's other events.
        Rejection::LimitExceeded => true,
        Rejection::SameAccount => payees.any(|payee| payee == payer),
        Rejection::InvalidAmount => legs.iter().any(|leg| leg.amount == 0),
        Rejection::UnknownAccount => {
            let is_uncertain = |account| history.uncertain_accounts.contains(&account);
            is_uncertain(payer) || payees.any(|to| to == UNKNOWN_ACCOUNT || is_uncertain(to))
        }
        Rejection::AccountClosed => {
            state.status != AccountStatus::Open || payees.any(|payee| history.is_closing(payee))
        }
        // The check of refunds compares these with the original.
        Rejection::UnknownOriginal | Rejection::RefundExceedsOriginal => event.refund_of.is_some(),
        _ => false,
    }
}

/// No call that begins after a reply of `credited` gets `saved` for the same key.
fn check_status_regressions(history: &History, report: &mut Report) {
    let mut replies: Vec<_> = (history.record.operations.iter())
        .filter_map(|operation| operation.call.get_outcome().map(|reply| (operation, reply)))
        .collect();
    replies.sort_by_key(|(operation, _)| operation.end);
    let mut first_credited = HashMap::<_, &Operation>::new();
    for (operation, (key, outcome)) in replies {
        match outcome {
            Outcome::Credited(_) => _ = first_credited.entry(key).or_insert(operation),
            Outcome::Saved(_) => {
                let earlier = first_credited.get(&key).filter(|e| e.end < operation.start);
                require!(report, Finality, earlier.is_none(), "{operation:?} after {earlier:?}");
            }
            _ => {}
        }
    }
}
