//! Checks that a hold ends exactly once, in time, and as its clients were told.

use super::history::{History, LocatedEvent, list_run_events};
use super::{Report, require};
use crate::record::{
    Call, CapturePayment, Event, EventKind, HoldAction, HoldState, Leg, Operation, Outcome,
    Rejection, TransferKey, UnixMs, compute_total,
};

/// An expired hold's funds are available within this many blocks.
const MAX_EXPIRY_DELAY_BLOCKS: u64 = 2;

pub fn check_holds(history: &History, report: &mut Report) {
    for located in list_run_events(history.record) {
        if located.event.kind == EventKind::HoldCreated {
            check_creation(history, located, report);
            check_expiry(history, located, report);
        } else if located.event.kind.get_hold_ending().is_some() {
            check_ending(history, located, report);
        } else if located.event.kind == EventKind::Debit {
            check_capture_legs(history, located, report);
        }
    }
    for operation in &history.record.operations {
        check_reply(history, operation, report);
    }
    for (account, states) in &history.states {
        let state = states.iter().find(|state| state.held > state.balance.max(0));
        require!(report, Holds, state.is_none(), "account {account} spent held funds: {state:?}");
    }
}

/// The state of a hold that a reply reports. `None` as the state means that it was not created.
pub fn get_reported_state(call: &Call) -> Option<(TransferKey, Option<HoldState>)> {
    let (key, outcome) = match *call {
        Call::ReadHold { key, state } => return Some((key, state)),
        Call::CreateHold { hold, outcome: Outcome::Held { state, .. } } => {
            return Some((hold.key(), Some(state)));
        }
        Call::EndHold { key, outcome, .. } => (key, outcome),
        _ => return None,
    };
    let state = match outcome {
        Outcome::Saved(_) | Outcome::Credited(_) => HoldState::Captured,
        Outcome::Voided { .. } => HoldState::Voided,
        Outcome::Rejected { reason: Rejection::HoldCaptured } => HoldState::Captured,
        Outcome::Rejected { reason: Rejection::HoldVoided } => HoldState::Voided,
        Outcome::Rejected { reason: Rejection::HoldExpired } => HoldState::Expired,
        _ => return None,
    };
    Some((key, Some(state)))
}

fn check_creation(history: &History, created: LocatedEvent, report: &mut Report) {
    let key = created.event.key();
    let writes = history.get_writes(key);
    let is_first = history.is_first_event(created);
    let rejection = history.find_event(EventKind::Rejected, key);
    let is_only = is_first && rejection.is_none();
    require!(report, Holds, is_only, "{created:?} is not its id's only outcome: {rejection:?}");
    let has_cause = history.find_cause_time(created.event).is_some();
    require!(report, Holds, has_cause, "no attempt can have caused {created:?}: {writes:?}");
    let is_frozen = history.get_state_before(created).frozen;
    require!(report, Api, !is_frozen, "a frozen account made a hold: {created:?}");

    let count_replies = |is_counted: fn(Outcome) -> bool| {
        let outcomes = writes.iter().filter_map(|write| match write.call {
            Call::EndHold { action: HoldAction::Cancel, .. } => None,
            Call::CreateHold { outcome, .. } | Call::EndHold { outcome, .. } => Some(outcome),
            _ => None,
        });
        outcomes.filter(|&outcome| is_counted(outcome)).count()
    };
    let creation_count = count_replies(|o| matches!(o, Outcome::Held { replayed: false, .. }));
    let ending_count = count_replies(|outcome| {
        outcome == Outcome::Voided { replayed: false }
            || outcome.acceptance().is_some_and(|acceptance| !acceptance.replayed)
    });
    let is_replayed = creation_count <= 1 && ending_count <= 1;
    require!(report, Idempotence, is_replayed, "not `replayed`: {writes:?}");

    let is_captured = history.find_event(EventKind::HoldCaptured, key).is_some();
    let debit = history.find_event(EventKind::Debit, key);
    require!(report, Holds, is_captured || debit.is_none(), "paid without a capture: {debit:?}");
}

