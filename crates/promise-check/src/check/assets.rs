//! Checks that no money changes its asset, and that a daily limit is exact.

use std::collections::HashMap;

use super::history::{History, list_run_events};
use super::{Report, require};
use crate::record::{Amount, AssetId, Audit, Call, EventKind, Rejection, compute_asset, is_issuer};

const DAY_MS: i64 = 24 * 3600 * 1000;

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
    let (mut supply, mut balances, mut fees) = (0, 0, 0);
    let events = list_run_events(history.record).map(|located| located.event);
    for event in events.filter(|event| compute_asset(event.account()) == asset) {
        fees += event.fee;
        match is_issuer(event.account()) {
            true => supply -= event.balance_change(),
            false => balances += event.balance_change(),
        }
    }
    let is_expected =
        audit.ok && (audit.supply, audit.balances, audit.fees) == (supply, balances, fees);
    let evidence = format_args!("expected supply {supply}, balances {balances} and fees {fees}");
    require!(report, Assets, is_expected, "{evidence} of asset {asset}: {audit:?}");
}

/// An account pays only after its limit is confirmed, and captures no hold.
fn check_limits(history: &History, report: &mut Report) {
    let limits = history.record.operations.iter().filter_map(|operation| match operation.call {
        Call::SetDailyLimit { account, amount } => Some((account, amount)),
        _ => None,
    });
    let (limits, mut paid) = (HashMap::<_, _>::from_iter(limits), HashMap::<_, Amount>::new());
    for located in list_run_events(history.record) {
        let event = located.event;
        let is_rejected = event.reason == Some(Rejection::LimitExceeded);
        if !is_rejected && !matches!(event.kind, EventKind::Debit | EventKind::HoldCreated) {
            continue;
        }
        let Some(&limit) = limits.get(&event.from) else {
            require!(report, Limits, !is_rejected, "the payer of {event:?} has no limit");
            continue;
        };
        let paid = paid.entry((event.from, event.unix_ms / DAY_MS)).or_default();
        let used = *paid + history.get_state_before(located).held;
        let is_exceeded = used + event.amount > limit;
        require!(report, Limits, is_exceeded == is_rejected, "{used} of {limit} used at {event:?}");
        *paid += if event.kind == EventKind::Debit { event.amount } else { 0 };
    }
}
