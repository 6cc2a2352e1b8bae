//! Replays a shard's balances and account states, and judges rejections against them.

use std::collections::BTreeMap;

use bursa_protocol::{
    AccountId, Amount, Event, ISSUER_ACCOUNT, LedgerConfig, Record, RecordKind, RejectReason,
    SUPPLY_MAX, ShardId, get_fee_account, get_shard,
};

use super::{Baseline, FinalState};
use crate::operation_log::{ShardOperations, Terms};
use crate::violation::{Promise, Violations};

pub struct Accounts<'a> {
    config: LedgerConfig,
    shard: ShardId,
    operations: &'a ShardOperations,
    /// Indexed by `id / shard_count`.
    balances: Vec<Amount>,
    fee_balance: Amount,
    /// Zero except on shard 0.
    issuer_balance: Amount,
    baseline_total: i128,
    /// Accounts may have been frozen by events before the baseline.
    has_earlier_history: bool,
    creation_count: usize,
    freeze_states: BTreeMap<AccountId, FreezeState>,
}

#[derive(Default)]
struct FreezeState {
    is_frozen: bool,
    /// Unfreezes and freezes.
    event_counts: [u64; 2],
}

impl<'a> Accounts<'a> {
    pub fn new(
        config: LedgerConfig,
        shard: ShardId,
        baseline: Baseline,
        operations: &'a ShardOperations,
    ) -> Self {
        let issuer_balance = if shard == 0 { baseline.issuer_balance } else { 0 };
        Self {
            config,
            shard,
            operations,
            baseline_total: sum_balances(
                &baseline.balances,
                [baseline.fee_balance, issuer_balance],
            ),
            balances: baseline.balances,
            fee_balance: baseline.fee_balance,
            issuer_balance,
            has_earlier_history: baseline.event_count > 0,
            creation_count: 0,
            freeze_states: BTreeMap::new(),
        }
    }

