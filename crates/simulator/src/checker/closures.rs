//! Checks account closures: a closing account makes no new payment, and a closed one stays empty.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bursa_protocol::{
    AccountId, AccountStatus, CloseError, CloseRequest, Closure, HoldState, Record, RecordKind,
    RejectReason, ShardId,
};

use super::Checker;
use crate::violation::{Verdict, require};

#[derive(Default)]
pub struct ClosureHistory {
    requests: BTreeMap<AccountId, Vec<CloseRequest>>,
    /// A recovery may have lost their closures, which the other shards then still enforce.
    requested_before_recovery: BTreeSet<AccountId>,
}

impl ClosureHistory {
    pub fn record_request(&mut self, request: CloseRequest) {
        self.requests.entry(request.account).or_default().push(request);
    }

    pub fn record_recovery(&mut self) {
        self.requested_before_recovery.extend(self.requests.keys());
    }

    fn get_requests(&self, account: AccountId) -> impl Iterator<Item = &CloseRequest> {
        self.requests.get(&account).into_iter().flatten()
    }

    fn is_requested(&self, Record { from, to, .. }: &Record) -> bool {
        self.get_requests(*from).any(|request| request.sweep_to == *to)
    }
}

impl Checker {
    /// Whether `record` is a payment that no client has sent, to a requested sweep target.
    pub(super) fn is_sweep(&self, record: &Record) -> bool {
        matches!(record.kind, RecordKind::Local | RecordKind::Debit)
            && record.fee == 0
            && !self.keys.contains_key(&(record.from, record.id))
            && !self.details.has_attempt((record.from, record.id))
            && !self.transactions.has_id(record.id)
            && !self.holds.is_origin(record)
            && self.closures.is_requested(record)
    }

    /// Checks `event` against the model before it.
    pub(super) fn check_closure_rules(
        &mut self,
        shard: ShardId,
        event: &bursa_protocol::Event,
    ) -> Verdict {
        let record = &event.record;
        let (payer_status, payee_status) =
            (self.get_status(record.from), self.get_status(record.to));
        let is_allowed = match record.kind {
            RecordKind::Local | RecordKind::Debit => {
                let may_pay = match payer_status {
                    AccountStatus::Open => !self.is_sweep(record),
                    AccountStatus::Closing => {
                        self.is_allowed_sweep(record)
                            || self.is_capture(record)
                            || event.details.is_seizure
                    }
                    // Only a revived payment can have funded it.
                    AccountStatus::Closed => self.is_allowed_sweep(record),
                };
                self.counters.add("paths/sweeps", u64::from(self.is_sweep(record)));
                may_pay
                    && match payee_status {
                        AccountStatus::Open => true,
                        AccountStatus::Closing => record.kind == RecordKind::Debit,
                        AccountStatus::Closed => false,
                    }
            }
            RecordKind::Hold(HoldState::Held) => {
                payer_status == AccountStatus::Open && payee_status != AccountStatus::Closed
            }
            RecordKind::Credit => {
                let is_late = payee_status == AccountStatus::Closing;
                self.counters.add("paths/credits to a closing account", u64::from(is_late));
                payee_status != AccountStatus::Closed
            }
            RecordKind::Rejected(RejectReason::AccountClosed) => {
                let key = (record.from, record.id);
                let legs =
                    self.details.get_leg_payees(key).chain(self.transactions.get_accounts(key));
                let mut payees = legs.chain([record.to]);
                payer_status != AccountStatus::Open
                    || payees.any(|to| self.may_be_refused(shard, to))
            }
            RecordKind::AccountClosing => {
                let has_funds =
                    self.model.get_account(record.from).is_some_and(|it| it.balance > 0);
                self.closures.is_requested(record)
                    && (payer_status != AccountStatus::Closed || has_funds)
            }
            RecordKind::AccountClosed => {
                self.counters.add("paths/completed closures", 1);
                payer_status == AccountStatus::Closing && self.is_settled(record.from)
            }
            _ => true,
        };
        require!(
            is_allowed,
            "closure",
            "{record:?} has a payer that is {payer_status:?} and a payee that is {payee_status:?}"
        );
        Ok(())
    }

    fn get_status(&self, account: AccountId) -> AccountStatus {
        self.model.get_account(account).map_or(AccountStatus::Open, |state| state.status)
    }

