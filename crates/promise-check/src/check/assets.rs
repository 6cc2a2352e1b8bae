//! Checks that no money changes its asset, and that a spending limit is exact.

use std::collections::HashMap;

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;

use super::history::{History, list_run_events};
use super::{Report, require};
use crate::record::{
    Amount, AssetId, Audit, Call, EventKind, LimitPeriod, Rejection, UnixMs, compute_asset,
    is_issuer,
};

pub fn check_assets(history: &History, report: &mut Report) {
    for event in list_run_events(history.record).map(|located| located.event) {
        let is_movement =
            matches!(event.kind, EventKind::Debit | EventKind::Credit | EventKind::HoldCreated);
        let is_mixed = is_movement && compute_asset(event.from) != compute_asset(event.to);
        require!(report, Assets, !is_mixed, "two assets in {event:?}");
    }
    for operation in &history.record.operations {
        if let Call::ReadFinalAssetAudit { asset, audit } = operation.call {
            check_final_audit(history, asset, audit, report);
        }
    }
    check_limits(history, report);
}

fn check_final_audit(history: &History, asset: AssetId, audit: Audit, report: &mut Report) {
    let (mut supply, mut balances, mut fees, mut debts) = (0, 0, 0, 0);
    let events = list_run_events(history.record).map(|located| located.event);
    for event in events.filter(|event| compute_asset(event.account()) == asset) {
        fees += event.fee;
        debts += event.get_debt_change();
        match is_issuer(event.account()) {
            true => supply -= event.balance_change(),
            false => balances += event.balance_change(),
        }
    }
    let is_expected = audit.ok
        && (audit.supply, audit.balances, audit.fees, audit.recovery_adjustment)
            == (supply, balances, fees, debts);
    let evidence = format_args!(
        "expected supply {supply}, balances {balances}, fees {fees} and debts {debts}"
    );
    require!(report, Assets, is_expected, "{evidence} of asset {asset}: {audit:?}");
}

/// An account pays only after its limit is confirmed. A capture follows the end of its hold, and so fits.
fn check_limits(history: &History, report: &mut Report) {
    let limits = history.record.operations.iter().filter_map(|operation| match operation.call {
        Call::SetLimit { account, period, amount } => Some((account, (period, amount))),
        _ => None,
    });
    let (limits, mut paid) = (HashMap::<_, _>::from_iter(limits), HashMap::<_, Amount>::new());
    for located in list_run_events(history.record) {
        let event = located.event;
        let is_rejected = event.reason == Some(Rejection::LimitExceeded);
        if event.is_seizure {
            require!(report, Limits, !is_rejected, "a limit stopped the seizure {event:?}");
            continue;
        }
        if !is_rejected && !matches!(event.kind, EventKind::Debit | EventKind::HoldCreated) {
            continue;
        }
        let Some(&(period, limit)) = limits.get(&event.from) else {
            // The history has no `SetLimit` that a rewind can have lost.
            let may_have_limit = history.record.rewind.is_some() && compute_asset(event.from) > 0;
            require!(
                report,
                Limits,
                !is_rejected || may_have_limit,
                "the payer of {event:?} has no limit"
            );
            continue;
        };
        let paid =
            paid.entry((event.from, compute_period_start(period, event.unix_ms))).or_default();
        let used = *paid + history.get_state_before(located).held;
        // A recovery restores payments regardless of limits.
        let is_restored = event.kind == EventKind::Debit && history.may_be_restored(event);
        let is_right = is_restored || (used + event.amount > limit) == is_rejected;
        require!(report, Limits, is_right, "{used} of {limit} used at {event:?}");
        *paid += if event.kind == EventKind::Debit { event.amount } else { 0 };
    }
}

fn compute_period_start(period: LimitPeriod, time: UnixMs) -> Date {
    let time = Timestamp::from_millisecond(time).unwrap_or_default();
    let date = Offset::UTC.to_datetime(time).date();
    match period {
        LimitPeriod::Day => date,
        LimitPeriod::Month => date.first_of_month(),
    }
}
