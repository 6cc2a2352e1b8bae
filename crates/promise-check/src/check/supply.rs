//! Checks that money is conserved: in the logs, in the audits under load and in the final audit.

use super::history::{History, list_run_events};
use super::{Report, require};
use crate::record::{
    Amount, Audit, Call, EventKind, ISSUER, Micros, Operation, Outcome, compute_asset,
};

/// A mint or burn, and the interval within which it was applied.
struct SupplyChange {
    change: Amount,
    earliest: Micros,
    latest: Micros,
}

pub fn check_supply(history: &History, report: &mut Report) {
    check_account_states(history, report);
    let changes = list_supply_changes(history);
    for operation in &history.record.operations {
        if let Call::ReadAudit(audit) = operation.call {
            require!(report, Audit, is_balanced(audit), "unbalanced: {operation:?}");
            if history.record.rewind.as_ref().is_some_and(|r| operation.start <= r.lost_at) {
                continue;
            }
            let (lowest, highest) = compute_change_bounds(&changes, operation);
            let change = audit.supply - history.record.initial_audit.supply;
            let evidence = format_args!("supply changed by {change}, not {lowest}..={highest}");
            require!(
                report,
                Audit,
                (lowest..=highest).contains(&change),
                "{evidence}: {operation:?}"
            );
        }
    }

    let (initial, actual) = (history.record.initial_audit, history.record.final_audit);
    let debits = list_run_events(history.record)
        .filter(|e| e.event.kind == EventKind::Debit && compute_asset(e.event.from) == 0);
    let supply = initial.supply + changes.iter().map(|change| change.change).sum::<Amount>();
    let fees = initial.fees + debits.map(|debit| debit.event.fee).sum::<Amount>();
    let debt_changes = (list_run_events(history.record).map(|located| located.event))
        .filter(|event| compute_asset(event.account()) == 0)
        .map(|event| event.get_debt_change());
    let adjustment = initial.recovery_adjustment + debt_changes.sum::<Amount>();
    let is_expected = (actual.supply, actual.fees, actual.recovery_adjustment, actual.in_flight)
        == (supply, fees, adjustment, 0);
    let evidence = format_args!(
        "expected supply {supply}, fees {fees}, recovery_adjustment {adjustment} and in_flight 0"
    );
    require!(report, P3, is_expected && is_balanced(actual), "{evidence}: {actual:?}");
}

fn is_balanced(audit: Audit) -> bool {
    let parts = [audit.balances, audit.fees, audit.in_flight];
    let total = audit.supply + audit.recovery_adjustment;
    audit.ok && parts.iter().all(|&part| part >= 0) && total == parts.iter().sum::<Amount>()
}

/// No balance is ever negative, and a frozen account pays only seizures.
fn check_account_states(history: &History, report: &mut Report) {
    for (account, states) in &history.states {
        let log = &history.record.events[history.get_shard(*account)];
        for state in &states[1..] {
            require!(report, P3, state.balance >= 0, "account {account} is negative: {state:?}");
            require!(report, P3, state.debt >= 0, "account {account} repaid too much: {state:?}");
            let event = log.get(state.position - 1);
            let has_paid = event.is_some_and(|e| {
                e.kind == EventKind::Debit && !e.is_seizure && !history.may_be_restored(e)
            });
            require!(report, Api, !(state.frozen && has_paid), "a frozen account paid: {event:?}");
        }
    }
}

/// The supply changes with the issuer's balance: at a mint's debit, and at a burn's credit.
fn list_supply_changes(history: &History) -> Vec<SupplyChange> {
    let events = list_run_events(history.record).map(|located| located.event);
    events
        .filter(|event| event.account() == ISSUER)
        .map(|event| {
            let confirmations = history.get_writes(event.key()).iter().filter(|write| match write
                .call
                .get_outcome()
            {
                Some((_, Outcome::Saved(_))) => event.kind == EventKind::Debit,
                reply => matches!(reply, Some((_, Outcome::Credited(_)))),
            });
            SupplyChange {
                change: -event.balance_change(),
                earliest: history.find_cause_time(event).unwrap_or(0),
                latest: confirmations.map(|write| write.end).min().unwrap_or(Micros::MAX),
            }
        })
        .collect()
}

/// An audit includes the changes confirmed before it began, and may include concurrent ones.
fn compute_change_bounds(changes: &[SupplyChange], audit: &Operation) -> (Amount, Amount) {
    let (mut lowest, mut highest) = (0, 0);
    for &SupplyChange { change, earliest, latest } in changes {
        if earliest <= audit.end {
            let is_confirmed = latest < audit.start;
            lowest += if is_confirmed { change } else { change.min(0) };
            highest += if is_confirmed { change } else { change.max(0) };
        }
    }
    (lowest, highest)
}