    /// Whether `shard` may have `account` as closed.
    pub(super) fn may_be_refused(&self, shard: ShardId, account: AccountId) -> bool {
        self.get_status(account) != AccountStatus::Open
            || self.model.get_shard(account) != shard
                && self.closures.requested_before_recovery.contains(&account)
    }

    fn is_capture(&self, record: &Record) -> bool {
        let is_frozen = self.model.get_account(record.from).is_some_and(|state| state.frozen);
        self.model.get_hold((record.from, record.id)).is_some() && !is_frozen
    }

    fn is_allowed_sweep(&self, record: &Record) -> bool {
        let is_frozen = self.model.get_account(record.from).is_some_and(|state| state.frozen);
        self.is_sweep(record)
            && self.find_sweep_target(record.from) == Some(record.to)
            && (!is_frozen || self.closures.get_requests(record.from).any(|it| it.may_sweep_frozen))
    }

    fn get_records(&self, account: AccountId) -> impl DoubleEndedIterator<Item = &Record> {
        let events = self.model.get_events(self.model.get_shard(account));
        events.iter().map(|event| &event.record).filter(move |record| record.from == account)
    }

    fn find_sweep_target(&self, account: AccountId) -> Option<AccountId> {
        Some(
            self.get_records(account).rfind(|record| record.kind == RecordKind::AccountClosing)?.to,
        )
    }

    /// Whether `account` is empty, and neither a payment to it nor its last sweep is in flight.
    fn is_settled(&self, account: AccountId) -> bool {
        let pairs = self.model.get_pairs();
        let mut in_flight =
            pairs.flat_map(|(_, pair)| &pair.debits[pair.credited_count as usize..]);
        let last_sweep = self.get_records(account).rfind(|record| self.is_sweep(record));
        self.model.get_account(account).is_some_and(|state| state.balance == 0)
            && in_flight.all(|debit| debit.to != account && Some(debit) != last_sweep)
    }

    /// Returns the shards with a closure that a recovery may have paused.
    pub fn list_shards_with_paused_closures(&self) -> BTreeSet<ShardId> {
        let is_closing = |&&account: &&AccountId| {
            self.model.get_account(account).is_some_and(|it| it.status == AccountStatus::Closing)
        };
        let accounts = self.closures.requested_before_recovery.iter().filter(is_closing);
        accounts.map(|&account| self.model.get_shard(account)).collect()
    }

    /// Describes a closure that is not complete, although it waits for no hold and no operator.
    pub fn find_unfinished_closure(&self) -> Option<String> {
        self.closures.requests.keys().find_map(|&account| {
            let state =
                self.model.get_account(account).filter(|it| it.status == AccountStatus::Closing)?;
            let target = self.find_sweep_target(account)?;
            let is_refused = self.may_be_refused(self.model.get_shard(account), target);
            let is_restricted = state.frozen || self.limits.may_have_limit(account);
            let is_blocked = state.held > 0 || state.balance > 0 && (is_restricted || is_refused);
            (!is_blocked).then(|| format!("account {account} is still {state:?}"))
        })
    }

    pub(super) fn is_closure_during(
        &self,
        account: AccountId,
        closure: Option<&Closure>,
        mut versions: RangeInclusive<usize>,
    ) -> bool {
        versions.any(|version| {
            let state = self.model.get_account_at(account, version);
            let state = state.filter(|state| state.status != AccountStatus::Open);
            state.map(|it| (account, it.status, it.balance, it.held))
                == closure.map(|it| (it.account, it.status, it.balance, it.held))
        })
    }

    pub(super) fn check_close_error(
        &mut self,
        shard: ShardId,
        first_version: usize,
        error: CloseError,
    ) -> Verdict {
        let is_justified = match error {
            CloseError::AccountFrozen(account) => (first_version..=self.model.get_version(shard))
                .any(|version| {
                    self.model.get_account_at(account, version).is_some_and(|it| it.frozen)
                }),
            CloseError::SweepTargetUnknown(account) => account >= self.model.config.account_count,
            CloseError::SweepTargetClosed(account) => self.may_be_refused(shard, account),
            CloseError::SweepTargetConflict { account, sweep_to } => self
                .get_records(account)
                .any(|record| (record.kind, record.to) == (RecordKind::AccountClosing, sweep_to)),
            CloseError::TooManyClosures => false,
            CloseError::AccountLimited(account) => self.limits.may_have_limit(account),
        };
        require!(is_justified, "closure", "nothing justifies {error:?}");
        self.counters.add("paths/refused closures", 1);
        Ok(())
    }
}
