//! Checks the event logs: each movement was requested, and is credited once and in order.

use std::collections::HashMap;

use super::history::{History, LocatedEvent, list_run_events};
use super::{Report, require};
use crate::record::{Call, EventKind};

pub fn check_receipts(history: &History, report: &mut Report) {
    for located in list_run_events(history.record) {
        let expected_shard = history.get_shard(located.event.account());
        require!(report, P1, expected_shard == located.shard, "wrong shard: {located:?}");
        if matches!(located.event.kind, EventKind::Debit | EventKind::Credit) {
            check_movement(history, located, report);
        }
    }
    check_sequences(history, report);
}

fn check_movement(history: &History, located: LocatedEvent, report: &mut Report) {
    let (event, key) = (located.event, located.event.key());
    let writes = history.get_writes(key);
    let is_first = history.find_event(event.kind, key).is_some_and(|e| e.index == located.index);
    if event.kind == EventKind::Credit {
        require!(report, P1, is_first, "credited twice: {located:?}");
        let has_debit = history.find_event(EventKind::Debit, key).is_some_and(|debit| {
            let debit = debit.event;
            (debit.to, debit.amount, debit.sequence) == (event.to, event.amount, event.sequence)
        });
        require!(report, P1, has_debit, "credit without an equal debit: {located:?}");
        return;
    }

    require!(report, Idempotence, is_first, "applied twice: {located:?}; {writes:?}");
    let has_cause = history.find_cause_time(event).is_some();
    require!(report, Refusal, has_cause, "no attempt can have caused {located:?}: {writes:?}");
    if event.kind == EventKind::Debit {
        let has_credit = history.find_event(EventKind::Credit, key).is_some();
        require!(report, P1, has_credit, "never credited: {located:?}");
        let is_fee_allowed = writes.iter().any(|write| {
            matches!(write.call, Call::Send { transfer, outcome }
                if outcome.may_move_money() && (0..=transfer.max_fee).contains(&event.fee))
        });
        require!(report, P5, is_fee_allowed, "fee above max_fee: {located:?}; {writes:?}");
        let is_local = history.get_shard(event.to) == located.shard;
        require!(report, Isolation, !is_local || event.fee == 0, "local fee: {located:?}");
    }
}

/// In each pair, debits and credits carry consecutive sequences. Local transfers carry none.
fn check_sequences(history: &History, report: &mut Report) {
    let mut next_sequences = HashMap::new();
    for event in history.record.events.iter().flatten() {
        if matches!(event.kind, EventKind::Debit | EventKind::Credit) {
            let (source, destination) =
                (history.get_shard(event.from), history.get_shard(event.to));
            let next = next_sequences.entry((event.kind, source, destination)).or_insert(0);
            let expected = (source != destination).then_some(*next);
            require!(report, P2, event.sequence == expected, "expected {expected:?}: {event:?}");
            *next = event.sequence.map_or(*next, |sequence| sequence + 1);
        }
    }
}
