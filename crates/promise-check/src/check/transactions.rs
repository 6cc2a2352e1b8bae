//! Checks that each posting draws on its sources in order, and why a transaction is rejected.

use std::collections::HashMap;

use super::history::{History, LocatedEvent, list_run_events};
use super::payments::list_attempts;
use super::{Report, require};
use crate::record::{AccountId, Amount, EventKind, Payment, Rejection, Source};

pub fn check_transactions(history: &History, report: &mut Report) {
    for located in list_run_events(history.record).filter(|it| it.event.kind == EventKind::Debit) {
        let attempts = list_attempts(history, located.event.key());
        let mut attempts = attempts.filter(|payment| payment.is_transaction()).peekable();
        // A restored debit has the balances of the lost history.
        if attempts.peek().is_some() && !history.may_be_restored(located.event) {
            let is_in_order = attempts.any(|payment| is_drawn_in_order(history, payment, located));
            require!(report, Transactions, is_in_order, "an earlier source could pay {located:?}");
        }
    }
}

/// Whether each source before the payer of `debit` has paid its `max`, or has nothing available.
fn is_drawn_in_order(history: &History, payment: &Payment, debit: LocatedEvent) -> bool {
    let event = debit.event;
    let sources = payment.get_sources(event.leg_index).iter();
    sources.take_while(|source| source.account != event.from).all(|&Source { account, max }| {
        let parts = history.list_parts(EventKind::Debit, payment.key, event.leg_index);
        let paid = parts.filter(|part| part.event.from == account).map(|part| part.event.amount);
        max == Some(paid.sum()) || history.get_state(account, debit.index).get_available() == 0
    })
}

/// Whether `reason` holds for the transaction `payment` at the position of its `rejection`.
pub fn is_transaction_reason_true(
    history: &History,
    payment: &Payment,
    rejection: LocatedEvent,
    reason: Rejection,
) -> Option<bool> {
    let mut payers = payment.sources.iter().flatten().map(|source| source.account);
    let postings = payment.legs.iter().zip(&payment.sources);
    match reason {
        Rejection::InsufficientFunds => Some(!is_funded(history, payment, rejection.index)),
        // The load names another customer's account only if that is on another shard.
        Rejection::PayersNotColocated => {
            Some(payers.any(|it| history.get_shard(it) != rejection.shard))
        }
        Rejection::SameAccount => Some(
            postings
                .into_iter()
                .any(|(leg, sources)| sources.iter().any(|it| it.account == leg.to)),
        ),
        Rejection::UnknownAccount if payers.any(|it| history.uncertain_accounts.contains(&it)) => {
            Some(true)
        }
        // The rules of a split decide.
        _ => None,
    }
}

fn is_funded(history: &History, payment: &Payment, position: usize) -> bool {
    let mut changes = HashMap::<AccountId, Amount>::new();
    payment.legs.iter().zip(&payment.sources).all(|(leg, sources)| {
        let mut unpaid = leg.amount;
        for source in sources {
            let (mut state, change) = (
                history.get_state(source.account, position),
                changes.entry(source.account).or_default(),
            );
            state.balance += *change;
            let amount = state.get_available().min(source.max.unwrap_or(unpaid)).min(unpaid);
            (*change, unpaid) = (*change - amount, unpaid - amount);
        }
        *changes.entry(leg.to).or_default() += leg.amount;
        unpaid == 0
    })
}
