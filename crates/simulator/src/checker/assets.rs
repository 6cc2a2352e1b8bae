//! The assets of a run, and the check of spending limits.

use std::collections::BTreeMap;

use bursa_protocol::{
    AccountId, Amount, AssetId, Event, FIRST_ASSET, HoldState, ISSUER_ACCOUNT, LedgerOperation,
    LimitPeriod, Operation, RecordKind, RejectReason, Response, SUPPLY_MAX, ShardId, get_asset,
    get_asset_fee_account, get_issuer_account, get_shard, is_issuer_account, is_system_account,
};
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;

use super::{Checker, OpenRequest};
use crate::violation::{Verdict, require};

/// Of the assets after the first, by ascending id. They are below and above most first assets'.
pub const LATER_FEE_CEILINGS: [Amount; 2] = [7, 50_000];

pub const ASSET_COUNT: AssetId = 1 + LATER_FEE_CEILINGS.len() as AssetId;

/// Clients set an account's limit before its first payment, and then only raise it.
#[derive(Default)]
pub struct LimitChecker {
    limits: BTreeMap<AccountId, LimitBounds>,
    /// A recovery can lose a limit, and restores payments regardless of one.
    pub has_recovered: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct LimitBounds {
    confirmed: Amount,
    requested: Amount,
}

pub fn get_fee_ceiling(first_ceiling: Amount, payer: AccountId) -> Amount {
    match get_asset(payer) {
        FIRST_ASSET => first_ceiling,
        asset => LATER_FEE_CEILINGS[usize::from(asset) - 1],
    }
}

/// The accounts of one asset get daily limits, and those of the other monthly ones.
pub fn get_limit_period(account: AccountId) -> LimitPeriod {
    if get_asset(account) == 1 { LimitPeriod::Day } else { LimitPeriod::Month }
}

fn compute_period_start(period: LimitPeriod, unix_ms: u64) -> Date {
    let time = Timestamp::from_millisecond(unix_ms as i64).expect("no clock passes the year 9999");
    let date = Offset::UTC.to_datetime(time).date();
    match period {
        LimitPeriod::Day => date,
        LimitPeriod::Month => date.first_of_month(),
    }
}

/// Returns the fee accounts and the issuers that `shard` has.
pub fn list_system_accounts(shard: ShardId, shard_count: u32) -> impl Iterator<Item = AccountId> {
    let has_issuers = get_shard(ISSUER_ACCOUNT, shard_count) == shard;
    let issuers = (0..ASSET_COUNT).map(get_issuer_account).filter(move |_| has_issuers);
    (0..ASSET_COUNT).map(move |asset| get_asset_fee_account(asset, shard)).chain(issuers)
}

/// A ledger lacks the system accounts of an asset until it knows that. Returns the initial balance
/// of such an account.
pub fn find_implied_balance(account: AccountId) -> Option<Amount> {
    let is_implied = is_system_account(account) && get_asset(account) != FIRST_ASSET;
    is_implied.then_some(if is_issuer_account(account) { SUPPLY_MAX } else { 0 })
}

impl LimitChecker {
    pub fn may_have_limit(&self, account: AccountId) -> bool {
        self.limits.contains_key(&account)
    }

    pub fn record_request(&mut self, operation: &Operation) {
        if let Operation::Ledger(LedgerOperation::SetLimits { account, limits, .. }) = operation {
            let bounds = self.limits.entry(*account).or_default();
            let amount =
                limits.0[get_limit_period(*account) as usize].expect("the load removes no limit");
            bounds.requested = bounds.requested.max(amount);
        }
    }
}

impl Checker {
    /// Checks `event` before the model applies it.
    pub(super) fn check_spending_limit(&mut self, shard: ShardId, event: &Event) -> Verdict {
        let Event { record, stamp, .. } = event;
        let is_rejected = record.kind == RecordKind::Rejected(RejectReason::LimitExceeded);
        let Some(&bounds) = self.limits.limits.get(&record.from) else {
            require!(!is_rejected, "rejection", "the payer of {event:?} has no limit");
            return Ok(());
        };
        let spends = record.kind.debits_payer() || record.kind == RecordKind::Hold(HoldState::Held);
        self.counters.add("checks/seizures from limited accounts", event.details.is_seizure.into());
        if self.limits.has_recovered || event.details.is_seizure || !(spends || is_rejected) {
            return Ok(());
        }
        let version = self.model.get_version(shard);
        let usage = self.get_limit_usage(record.from, version, stamp.unix_ms) + record.amount;
        let is_correct = match is_rejected {
            true => usage > bounds.confirmed,
            false => usage <= bounds.requested,
        };
        require!(is_correct, "limits", "{event:?} uses {usage} of {bounds:?}");
        self.counters.add("checks/spending limits", 1);
        let is_monthly = get_limit_period(record.from) == LimitPeriod::Month;
        self.counters.add("checks/monthly limits exceeded", (is_monthly && is_rejected).into());
        Ok(())
    }

    /// Returns false if the limit of `payer` surely forbids `amount` just after `event` of its shard.
    pub(super) fn may_spend_after(&self, event: &Event, payer: AccountId, amount: Amount) -> bool {
        let bounds = self.limits.limits.get(&payer).filter(|_| !self.limits.has_recovered);
        bounds.is_none_or(|bounds| {
            let usage = self.get_limit_usage(payer, event.index as usize + 1, event.stamp.unix_ms);
            usage.saturating_add(amount) <= bounds.requested
        })
    }

    /// Returns false unless `response` is about limits or the accounts of a group.
    pub(super) fn check_asset_response(
        &mut self,
        request: &OpenRequest,
        response: &Response,
    ) -> Verdict<bool> {
        let Operation::Ledger(operation) = &request.operation else { return Ok(false) };
        match (operation, response) {
            (LedgerOperation::SetLimits { account, limits, .. }, Response::Limits(found)) => {
                let amounts = found.iter().flatten().flat_map(|it| &it.debit_limits);
                let amount = amounts.map(|it| it.amount).next();
                let expected = limits.0[get_limit_period(*account) as usize];
                require!(amount == expected, "limits", "{operation:?} got {found:?}");
                let bounds = self.limits.limits.get_mut(account).expect("it was recorded");
                bounds.confirmed = bounds.confirmed.max(amount.unwrap_or(0));
            }
            (LedgerOperation::CreateGroupAccounts { accounts }, Response::AccountsCreated(ids)) => {
                let is_match = accounts.len() == ids.len()
                    && accounts.iter().zip(ids).all(|(account, &created)| {
                        get_asset(created.id) == account.asset
                            && self.is_creation(request, &account.key.external_id, created)
                    });
                require!(is_match, "linearizability", "{operation:?} got {ids:?}");
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Returns the open holds at `version`, plus the payments of the period that has `unix_ms`.
    fn get_limit_usage(&self, account: AccountId, version: usize, unix_ms: u64) -> Amount {
        let events = self.model.get_events(self.model.get_shard(account))[..version].iter();
        let get_start = |unix_ms| compute_period_start(get_limit_period(account), unix_ms);
        let payments =
            events.filter(|it| it.record.from == account && it.record.kind.debits_payer()).filter(
                |it| !it.details.is_seizure && get_start(it.stamp.unix_ms) == get_start(unix_ms),
            );
        let held = self.model.get_account_at(account, version).map_or(0, |state| state.held);
        held + payments.map(|event| event.record.amount).sum::<Amount>()
    }
}
