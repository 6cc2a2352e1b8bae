//! Checks what a recovery or a restore must keep.
//!
//! Replies from entries that a rewind may have lost are masked, so that all other checks still apply
//! to the rest of the record: no debit lacks its credit, nothing is paid twice, and reads are
//! linearizable. This module adds what the masked replies promise nevertheless.

use std::borrow::Cow;

use super::history::{History, list_run_events};
use super::{Report, require};
use crate::record::{Call, EventKind, Operation, Outcome, Record, ShardIndex, compute_shard};

/// Drops the reads that may have been lost, and makes such writes `unknown`.
pub fn mask_lost_replies(record: &Record) -> Cow<'_, Record> {
    let Some(rewind) = &record.rewind else { return Cow::Borrowed(record) };
    let mut masked = record.clone();
    masked.operations.retain_mut(|operation| {
        let shard = find_answering_shard(&operation.call, record.events.len());
        if !shard.is_some_and(|shard| rewind.may_lose(operation, shard)) {
            return true;
        }
        match &mut operation.call {
            Call::Send { outcome, .. }
            | Call::Cancel { outcome, .. }
            | Call::SendPayment { outcome, .. }
            | Call::CreateHold { outcome, .. }
            | Call::EndHold { outcome, .. } => *outcome = Outcome::Unknown,
            _ => return false,
        }
        true
    });
    Cow::Owned(masked)
}

pub fn find_answering_shard(call: &Call, shard_count: usize) -> Option<ShardIndex> {
    let account = match *call {
        Call::Send { transfer, .. } => transfer.from,
        Call::SendPayment { ref payment, .. } => payment.key.account,
        Call::CreateHold { hold, .. } => hold.from,
        Call::Cancel { key, .. }
        | Call::Lookup { key, .. }
        | Call::EndHold { key, .. }
        | Call::ReadHold { key, .. } => key.account,
        Call::SetFrozen { account, .. }
        | Call::SetLimit { account, .. }
        | Call::ReadStatement { account, .. }
        | Call::ReadPastBalance { account, .. } => account,
        Call::ReadPeriod(ref statement) => statement.account,
        Call::ReadAccount(account) => account.id,
        Call::ReadEvents { shard, .. }
        | Call::ReadFeed { shard, .. }
        | Call::ReadShard { shard, .. } => return Some(shard),
        _ => return None,
    };
    Some(compute_shard(account, shard_count))
}

/// `history` is that of the masked record.
pub fn check_rewind(record: &Record, history: &History, report: &mut Report) {
    let is_rewound =
        |shard| record.rewind.as_ref().is_some_and(|r| r.intact_until.contains_key(&shard));
    for located in list_run_events(record).filter(|e| e.event.kind == EventKind::Shortfall) {
        require!(report, Recovery, is_rewound(located.shard), "no rewind explains {located:?}");
    }
    for operation in &record.operations {
        if let Call::RefuseCursor { shard } = operation.call {
            require!(report, Api, is_rewound(shard), "no rewind explains {operation:?}");
        }
        check_credited_transfer(history, operation, report);
    }
    check_cursors(record, report);
}

/// A destination that was not rewound still holds its credits, so the source gets its debits back.
fn check_credited_transfer(history: &History, operation: &Operation, report: &mut Report) {
    let Some(rewind) = &history.record.rewind else { return };
    let Call::Send { transfer, outcome: Outcome::Credited(_) } = operation.call else { return };
    if !rewind.may_lose(operation, history.get_shard(transfer.to)) {
        let is_kept = [EventKind::Debit, EventKind::Credit].into_iter().all(|kind| {
            let located = history.find_event(kind, transfer.key());
            located.is_some_and(|e| (e.event.to, e.event.amount) == (transfer.to, transfer.amount))
        });
        require!(report, Recovery, is_kept, "credited, but lost: {operation:?}");
    }
}

/// A cursor that follows a lost event is refused, since its reader would skip the new ones.
fn check_cursors(record: &Record, report: &mut Report) {
    let Some(rewind) = &record.rewind else { return };
    // Each shard has one reader of its own events and one of the feed, so their pages are in order.
    let mut first_lost_indexes = vec![[None; 2]; record.events.len()];
    for operation in &record.operations {
        let (reader_index, shard, offset, events) = match operation.call {
            Call::ReadEvents { shard, offset, ref events } => (0, shard, offset, events),
            Call::ReadFeed { shard, offset, ref events, .. } => (1, shard, offset, events),
            _ => continue,
        };
        let first_lost = &mut first_lost_indexes[shard][reader_index];
        *first_lost = first_lost.filter(|&index| index < offset);
        let (node_index, start) = (operation.node_index, operation.start);
        require!(
            report,
            Recovery,
            first_lost.is_none() || start <= rewind.lost_at,
            "node {node_index} at {start} accepted a cursor at {offset} of shard {shard}, \
             past the lost event {first_lost:?}"
        );
        let log = &record.events[shard];
        let difference = (offset..).zip(events).find(|&(i, event)| log.get(i) != Some(event));
        *first_lost = first_lost.or(difference.map(|(index, _)| index));
    }
}