    pub fn get_frozen_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.freeze_states.iter().filter(|(_, state)| state.is_frozen).map(|(&account, _)| account)
    }

    pub fn apply_debit(&mut self, event: &Event, violations: &mut Violations) {
        let Record { kind, from, to, amount, fee, .. } = event.record;
        if !is_valid_amount(amount) || from == to || self.is_frozen(from) {
            violations.add(Promise::P1, format_args!("{event:?} had to be rejected"));
        }
        let fee_max = if kind == RecordKind::Local { 0 } else { self.config.fee_ceiling };
        if fee > fee_max {
            violations.add(Promise::P5, format_args!("{event:?} has a fee above {fee_max}"));
        }
        let cost = amount.saturating_add(fee);
        match self.get_balance_mut(from) {
            Some(balance) if *balance >= cost => *balance -= cost,
            balance => {
                violations.add(Promise::P3, format_args!("{event:?} overdraws {balance:?}"));
            }
        }
        self.fee_balance = self.fee_balance.saturating_add(fee);
    }

    pub fn apply_credit(&mut self, event: &Event, violations: &mut Violations) {
        match self.get_balance_mut(event.record.to) {
            Some(balance) => *balance = balance.saturating_add(event.record.amount),
            None => violations.add(Promise::P3, format_args!("{event:?} credits no account")),
        }
    }

    pub fn apply_creation(&mut self, event: &Event, violations: &mut Violations) {
        self.creation_count += 1;
        if self.creation_count > self.operations.creations.len() {
            violations.add(Promise::P1, format_args!("no client requested {event:?}"));
        }
        let expected = self.get_account_id(self.balances.len());
        if event.record.to != expected {
            violations.add(Promise::P1, format_args!("{event:?} must create account {expected}"));
        }
        self.balances.push(0);
    }

    pub fn apply_freeze(&mut self, event: &Event, is_frozen: bool, violations: &mut Violations) {
        let (account, kind) = (event.record.from, usize::from(is_frozen));
        let state = self.freeze_states.entry(account).or_default();
        state.is_frozen = is_frozen;
        state.event_counts[kind] += 1;
        let log = self.operations.freezes.get(&account);
        if state.event_counts[kind] > log.map_or(0, |log| log.request_counts[kind]) {
            violations.add(Promise::P1, format_args!("no client requested {event:?}"));
        }
    }

    /// Checks that the state at the time of `event` gives the `reason` to reject `terms`.
    pub fn check_rejection(
        &mut self,
        event: &Event,
        reason: RejectReason,
        terms: Terms,
        violations: &mut Violations,
    ) {
        let from = event.record.from;
        let is_local = get_shard(terms.to, self.config.shard_count) == self.shard;
        let balance = self.get_balance_mut(from).copied();
        let is_justified = match reason {
            RejectReason::Cancelled
            | RejectReason::IdConflict
            | RejectReason::UnknownOriginal
            | RejectReason::RefundExceedsOriginal
            | RejectReason::AccountClosed
            | RejectReason::PayeeAlreadyPaid
            | RejectReason::BatchNotOpen
            | RejectReason::UnknownHold
            | RejectReason::HoldCaptured
            | RejectReason::HoldVoided
            | RejectReason::HoldExpired
            | RejectReason::AmountExceedsHold
            | RejectReason::AssetMismatch
            | RejectReason::PayersNotColocated
            | RejectReason::LimitExceeded => false,
            RejectReason::InvalidAmount => !is_valid_amount(terms.amount),
            RejectReason::SameAccount => from == terms.to,
            RejectReason::UnknownAccount if balance.is_none() => true,
            RejectReason::UnknownAccount if is_local => self.get_balance_mut(terms.to).is_none(),
            RejectReason::UnknownAccount => {
                !terms.is_payee_confirmed && !self.exists_at_genesis(terms.to)
            }
            RejectReason::AccountFrozen => {
                if self.has_earlier_history {
                    // Assume an earlier freeze; `finish` compares it with the final state.
                    let frozen = FreezeState { is_frozen: true, ..FreezeState::default() };
                    self.freeze_states.entry(from).or_insert(frozen);
                }
                self.is_frozen(from)
            }
            RejectReason::InsufficientFunds => {
                let fee_max = if is_local { 0 } else { terms.max_fee.min(self.config.fee_ceiling) };
                balance.is_some_and(|balance| balance < terms.amount.saturating_add(fee_max))
            }
        };
        if !is_justified {
            violations.add(
                Promise::P1,
                format_args!("the history does not justify {event:?}; the balance is {balance:?}"),
            );
        }
    }

    /// Compares the replay with `state`, and returns the growth of all its balances.
    pub fn finish(&mut self, state: &FinalState, violations: &mut Violations) -> i128 {
        self.check_account_states(state, violations);
        let issuer_balance = if self.shard == 0 { state.issuer_balance } else { 0 };
        let system_accounts = [
            (get_fee_account(self.shard), self.fee_balance, state.summary.fee_balance),
            (ISSUER_ACCOUNT, self.issuer_balance, issuer_balance),
        ];
        let accounts = self.balances.iter().zip(&state.balances).enumerate();
        let accounts = accounts
            .map(|(index, (&replayed, &actual))| (self.get_account_id(index), replayed, actual));
        for (account, replayed, actual) in accounts.chain(system_accounts) {
            if replayed != actual {
                violations.add(
                    Promise::P3,
                    format_args!(
                        "account {account} holds {actual}, but its events give {replayed}"
                    ),
                );
            }
        }
        sum_balances(&state.balances, [state.summary.fee_balance, issuer_balance])
            - self.baseline_total
    }

    fn check_account_states(&mut self, state: &FinalState, violations: &mut Violations) {
        let (shard, replayed, actual) = (self.shard, self.balances.len(), state.balances.len());
        if replayed != actual {
            violations.add(
                Promise::P3,
                format_args!("shard {shard} has {actual} accounts, but its events give {replayed}"),
            );
        }
        for &account in &self.operations.created_accounts {
            if self.get_balance_mut(account).is_none() {
                violations.add(Promise::P1, format_args!("created account {account} is lost"));
            }
        }
        for (&account, log) in &self.operations.freezes {
            if log.expected_state.is_some_and(|expected| expected != self.is_frozen(account)) {
                let evidence = format_args!("the last freeze or unfreeze of {account} is lost");
                violations.add(Promise::P1, evidence);
            }
        }
        for account in self.get_frozen_accounts() {
            if !state.frozen_accounts.contains(&account) {
                let evidence = format_args!("account {account} is frozen only in the history");
                violations.add(Promise::P1, evidence);
            }
        }
    }

    /// `account` must belong to the shard.
    fn get_balance_mut(&mut self, account: AccountId) -> Option<&mut Amount> {
        if account == ISSUER_ACCOUNT {
            Some(&mut self.issuer_balance)
        } else if account == get_fee_account(self.shard) {
            Some(&mut self.fee_balance)
        } else {
            self.balances.get_mut((account / u64::from(self.config.shard_count)) as usize)
        }
    }

    fn get_account_id(&self, index: usize) -> AccountId {
        index as u64 * u64::from(self.config.shard_count) + u64::from(self.shard)
    }

    fn exists_at_genesis(&self, account: AccountId) -> bool {
        account < self.config.account_count
            || (ISSUER_ACCOUNT..get_fee_account(self.config.shard_count)).contains(&account)
    }

    fn is_frozen(&self, account: AccountId) -> bool {
        self.freeze_states.get(&account).is_some_and(|state| state.is_frozen)
    }
}

fn is_valid_amount(amount: Amount) -> bool {
    (1..=SUPPLY_MAX).contains(&amount)
}

fn sum_balances(balances: &[Amount], system_balances: [Amount; 2]) -> i128 {
    balances.iter().chain(&system_balances).map(|&balance| i128::from(balance)).sum()
}
