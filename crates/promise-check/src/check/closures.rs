//! Checks that a closing account only settles its holds and is swept, and that a closed one is empty.

use super::history::{History, LocatedEvent, list_run_events};
use super::{Report, require};
use crate::record::{AccountStatus, Amount, EventKind, is_issuer};

pub fn check_closures(history: &History, report: &mut Report) {
    for located in list_run_events(history.record).filter(|e| !is_issuer(e.event.account())) {
        check_event(history, located, report);
    }
    for (account, states) in &history.states {
        let state = states[states.len() - 1];
        let is_pending = state.status == AccountStatus::Closing;
        require!(report, Closure, !is_pending, "account {account} never closed: {state:?}");
    }
    for operation in &history.record.operations {
        if let Some((account, closure)) = operation.call.get_closure()
            && closure.status == AccountStatus::Closed
        {
            let swept: Amount = history.list_sweeps(account).map(|sweep| sweep.amount).sum();
            require!(report, Closure, closure.swept == swept, "{operation:?}, but swept {swept}");
        }
    }
}

fn check_event(history: &History, located: LocatedEvent, report: &mut Report) {
    let (event, state) = (located.event, history.get_state_before(located));
    let is_sweep = event.kind == EventKind::Debit && history.is_sweep(event);
    let is_allowed = match (state.status, event.kind) {
        (_, EventKind::Rejected) => true,
        (AccountStatus::Open, EventKind::AccountClosing) => {
            history.find_cause_time(event).is_some()
        }
        (AccountStatus::Open, kind) => kind != EventKind::AccountClosed && !is_sweep,
        (AccountStatus::Closing, EventKind::Debit) => {
            is_sweep
                || event.is_seizure
                || history.find_event(EventKind::HoldCaptured, event.key()).is_some()
        }
        // The account's own shard has committed the closure, so only receipts still arrive.
        (AccountStatus::Closing, EventKind::Credit) => event.sequence.is_some(),
        (AccountStatus::Closing, EventKind::AccountClosed) => (state.balance, state.held) == (0, 0),
        (AccountStatus::Closing, kind) => kind != EventKind::HoldCreated,
        (AccountStatus::Closed, _) => false,
    };
    require!(report, Closure, is_allowed, "{located:?} in {state:?}");
}