fn check_ending(history: &History, ending: LocatedEvent, report: &mut Report) {
    let (event, key) = (ending.event, ending.event.key());
    let first = history.find_hold_ending(key);
    let is_only = first.is_some_and(|first| first.index == ending.index);
    require!(report, Holds, is_only, "ended twice: {first:?} and {ending:?}");
    let created = history.find_event(EventKind::HoldCreated, key);
    let is_same = created.is_some_and(|created| {
        created.index < ending.index && created.event.get_leg() == event.get_leg()
    });
    require!(report, Holds, is_same, "{ending:?} does not end {created:?}");
    let has_cause =
        event.kind == EventKind::HoldExpired || history.find_cause_time(event).is_some();
    require!(report, Holds, has_cause, "no attempt can have caused {ending:?}");
    if event.kind == EventKind::HoldCaptured {
        let debit = history.list_legs(EventKind::Debit, key).min_by_key(|debit| debit.index);
        let paid = list_paid_legs(history, key);
        let is_paid = debit.is_some_and(|debit| debit.index == ending.index + 1)
            && (paid.len() > 1 || paid[0].to == event.to)
            && (1..=event.amount).contains(&compute_total(&paid));
        require!(report, Holds, is_paid, "{ending:?} is not followed by its payment: {debit:?}");
    }
}

/// The debits of a hold's id are all legs of one capture, with no other event between them.
fn check_capture_legs(history: &History, debit: LocatedEvent, report: &mut Report) {
    let key = debit.event.key();
    if find_lifetime(history, key).is_none() {
        return;
    }
    let is_paid = history.get_writes(key).iter().any(|write| match write.call {
        Call::EndHold { action: HoldAction::Capture { payment, .. }, outcome, .. } => {
            outcome.may_move_money() && is_capture_paid(history, key, payment)
        }
        _ => false,
    });
    require!(report, Transactions, is_paid, "not all legs of one capture: {debit:?}");
    // A resend pays the legs that a recovery has lost.
    if debit.event.leg_index > 0 && !history.may_be_restored(debit.event) {
        let previous = history.record.events[debit.shard][..debit.index].last();
        let is_adjacent = previous.is_some_and(|event| event.key() == key);
        require!(report, Transactions, is_adjacent, "not saved at once: {debit:?}");
    }
}

fn list_paid_legs(history: &History, key: TransferKey) -> Vec<Leg> {
    history.list_legs(EventKind::Debit, key).map(|debit| debit.event.get_leg()).collect()
}

fn is_capture_paid(history: &History, key: TransferKey, payment: CapturePayment) -> bool {
    let paid = list_paid_legs(history, key);
    history.list_possible_holds(key).into_iter().any(|held| payment.list_legs(held) == paid)
}

fn check_expiry(history: &History, created: LocatedEvent, report: &mut Report) {
    let key = created.event.key();
    let Some(lifetime_ms) = find_lifetime(history, key) else { return };
    let expires_at = created.event.unix_ms + lifetime_ms;
    let log = &history.record.events[created.shard];
    let ending = history.find_hold_ending(key).map(|ending| ending.event);
    if let Some(ending) = ending {
        let is_due = ending.unix_ms >= expires_at;
        // While a shard's time stands still, its holds expire by block count.
        let elapsed_blocks = ending.height.saturating_sub(created.event.height);
        let is_due_by_blocks =
            elapsed_blocks * history.record.block_interval_ms >= lifetime_ms as u64;
        let is_in_time = match ending.kind {
            EventKind::HoldExpired => is_due || is_due_by_blocks,
            // A restored capture has the time of the recovery.
            EventKind::HoldCaptured => !is_due || history.may_be_restored(ending),
            _ => true,
        };
        require!(report, Holds, is_in_time, "expires at {expires_at}, but {ending:?}");
    }
    let end_index = history.find_hold_ending(key).map_or(log.len(), |ending| ending.index);
    let due_index = log.partition_point(|event| event.unix_ms < expires_at);
    let overdue_events = log.get(due_index..end_index).unwrap_or_default();
    // A shard serves no client until its recovery ends, which may restore the hold's capture.
    let is_recovery = |event: &&Event| event.kind == EventKind::Recovered;
    let recovery = overdue_events.iter().find(is_recovery).or_else(|| {
        // A recovery that needs the hold's funds ends it, and only then logs its own end.
        let later_events = log[due_index..].iter();
        later_events.take_while(|event| !requires_open_shard(event)).find(is_recovery)
    });
    let is_restored = ending.is_some_and(|ending| {
        ending.kind == EventKind::HoldCaptured && history.may_be_restored(ending)
    });
    if let Some(due) = recovery.or(overdue_events.first()).filter(|_| !is_restored) {
        let height = ending.or(log.last()).map_or(0, |event| event.height);
        let is_released = height <= due.height + MAX_EXPIRY_DELAY_BLOCKS;
        require!(report, Holds, is_released, "{created:?} outlived {due:?} until height {height}");
    }
}

