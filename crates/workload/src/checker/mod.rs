//! Replays one shard's history against what clients sent and were told.
//!
//! It uses the protocol's types, but none of the ledger's code. Shards are checked independently;
//! what spans shards is reduced to sums, which [`crate::Tally`] compares.

mod accounts;
mod answers;
mod blocks;
mod delay;
mod interactive;
mod pairs;
mod reads;

use std::collections::BTreeSet;

use bursa_protocol::{
    AccountId, Amount, BlockSummary, Event, ISSUER_ACCOUNT, LedgerConfig, PairStatus, Record,
    RecordKind, ShardId, ShardSummary, get_shard,
};

use self::accounts::Accounts;
use self::answers::Answers;
use self::blocks::Blocks;
pub use self::delay::HandoverLimit;
pub(crate) use self::delay::check_delays;
pub use self::interactive::{InteractiveChecker, ShardLog};
use self::pairs::Pairs;
pub(crate) use self::pairs::{PairLog, ReceiptSum};
use crate::violation::{Promise, Violations};
use crate::{OperationLog, Source};

pub struct ShardChecker<'a> {
    config: LedgerConfig,
    shard: ShardId,
    next_event_index: u64,
    accounts: Accounts<'a>,
    answers: Answers<'a>,
    pairs: Pairs,
    blocks: Blocks,
    violations: Violations,
}

/// A shard's state before the load, with no receipt in flight.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Baseline {
    pub event_count: u64,
    /// Blocks up to this height may hold earlier events.
    pub height: u64,
    pub pairs: Vec<PairStatus>,
    /// Indexed by `id / shard_count`.
    pub balances: Vec<Amount>,
    pub fee_balance: Amount,
    /// Used on shard 0 only.
    pub issuer_balance: Amount,
}

/// A shard's state after its last event, with no receipt in flight.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FinalState {
    pub summary: ShardSummary,
    pub pairs: Vec<PairStatus>,
    /// Indexed by `id / shard_count`.
    pub balances: Vec<Amount>,
    /// Used on shard 0 only.
    pub issuer_balance: Amount,
    /// Needs to cover only [`ShardChecker::get_frozen_accounts`].
    pub frozen_accounts: BTreeSet<AccountId>,
    /// The blocks that were sealed during the run, in order. Some may be missing.
    pub blocks: Vec<BlockSummary>,
}

/// The verdict on one shard, and what is needed for the checks that span shards.
#[derive(Debug)]
pub struct ShardCheck {
    pub(crate) shard: ShardId,
    pub(crate) violations: Violations,
    pub(crate) event_count: u64,
    /// The growth of all the shard's balances, system accounts included.
    pub(crate) balance_change: i128,
    pub(crate) delay_bound_blocks: u64,
    /// Indexed by peer.
    pub(crate) sent: Vec<PairLog>,
    pub(crate) credited: Vec<PairLog>,
    /// `(unix_ms, height)`: the last time at which each block is known to be open, ascending.
    pub(crate) timeline: Vec<(u64, u64)>,
    pub(crate) blocks: Vec<BlockSummary>,
}

impl Baseline {
    pub fn genesis(config: &LedgerConfig, shard: ShardId) -> Self {
        let account_count =
            config.account_count.saturating_sub(shard.into()).div_ceil(config.shard_count.into());
        Self {
            event_count: 0,
            height: 0,
            pairs: Vec::new(),
            balances: vec![config.initial_balance; account_count as usize],
            fee_balance: 0,
            issuer_balance: config.get_genesis_balance(ISSUER_ACCOUNT),
        }
    }
}

impl<'a> ShardChecker<'a> {
    /// Checks the shard of `source`, under the ledger configuration of `operations`.
    pub fn new(source: &'a Source, operations: &'a OperationLog, baseline: Baseline) -> Self {
        let (config, shard) = (operations.config, source.get_shard());
        let operations = operations.get_shard(shard);
        let mut violations = source.violations.clone();
        violations.merge(&operations.violations);
        Self {
            config,
            shard,
            next_event_index: baseline.event_count,
            answers: Answers::new(source, operations),
            pairs: Pairs::new(&config, shard, &baseline.pairs),
            blocks: Blocks::new(&config, shard, &baseline),
            accounts: Accounts::new(config, shard, baseline, operations),
            violations,
        }
    }

