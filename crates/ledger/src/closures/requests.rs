//! Decides a request to close an account, or to resume its sweeps.

use bursa_protocol::*;

use crate::closures::ClosureStep;
use crate::entry::AccountUpdate;
use crate::leader::operations::{Planner, Query};

pub fn validate_close_request(request: &CloseRequest) -> Result<usize, String> {
    let CloseRequest { account, sweep_to, .. } = *request;
    let mut fields = [("account", account), ("sweep_to", sweep_to)].into_iter();
    match fields.find(|&(_, id)| get_account_name(id).is_some()) {
        Some((field, id)) => Err(format!("{field} is the system account {}", format_account(id))),
        None if account == sweep_to => Err(format!("sweep_to is account {account} itself")),
        None if !have_same_asset(account, sweep_to) => {
            Err(format!("sweep_to is account {sweep_to}, which has another asset than {account}"))
        }
        // The answer may list every shard.
        None => Ok(16),
    }
}

pub fn plan_close_request(
    planner: &mut Planner,
    request: CloseRequest,
    freeze_version: u64,
) -> Query {
    let (ledger, CloseRequest { account, sweep_to, .. }) = (planner.builder.ledger, request);
    match is_new_request(planner, request) {
        Err(error) => return Query::Fail(error),
        Ok(false) => return Query::GetClosure(account),
        // A delayed copy must not sweep past a later freeze, or close after a later unfreeze.
        Ok(true) if !planner.has_freeze_version(account, freeze_version) => {
            return Query::Fail(RequestError::FreezeVersionConflict(account));
        }
        Ok(true) => {}
    }
    let destination = planner.builder.get_shard(sweep_to);
    if planner.sender.is_known_account(ledger, sweep_to) {
        planner.closing.insert(account, request);
        planner.header.account_updates.push(AccountUpdate::Closure(ClosureStep::Begin(request)));
        Query::GetClosure(account)
    } else if destination == ledger.shard {
        Query::Fail(CloseError::SweepTargetUnknown(sweep_to).into())
    } else {
        let probe_number = planner.sender.send_probe(planner.builder.ledger, destination);
        Query::VerifySweepTarget { request, freeze_version, probe_number }
    }
}

pub fn plan_resumption(
    planner: &mut Planner,
    recovery_count: u32,
    mut accounts: Vec<AccountId>,
) -> Query {
    let ledger = planner.builder.ledger;
    if ledger.get_last_recovery().is_some_and(|it| it.recovery_count == recovery_count) {
        accounts.retain(|account| ledger.closures.paused.contains(account));
        let steps = accounts.into_iter().map(|account| ClosureStep::Resume { account });
        planner.header.account_updates.extend(steps.map(AccountUpdate::Closure));
    }
    Query::ListPausedClosures
}

/// Returns whether `request` starts a closure or changes one, unlike a resend.
fn is_new_request(planner: &Planner, request: CloseRequest) -> Result<bool, RequestError> {
    let (ledger, CloseRequest { account, sweep_to, .. }) = (planner.builder.ledger, request);
    let closures = &ledger.closures;
    if ledger.accounts.get_balance(account).is_none() {
        return Err(RequestError::UnknownAccount(account));
    }
    let is_closed = |id| closures.is_closed(id) || planner.closing.contains_key(&id);
    let planned = planner.closing.get(&account);
    let current_target = planned.map(|it| it.sweep_to);
    let current_target = current_target.or(closures.get_account(account).map(|it| it.sweep_to));
    let status =
        if planned.is_some() { AccountStatus::Closing } else { closures.get_status(account) };
    let has_funds = status == AccountStatus::Closing && ledger.get_total_balance(account) > 0;
    // Only a sweep that cannot happen is redirected, so a delayed resend cannot undo that.
    if let Some(target) =
        current_target.filter(|&it| it != sweep_to && !(has_funds && is_closed(it)))
    {
        return Err(CloseError::SweepTargetConflict { account, sweep_to: target }.into());
    }
    // A request for the current target may be a resend, so it must not override a later freeze.
    if current_target == Some(sweep_to) {
        return Ok(false);
    }
    let closing_count = closures.unfinished.len() + planner.closing.len();
    let limits = ledger.spending_limits.get(account).map(|it| it.limits).unwrap_or_default();
    if !request.may_sweep_frozen && planner.is_frozen(account) {
        Err(CloseError::AccountFrozen(account).into())
    } else if !request.may_sweep_frozen && limits != DebitLimits::default() {
        // A sweep takes the whole balance, and whatever arrives later, regardless of the limits.
        Err(CloseError::AccountLimited(account).into())
    } else if is_closed(sweep_to) {
        Err(CloseError::SweepTargetClosed(sweep_to).into())
    } else if status == AccountStatus::Open && closing_count >= CLOSING_ACCOUNTS_MAX {
        Err(CloseError::TooManyClosures.into())
    } else if planner.builder.is_disk_full {
        Err(RequestError::DiskFull)
    } else {
        Ok(true)
    }
}