/// Whether no recovery can have written `event`, since no other shard has a copy of it.
fn requires_open_shard(event: &Event) -> bool {
    match event.kind {
        EventKind::Rejected | EventKind::HoldCreated => true,
        EventKind::Debit => event.sequence.is_none(),
        _ => false,
    }
}

/// Every attempt of a hold has the same `expires_in_ms`.
fn find_lifetime(history: &History, key: TransferKey) -> Option<UnixMs> {
    history.get_writes(key).iter().find_map(|write| match write.call {
        Call::CreateHold { hold, .. } => Some(hold.expires_in_ms),
        _ => None,
    })
}

/// Checks a reply against the log, regardless of timing.
fn check_reply(history: &History, operation: &Operation, report: &mut Report) {
    let (key, outcome) = match operation.call {
        Call::CreateHold { hold, outcome } => (hold.key(), outcome),
        Call::EndHold { key, outcome, .. } => (key, outcome),
        _ => return,
    };
    let created = history.find_event(EventKind::HoldCreated, key).map(|created| created.event);
    let paid = list_paid_legs(history, key);
    let is_true = match (&operation.call, outcome) {
        (Call::CreateHold { hold, .. }, Outcome::Held { state, expires_at_ms, .. }) => created
            .is_some_and(|created| {
                let expires_at = created.unix_ms + hold.expires_in_ms;
                created.get_leg() == hold.get_leg()
                    && expires_at_ms == (state == HoldState::Held).then_some(expires_at)
            }),
        (Call::CreateHold { hold, .. }, Outcome::Rejected { .. }) => {
            created.is_none_or(|created| created.get_leg() != hold.get_leg())
        }
        (_, Outcome::Rejected { reason: Rejection::UnknownHold }) => {
            created.is_none() && history.find_event(EventKind::Rejected, key).is_some()
        }
        (&Call::EndHold { action: HoldAction::Capture { payment, .. }, .. }, _)
            if history.find_restored_capture(key).is_some() =>
        {
            // The held amount is lost, so a capture of the whole hold repeats any single payment.
            let is_resend = payment == CapturePayment::Whole && paid.len() == 1
                || is_capture_paid(history, key, payment);
            !outcome.is_final() || outcome.acceptance().is_some() == is_resend
        }
        (&Call::EndHold { action: HoldAction::Capture { payment, .. }, .. }, _) => {
            let legs = created.map(|created| payment.list_legs(created.get_leg()));
            let mut payees = legs.iter().flatten().map(|leg| leg.to);
            match outcome {
                Outcome::Saved(_) | Outcome::Credited(_) => legs.as_ref() == Some(&paid),
                Outcome::Rejected { reason } => match reason {
                    Rejection::HoldCaptured => legs.as_ref() != Some(&paid),
                    Rejection::AmountExceedsHold => {
                        legs.as_deref().map(compute_total) > created.map(|created| created.amount)
                    }
                    Rejection::AccountClosed => payees.any(|payee| history.is_closing(payee)),
                    Rejection::SameAccount => payees.any(|payee| payee == key.account),
                    _ => matches!(reason, Rejection::HoldVoided | Rejection::HoldExpired),
                },
                _ => !outcome.is_final(),
            }
        }
        (Call::EndHold { action: HoldAction::Void, .. }, Outcome::Rejected { reason }) => {
            matches!(reason, Rejection::HoldCaptured | Rejection::HoldExpired)
        }
        _ => true,
    };
    require!(report, Holds, is_true, "{operation:?}, but {created:?} paid {paid:?}");
}