    /// Replays the next page of the history.
    pub fn check_events(&mut self, events: &[Event]) {
        for event in events {
            if event.index != self.next_event_index {
                let (shard, expected) = (self.shard, self.next_event_index);
                self.violations.add(
                    Promise::P1,
                    format_args!("shard {shard} has event {} at index {expected}", event.index),
                );
            }
            self.next_event_index = event.index + 1;
            self.blocks.record_event(event, &mut self.violations);
            self.check_event(event);
        }
    }

    /// Returns the accounts that are frozen according to the events so far.
    pub fn get_frozen_accounts(&self) -> Vec<AccountId> {
        self.accounts.get_frozen_accounts().collect()
    }

    pub fn finish(mut self, state: &FinalState) -> ShardCheck {
        let violations = &mut self.violations;
        self.answers.check_missing_records(violations);
        self.pairs.check_counters(&state.pairs, violations);
        ShardCheck {
            shard: self.shard,
            event_count: self.blocks.event_count,
            balance_change: self.accounts.finish(state, violations),
            delay_bound_blocks: state.summary.delay_bound_blocks,
            sent: self.pairs.sent,
            credited: self.pairs.credited,
            timeline: self.blocks.finish(state, violations),
            blocks: state.blocks.clone(),
            violations: self.violations,
        }
    }

    fn check_event(&mut self, event: &Event) {
        let record = &event.record;
        let [source, destination] =
            [record.from, record.to].map(|account| get_shard(account, self.config.shard_count));
        let violations = &mut self.violations;
        if !is_on_correct_shard(record, source == self.shard, destination == self.shard) {
            let evidence = format_args!("{event:?} does not belong on shard {}", self.shard);
            return violations.add(Promise::P1, evidence);
        }
        match record.kind {
            RecordKind::Local => {
                self.answers.check_record(event, violations);
                self.accounts.apply_debit(event, violations);
                self.accounts.apply_credit(event, violations);
            }
            RecordKind::Debit => {
                self.answers.check_record(event, violations);
                self.accounts.apply_debit(event, violations);
                self.pairs.record_debit(destination, event, violations);
            }
            RecordKind::Credit => {
                self.accounts.apply_credit(event, violations);
                self.pairs.record_credit(source, event, violations);
            }
            RecordKind::Rejected(reason) => {
                if let Some(terms) = self.answers.check_record(event, violations) {
                    self.accounts.check_rejection(event, reason, terms, violations);
                }
            }
            RecordKind::Hold(_) => {
                violations.add(Promise::P1, format_args!("no stream creates holds: {event:?}"));
            }
            RecordKind::AccountCreated => self.accounts.apply_creation(event, violations),
            RecordKind::Frozen => self.accounts.apply_freeze(event, true, violations),
            RecordKind::Unfrozen => self.accounts.apply_freeze(event, false, violations),
            RecordKind::AccountClosing | RecordKind::AccountClosed | RecordKind::IdReserved => {
                violations.add(Promise::P1, format_args!("no client requested {event:?}"));
            }
            RecordKind::PairResumed
            | RecordKind::Shortfall
            | RecordKind::Repayment
            | RecordKind::Recovered => {
                violations.add(Promise::P2, format_args!("a shard was rewound: {event:?}"));
            }
        }
    }
}

fn is_on_correct_shard(record: &Record, owns_payer: bool, owns_payee: bool) -> bool {
    match record.kind {
        RecordKind::Local => owns_payer && owns_payee,
        RecordKind::Debit => owns_payer && !owns_payee,
        RecordKind::Credit => !owns_payer && owns_payee,
        RecordKind::AccountCreated | RecordKind::Shortfall => owns_payee,
        RecordKind::Rejected(_)
        | RecordKind::Repayment
        | RecordKind::IdReserved
        | RecordKind::Hold(_)
        | RecordKind::AccountClosing
        | RecordKind::AccountClosed
        | RecordKind::Frozen
        | RecordKind::Unfrozen => owns_payer,
        RecordKind::PairResumed | RecordKind::Recovered => true,
    }
}
