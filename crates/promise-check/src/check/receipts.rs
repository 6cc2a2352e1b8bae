//! Checks the event logs: each movement was requested, and is credited once and in order.

use std::collections::HashMap;

use super::history::{History, LocatedEvent, list_run_events};
use super::{Report, require};
use crate::record::EventKind;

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
    let is_first = history.is_first_event(located);
    if event.kind == EventKind::Credit {
        require!(report, P1, is_first, "credited twice: {located:?}");
        let has_debit = history.find_counterpart(EventKind::Debit, event).is_some_and(|debit| {
            let debit = debit.event;
            // A recovery keeps the uncommitted end of a log, and numbers restored debits after it.
            let has_sequence = debit.sequence == event.sequence || history.may_be_restored(debit);
            (debit.to, debit.amount) == (event.to, event.amount) && has_sequence
        });
        require!(report, P1, has_debit, "credit without an equal debit: {located:?}");
        return;
    }

    require!(report, Idempotence, is_first, "applied twice: {located:?}; {writes:?}");
    let has_cause = history.find_cause_time(event).is_some();
    require!(report, Refusal, has_cause, "no attempt can have caused {located:?}: {writes:?}");
    if event.kind == EventKind::Debit {
        let has_credit = history.find_counterpart(EventKind::Credit, event).is_some();
        require!(report, P1, has_credit, "never credited: {located:?}");
        let max_fee = writes.iter().filter_map(|write| write.call.get_max_fee()).max();
        let is_fee_allowed =
            event.fee >= 0 && history.compute_total_fee(key) <= max_fee.unwrap_or(0);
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
