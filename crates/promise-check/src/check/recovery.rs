//! Checks that only an operator rewinds a shard, and what the operator is told about the loss.

use std::collections::BTreeSet;

use super::history::History;
use super::rewind::find_answering_shard;
use super::{Report, require};
use crate::record::{
    Call, Event, EventKind, HoldAction, Leg, Operation, Outcome, Record, ShardIndex, TransferKey,
};

/// The exit code of a command that has changed nothing.
const REFUSED: i32 = 1;

/// `history` is that of the masked record.
pub fn check_recovery(record: &Record, history: &History, report: &mut Report) {
    for operation in &record.operations {
        check_closed_shard(record, operation, report);
        match &operation.call {
            Call::RecoverIntactShard { exit_code, .. } => {
                let is_refused = *exit_code == Some(REFUSED);
                require!(report, Retention, is_refused, "not refused: {operation:?}");
            }
            Call::ReadIntactCursor { shard, event_count, events } => {
                check_intact_cursor(record, *shard, *event_count, events, report);
            }
            Call::ListRetained { paid, missing } => {
                check_lost_transfers_are_listed(record, history, paid, missing, report);
                check_retained_statuses(history, operation, paid, missing, report);
            }
            _ => {}
        }
    }
}

/// A shard that has lost its majority's state answers no client until the operator's command.
fn check_closed_shard(record: &Record, operation: &Operation, report: &mut Report) {
    let Some(rewind) = &record.rewind else { return };
    let is_answered = match operation.call {
        Call::Send { outcome, .. }
        | Call::Cancel { outcome, .. }
        | Call::SendPayment { outcome, .. }
        | Call::CreateHold { outcome, .. }
        | Call::EndHold { outcome, .. } => {
            !matches!(outcome, Outcome::Unknown | Outcome::Overloaded)
        }
        Call::SetFrozen { confirmed, .. } => confirmed,
        _ => true,
    };
    if is_answered && rewind.lost_at < operation.start && operation.end < rewind.commanded_at {
        let shard = find_answering_shard(&operation.call, record.events.len());
        let is_rewound = shard.is_some_and(|shard| rewind.intact_until.contains_key(&shard));
        let evidence = format_args!("answered before the operator's command");
        require!(report, Retention, !is_rewound, "{evidence}: {:.400}", format!("{operation:?}"));
    }
}

/// The report's cursor and count name one position, and no event before it was replaced.
fn check_intact_cursor(
    record: &Record,
    shard: ShardIndex,
    event_count: usize,
    next_events: &[Event],
    report: &mut Report,
) {
    let log = &record.events[shard];
    // The debit and the credit of a local transfer count as one event.
    let is_counted = |event: &Event| event.kind != EventKind::Credit || event.sequence.is_some();
    let position = (0..log.len()).filter(|&index| is_counted(&log[index])).nth(event_count);
    let position = position.unwrap_or(log.len());
    let evidence = format_args!("shard {shard} reported {event_count} intact events");
    let is_consistent = log[position..].starts_with(next_events);
    require!(report, Recovery, is_consistent, "{evidence}, and a cursor at {next_events:?}");
    for operation in &record.operations {
        if let Call::ReadEvents { shard: page_shard, offset, ref events } = operation.call
            && page_shard == shard
        {
            let lost = (offset..position).zip(events).find(|&(index, event)| log[index] != *event);
            require!(report, Recovery, lost.is_none(), "{evidence}, but lost {lost:?}");
        }
    }
}

/// A confirmed transfer was lost if the ledger lacks it, or has since accepted its id as new.
fn check_lost_transfers_are_listed(
    record: &Record,
    history: &History,
    paid: &BTreeSet<TransferKey>,
    missing: &BTreeSet<TransferKey>,
    report: &mut Report,
) {
    let Some(rewind) = &record.rewind else { return };
    for operation in record.operations.iter().filter(|op| op.start <= rewind.lost_at) {
        let Call::Send { transfer, outcome } = operation.call else { continue };
        let key = transfer.key();
        if let Some(acceptance) = outcome.acceptance()
            && rewind.may_lose(operation, history.get_shard(key.account))
        {
            let mut writes = history.get_writes(key).iter();
            // A call that outlasts the recovery can replay the new acceptance, and not a lost one.
            let is_later_acceptance = |write: &&Operation| {
                write.start > rewind.lost_at
                    && write.call.is_first_acceptance()
                    && !(acceptance.replayed && write.start < operation.end)
            };
            let is_lost = history.find_event(EventKind::Debit, key).is_none()
                || writes.any(is_later_acceptance);
            let is_listed = paid.contains(&key) || missing.contains(&key);
            require!(report, Retention, !is_lost || is_listed, "not retained: {operation:?}");
        }
    }
}

fn check_retained_statuses(
    history: &History,
    listing: &Operation,
    paid: &BTreeSet<TransferKey>,
    missing: &BTreeSet<TransferKey>,
    report: &mut Report,
) {
    for &key in paid {
        let has_debit = history.find_event(EventKind::Debit, key).is_some();
        require!(report, Retention, has_debit, "listed as paid, but has no debit: {key:?}");
    }
    for &key in missing {
        let writes = history.get_writes(key);
        // With several payees or amounts, the ledger may have paid another than the retained history.
        let mut fields: Vec<_> = (writes.iter())
            .filter_map(|write| match write.call {
                Call::Send { transfer, .. } => {
                    Some(vec![Leg { to: transfer.to, amount: transfer.amount }])
                }
                Call::SendPayment { ref payment, .. } => Some(payment.legs.clone()),
                Call::EndHold { action: HoldAction::Capture { payment, .. }, .. } => {
                    Some(payment.list_legs(*history.list_possible_holds(key).first()?))
                }
                _ => None,
            })
            .collect();
        fields.dedup();
        let was_paid = writes.iter().any(|write| {
            let outcome = write.call.get_outcome();
            write.end < listing.start && outcome.is_some_and(|(_, o)| o.acceptance().is_some())
        });
        require!(report, Retention, !was_paid || fields.len() > 1, "listed as missing: {writes:?}");
    }
}
